package direct

import (
	"cmp"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"tidewell.dev/homeport/internal/lab"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

const (
	blockBytes = 4 << 10
	// keptBytes is the size of the buffer, but while a larger write needs it.
	keptBytes = 1 << 20
)

type fileSystem struct {
	vfs.FS

	mutex sync.Mutex // for all that follows: a node writes one file at a time
	queue *queue
	// blocks is what was last written, to file last from offset start. The next write begins in it.
	blocks []byte
	last   *file
	start  int64
}

// New wraps the real file system. It lasts as long as the process.
func New(fs vfs.FS) vfs.FS {
	q, err := newQueue()
	if err != nil {
		return fs // a sandbox may forbid it
	}
	return &fileSystem{FS: fs, queue: q}
}

// OpenReadWrite implements vfs.FS.
func (fs *fileSystem) OpenReadWrite(name string) (vfs.File, error) {
	ordinary, err := fs.FS.OpenReadWrite(name)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return ordinary, err
	}
	var stat unix.Statx_t
	// A kernel that does not tell leaves zeros. It has no disk whose sectors are larger than a page.
	_ = unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_DIOALIGN, &stat)
	if !takesBlocks(&stat) {
		return ordinary, nil
	}
	direct, err := os.OpenFile(name, os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
	if errors.Is(err, unix.EINVAL) {
		return ordinary, nil // not on this file system
	} else if err != nil {
		return nil, errors.Join(err, ordinary.Close())
	}
	return &file{File: ordinary, fs: fs, direct: direct}, nil
}

// takesBlocks reports whether direct writes to a file may be aligned to no more than blockBytes.
func takesBlocks(stat *unix.Statx_t) bool {
	return max(stat.Dio_offset_align, stat.Dio_mem_align) <= blockBytes
}

// file is read through the kernel's cache, which drops the pages that are written past it.
type file struct {
	vfs.File
	fs     *fileSystem
	direct *os.File
	synced bool
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	fs := f.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if len(p) == 0 {
		return 0, nil
	}
	if us := lab.Get("fakelog"); us > 0 {
		fs.last = nil
		time.Sleep(time.Duration(us) * time.Microsecond)
		return f.File.WriteAt(p, offset)
	}
	start, head := offset&^(blockBytes-1), int(offset%blockBytes)
	blocks := fs.room((head + len(p) + blockBytes - 1) &^ (blockBytes - 1))
	last := fs.last
	fs.last = nil
	if last == f && start >= fs.start && offset <= fs.start+int64(len(fs.blocks)) {
		copy(blocks[:head], fs.blocks[start-fs.start:])
	} else if n, err := f.ReadAt(blocks[:head], start); err == nil || errors.Is(err, io.EOF) {
		clear(blocks[n:head])
	} else {
		return 0, err
	}
	clear(blocks[head+copy(blocks[head:], p):])

	written, err := fs.queue.write(f.direct, blocks, start)
	if !written && err == nil {
		grown := lab.Time("grow")
		err = f.writeWaiting(blocks, start)
		grown()
	}
	if err != nil {
		return 0, err
	}
	fs.blocks = blocks
	fs.last = f
	fs.start = start
	return len(p), nil
}

func (f *file) writeWaiting(blocks []byte, offset int64) error {
	for len(blocks) > 0 {
		n, err := osfs.WriteToDisk(f.direct.Fd(), blocks, offset)
		if n == 0 {
			return &os.PathError{Op: "write", Path: f.direct.Name(), Err: cmp.Or(err, io.ErrShortWrite)}
		}
		blocks, offset = blocks[n:], offset+int64(n)
	}
	return nil
}

// room returns n bytes of aligned memory, which may be those of the last write.
func (fs *fileSystem) room(n int) []byte {
	if n <= cap(fs.blocks) && cap(fs.blocks) <= 4*max(n, keptBytes) {
		return fs.blocks[:n]
	}
	memory := make([]byte, max(n, keptBytes)+blockBytes)
	skip := int(-uintptr(unsafe.Pointer(&memory[0])) % blockBytes)
	return memory[skip : skip+n]
}

// SyncData has work only the first time: an earlier process may have left some in the kernel's cache.
func (f *file) SyncData() error {
	if f.synced {
		return nil
	}
	err := f.File.SyncData()
	f.synced = err == nil
	return err
}

func (f *file) Close() error { return errors.Join(f.direct.Close(), f.File.Close()) }
