// Package durable makes folders and small files that survive a power loss, on a real or a simulated disk.
package durable

import (
	"errors"
	"io"
	"path/filepath"

	"tidewell.dev/homeport/internal/vfs"
)

// MakeFolder creates a folder and its parents so that they survive a power loss.
func MakeFolder(fs vfs.FS, dir string) error {
	parent := filepath.Dir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeFolder(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncFolder(fs, parent)
}

// SyncFolder makes the names in a folder durable.
func SyncFolder(fs vfs.FS, dir string) error {
	file, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadFile returns all that a file holds.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// WriteFile replaces a file in one step: after a crash it holds what it did before, or all of data.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	if err := Stage(fs, path, data); err != nil {
		return err
	}
	return Switch(fs, path)
}

const stagedSuffix = ".new"

// Stage is the first half of WriteFile. It leaves the file as it was, whether it fails or not.
func Stage(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path + stagedSuffix)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// Switch is the second half, for one or more files of a folder. After a failure each may hold either contents.
func Switch(fs vfs.FS, paths ...string) error {
	for _, path := range paths {
		if err := fs.Rename(path+stagedSuffix, path); err != nil {
			return err
		}
	}
	return SyncFolder(fs, filepath.Dir(paths[0]))
}
