package pagecache

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/osfs"
)

// directShare gives second descriptors one in so many of those that the process may have.
const directShare = 16

// directFiles counts them.
var directFiles atomic.Int64

// directFile is a file's second descriptor, which goes around the kernel's cache. It is opened when it is first needed.
type directFile struct {
	once sync.Once
	fd   int
	// blockBytes is what reads must be aligned to. It is zero if there is no such descriptor.
	blockBytes int64
}

// knownUncached asks the kernel whether it lacks some bytes, without having it read them. That needs Linux 6.5.
func (f *file) knownUncached(offset int64, length int) bool {
	var stat unix.Cachestat_t
	within := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	_, _, errno := unix.Syscall6(unix.SYS_CACHESTAT,
		f.fd, uintptr(unsafe.Pointer(&within)), uintptr(unsafe.Pointer(&stat)), 0, 0, 0)
	page := int64(unix.Getpagesize())
	start, end := widen(offset, length, page)
	return errno == 0 && int64(stat.Cache) < (end-start)/page
}

// widen returns the whole blocks in which some bytes lie.
func widen(offset int64, length int, blockBytes int64) (start, end int64) {
	return offset &^ (blockBytes - 1), (offset + int64(length) + blockBytes - 1) &^ (blockBytes - 1)
}

func (f *file) openDirect() {
	var stat unix.Statx_t
	var files unix.Rlimit
	// A failure leaves zeros, and the file is then read through the cache.
	_ = unix.Statx(int(f.fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	if stat.Dio_offset_align == 0 || uint64(directFiles.Load()) >= files.Cur/directShare {
		return
	}
	fd, err := unix.Open(f.File.(osfs.File).Name(), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err == nil {
		directFiles.Add(1)
		f.direct.fd, f.direct.blockBytes = fd, int64(stat.Dio_offset_align)
	}
}

func (f *file) closeDirect() error {
	f.direct.once.Do(func() {})
	if f.direct.blockBytes == 0 {
		return nil
	}
	f.direct.blockBytes = 0
	directFiles.Add(-1)
	return unix.Close(f.direct.fd)
}
