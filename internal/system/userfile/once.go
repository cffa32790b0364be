package userfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/system/osfs"
)

// IsMounted reports whether a folder is served through FUSE, as a mounted bucket is. Such a folder may take only new
// files that are written in order. It may be unable to rename one, or to read or delete one that is open.
func IsMounted(dir string) bool {
	var folder unix.Stat_t
	if unix.Stat(dir, &folder) != nil {
		return false
	}
	number := uint64(folder.Dev) //nolint:unconvert // Its type differs between systems.
	device := fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
	mounts, _ := procfs.GetMounts() // Only Linux lists them.
	return slices.ContainsFunc(mounts, func(m *procfs.MountInfo) bool {
		kind, _, _ := strings.Cut(m.FSType, ".")
		return m.MajorMinorVer == device && kind == "fuse"
	})
}

// WriteOnce makes a new file under its own name, and puts it on disk. It does only what a mounted bucket allows.
// A failure removes the file, but a crash may leave its beginning.
func WriteOnce(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return durable.SyncFolder(osfs.FS{}, filepath.Dir(path))
}

// canRename finds out with an empty file whether a path could be replaced, before any work goes into its successor.
func canRename(path string, mode fs.FileMode) error {
	from, to := partialName(path), partialName(path)
	if err := WriteOnce(from, mode, func(io.Writer) error { return nil }); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		refusal := fmt.Errorf("%s exists, and its folder cannot rename a file to replace it; choose a new name, "+
			"or write to standard output: %w", path, errors.Unwrap(err))
		return errors.Join(refusal, os.Remove(from))
	}
	return os.Remove(to)
}
