package osfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData implements vfs.File, as do the methods below.
func (f File) SyncData() error              { return f.Sync() }
func (f File) WriteBack(int64) error        { return f.Sync() }
func (File) Preallocate(int64, int64) error { return nil }
func (File) Prefetch(int64, int64) error    { return nil }

func adviseRandomReads(*os.File) {}

func blockBytes(disk *unix.Statfs_t) uint64 { return uint64(disk.Bsize) }

// ReadFromDisk is pread.
func ReadFromDisk(fd uintptr, p []byte, offset int64) (int, error) {
	return unix.Pread(int(fd), p, offset)
}
