// Package pagecache reads what the kernel has cached of a file, without telling Go's scheduler. Package quiet
// says why that is worth doing. Nearly every get is one such read.
package pagecache

import (
	"sync/atomic"
	"syscall"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

// mostBytes bounds one call, during which its thread cannot be asked to stop.
const mostBytes = 256 << 10

// New wraps the real file system. A file that is opened for random reads is read quietly when the kernel's
// cache has the bytes, and as usual when that would block. It must not be closed during a read.
func New(fs osfs.FS) vfs.FS { return &fileSystem{FS: fs} }

type fileSystem struct {
	osfs.FS
	// unable says that this file system or this kernel cannot promise not to block.
	unable atomic.Bool
}

func (fs *fileSystem) OpenForRandomReads(name string) (vfs.File, error) {
	opened, err := fs.FS.OpenForRandomReads(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: fs, fd: opened.(osfs.File).Fd()}, nil
}

type file struct {
	vfs.File
	fs *fileSystem
	fd uintptr
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) > 0 && len(p) <= mostBytes && !f.fs.unable.Load() {
		switch n, errno := readCached(f.fd, p, offset); {
		case errno == 0 && n == len(p):
			return n, nil
		case errno == syscall.EOPNOTSUPP || errno == syscall.ENOSYS:
			f.fs.unable.Store(true)
		}
	}
	return f.File.ReadAt(p, offset)
}
