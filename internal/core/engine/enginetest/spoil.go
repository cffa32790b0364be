package enginetest

import (
	"errors"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

// Spoil lets damage change a file's bytes in place, and makes that outlast a power loss.
func Spoil(disk *memfs.FS, path string, damage func(data []byte)) error {
	data, err := disk.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return err
	}
	damage(data)
	file, err := disk.OpenReadWrite(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
