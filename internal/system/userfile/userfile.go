// Package userfile reads and writes the paths that people give to commands. Such a path may be a symbolic link, a
// pipe, a device or an open descriptor as well as a regular file.
package userfile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/system/osfs"
)

// Write sends data to wherever a path leads, and never replaces a link, a pipe or a device.
// A regular file appears under its name, with the given mode, only once it is whole and on disk. In a mounted folder
// a new one is written under its name, and a bucket then shows it once it is closed.
func Write(path string, mode fs.FileMode, write func(io.Writer) error) error {
	target, regular, err := follow(path)
	if err != nil {
		return err
	}
	if regular {
		return writeRegular(target, mode, write)
	}
	// Opened for reading too, as os.Create does, a pipe with no reader would take the data and drop it.
	stream, err := os.OpenFile(target, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(stream), stream.Close())
}

// Elsewhere is an error with which the writer of a regular file has it kept under another path, in the same folder.
// It replaces nothing there: if Path is taken, Write adds a number to it.
type Elsewhere struct{ Path string }

func (e *Elsewhere) Error() string { return "the file is to be " + e.Path }

// reserve takes the first free path with an empty file, so that no other process can choose the same.
func (e *Elsewhere) reserve(mode fs.FileMode) error {
	for wanted, next := e.Path, 2; ; next++ {
		file, err := os.OpenFile(e.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		if err == nil {
			return file.Close()
		}
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		e.Path = fmt.Sprintf("%s.%d", wanted, next)
	}
}

// follow returns the end of a chain of links, and whether that is a regular file or may become one.
func follow(path string) (target string, regular bool, _ error) {
	const mostLinks = 40
	for range mostLinks {
		// Split, unlike Dir, keeps "link/..", which is not ".".
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			return "", false, err
		}
		path = filepath.Join(dir, name)
		info, err := os.Lstat(path)
		switch {
		case holdsDescriptors(dir): // Whoever has the descriptor would not see a new file of the same name.
			return path, false, err
		case errors.Is(err, fs.ErrNotExist):
			return path, true, nil
		case err != nil:
			return "", false, err
		case info.Mode().Type() != fs.ModeSymlink:
			return path, info.Mode().IsRegular(), nil
		}
		path, err = os.Readlink(path)
		if err != nil {
			return "", false, err
		}
		if !filepath.IsAbs(path) {
			path = dir + "/" + path
		}
	}
	return "", false, fmt.Errorf("%s: too many levels of symbolic links", path)
}

func holdsDescriptors(dir string) bool {
	inProc, _ := filepath.Match("/proc/*/fd", dir) // The pattern is valid.
	return inProc || dir == "/dev/fd"
}

func writeRegular(path string, mode fs.FileMode, write func(io.Writer) error) error {
	dir, replaces := Place(path)
	switch {
	case !IsMounted(dir):
	case !replaces:
		return WriteOnce(path, mode, write)
	default:
		if err := canRename(path, mode); err != nil {
			return err
		}
	}
	return replace(path, mode, write)
}

func partialName(path string) string { return path + ".partial-" + rand.Text()[:8] }

func replace(path string, mode fs.FileMode, write func(io.Writer) error) error {
	partial := partialName(path)
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(partial)
	err = write(file)
	elsewhere, diverted := errors.AsType[*Elsewhere](err)
	if diverted {
		err = nil
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if diverted {
		if err := elsewhere.reserve(mode); err != nil {
			return err
		}
		path = elsewhere.Path
	}
	if err := os.Rename(partial, path); err != nil {
		return err
	}
	return durable.SyncFolder(osfs.FS{}, filepath.Dir(path))
}

// IsStdout reports whether a path leads to standard output. A command must then print nothing else there.
func IsStdout(path string) bool {
	named, err := os.Stat(path)
	if err != nil {
		return false
	}
	stdout, err := os.Stdout.Stat()
	return err == nil && os.SameFile(named, stdout)
}

// Same reports whether a Write to one path would replace what was written to the other.
func Same(a, b string) bool {
	absolute := func(path string) string {
		target, regular, _ := follow(path) // Write reports the error.
		if !regular {
			return ""
		}
		target, _ = filepath.Abs(target)
		return target
	}
	return absolute(a) != "" && absolute(a) == absolute(b)
}

// OpenSeekable opens a path, or stdin for "-", to be read more than once. Anything but a regular file is copied first.
func OpenSeekable(path string, stdin io.Reader) (*os.File, error) {
	if path == "-" {
		return spool(stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, nil
	}
	defer file.Close()
	return spool(file)
}

// spool copies a stream to a file that has no name.
func spool(stream io.Reader) (*os.File, error) {
	file, err := Nameless("")
	if err != nil {
		return nil, err
	}
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), stream); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Nameless creates a file that is gone once it is closed. It takes room in dir, or in the temporary folder for "".
func Nameless(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "homeport-*")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Place returns the folder in which a Write would make a regular file, and whether that would replace one.
// The folder is "" for a pipe or a device.
func Place(path string) (dir string, replaces bool) {
	target, regular, _ := follow(path) // Write reports the error.
	if !regular {
		return "", false
	}
	_, err := os.Stat(target)
	return filepath.Dir(target), err == nil
}
