package osfs

import (
	"errors"
	"os"
	"tidewell.dev/homeport/internal/lab"

	"golang.org/x/sys/unix"
)

// SyncData implements vfs.File, as do the methods below.
func (f File) SyncData() error {
	if lab.On("nosync") {
		return nil
	}
	defer lab.Time("fsync")()
	return waitFor(unix.SYS_FDATASYNC, f.Fd(), 0, 0, 0)
}

func (f File) Sync() error {
	if lab.On("nosync") {
		return nil
	}
	defer lab.Time("fsync")()
	err := waitFor(unix.SYS_FSYNC, f.Fd(), 0, 0, 0)
	if err != nil {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

// WriteBack trusts sync_file_range only on ext4. Some other file systems accept the call and do nothing.
func (f File) WriteBack(length int64) error {
	if lab.On("nosync") {
		return nil
	}
	defer lab.Time("wb")()
	var disk unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &disk) == nil && disk.Type == unix.EXT4_SUPER_MAGIC {
		const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
		err := waitFor(unix.SYS_SYNC_FILE_RANGE, f.Fd(), 0, uintptr(length), flags)
		if !errors.Is(err, unix.ENOSYS) {
			return err
		}
	}
	return f.SyncData()
}

func (f File) Preallocate(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f File) Prefetch(offset, length int64) error {
	return unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED)
}

// Evict implements vfs.Evicter.
func (f File) Evict() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// adviseRandomReads also spares each read the upkeep of the file's time of access, which only its owner may do.
func adviseRandomReads(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_NOATIME)
}

func blockBytes(disk *unix.Statfs_t) uint64 { return uint64(disk.Frsize) }
