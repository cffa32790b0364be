// Package osfs is the operating system's file system, as a vfs.FS.
package osfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"tidewell.dev/homeport/internal/lab"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/vfs"
)

// FS implements vfs.FS. Every file that it opens is a File.
type FS struct{}

// File implements vfs.File.
type File struct{ *os.File }

func open(name string, flags int) (vfs.File, error) {
	file, err := os.OpenFile(name, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return File{file}, nil
}

// Create implements vfs.FS, as do the methods below. It unlinks an old file, since truncating it would reach its
// readers.
func (FS) Create(name string) (vfs.File, error) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	file, err := open(name, flags)
	if !errors.Is(err, fs.ErrExist) {
		return file, err
	}
	if err := os.Remove(name); err != nil {
		return nil, err
	}
	return open(name, flags)
}

func (FS) Open(name string) (vfs.File, error)          { return open(name, os.O_RDONLY) }
func (FS) OpenDir(name string) (vfs.File, error)       { return open(name, os.O_RDONLY) }
func (FS) OpenReadWrite(name string) (vfs.File, error) { return open(name, os.O_RDWR|os.O_CREATE) }
func (FS) Remove(name string) error {
	if lab.On("nounlink") && strings.Contains(name, ".seg") {
		return nil
	}
	defer lab.Time("unlink")()
	return os.Remove(name)
}
func (FS) RemoveAll(name string) error                 { return os.RemoveAll(name) }
func (FS) Rename(from, to string) error                { return os.Rename(from, to) }
func (FS) MkdirAll(dir string, mode fs.FileMode) error { return os.MkdirAll(dir, mode) }
func (FS) Stat(name string) (fs.FileInfo, error)       { return os.Stat(name) }

func (FS) OpenForRandomReads(name string) (vfs.File, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	adviseRandomReads(file)
	return File{file}, nil
}

func (FS) List(dir string) ([]string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	names, err := folder.Readdirnames(-1)
	return names, errors.Join(err, folder.Close())
}

func (FS) Lock(name string) (io.Closer, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(path, &disk); err != nil {
		return vfs.DiskUsage{}, err
	}
	block := blockBytes(&disk)
	return vfs.DiskUsage{AvailBytes: block * disk.Bavail, TotalBytes: block * disk.Blocks, UsedBytes: block * (disk.Blocks - disk.Bfree)}, nil
}

func (FS) Gatherer() vfs.Gatherer { return nil }
