package enginetest

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Spoil lets damage change a file's bytes in place, and makes that outlast a power loss.
func Spoil(disk *vfs.MemFS, path string, damage func(data []byte)) error {
	data, err := disk.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return err
	}
	damage(data)
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
