// Package pagecache reads what the kernel has cached of a file, without telling Go's scheduler. Package quiet
// says why that is worth doing. Nearly every get is one such read. What the kernel lacks is read
// from the disk in batches (gather.go).
package pagecache

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

// mostBytes bounds one call, during which its thread cannot be asked to stop.
const mostBytes = 256 << 10

// keptShare gives the files that stay open one in so many of the process's descriptors. With directShare, that must
// leave peers and the Raft log some of the quarter that callers never get (node/api/conn/descriptors.go).
const keptShare = 8

// New wraps the real file system. A file that is opened for random reads is read quietly when the kernel's
// cache has the bytes, and as usual when that would block. It must not be closed during a read.
// It asks ample whether there is free memory for the kernel to cache more in.
func New(fs osfs.FS, ample func() bool) vfs.FS {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	wrapped := &fileSystem{FS: fs, warmer: warmer{ample: ample}}
	wrapped.spareFiles.Store(int64(files.Cur / keptShare))
	return wrapped
}

type fileSystem struct {
	osfs.FS
	// spareFiles is how many more may be opened for random reads.
	spareFiles atomic.Int64
	gatherer   gatherer
	warmer     warmer
}

func (fs *fileSystem) OpenForRandomReads(name string) (vfs.File, error) {
	left := fs.spareFiles.Add(-1)
	if left < 0 {
		fs.spareFiles.Add(1)
		return nil, vfs.ErrNoSpareDescriptor
	}
	opened, err := fs.FS.OpenForRandomReads(name)
	if err != nil {
		fs.spareFiles.Add(1)
		return nil, err
	}
	return &file{File: opened, fs: fs, fd: opened.(osfs.File).Fd()}, nil
}

type file struct {
	vfs.File
	fs       *fileSystem
	fd       uintptr
	direct   directFile
	warmedAt time.Time
	misses   atomic.Int64 // since then
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if f.readCached(p, offset) {
		return len(p), nil
	}
	if len(p) > 0 && len(p) <= mostBytes && !f.fs.gatherer.unable.Load() {
		if n, _ := osfs.ReadFromDisk(f.fd, p, offset); n == len(p) { // Otherwise the usual call says what is wrong.
			return n, nil
		}
	}
	return f.File.ReadAt(p, offset)
}

// readCached reports whether the kernel's cache had all the bytes. If not, the kernel has begun to read them.
func (f *file) readCached(p []byte, offset int64) bool {
	if len(p) == 0 || len(p) > mostBytes || f.fs.gatherer.unable.Load() {
		return false
	}
	n, errno := readCached(f.fd, p, offset)
	if errno == syscall.EOPNOTSUPP || errno == syscall.ENOSYS {
		f.fs.gatherer.unable.Store(true)
		return false
	}
	hit := errno == 0 && n == len(p)
	f.note(hit)
	return hit
}

func (f *file) note(hit bool) {
	f.fs.gatherer.note(hit)
	if !hit {
		f.fs.warmer.noteMiss(f)
	}
}

func (f *file) Close() error {
	defer f.fs.spareFiles.Add(1)
	return errors.Join(f.closeDirect(), f.File.Close())
}
