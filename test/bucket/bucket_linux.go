// Package bucket mounts a folder that has the rules of Mountpoint for Amazon S3: a file is made new and written in
// order, is never renamed, and cannot be read or deleted until it is closed or synced.
package bucket

import (
	"context"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Mount returns such a folder, which is empty. It skips the test on a machine that allows no mount.
func Mount(t testing.TB) string {
	dir := t.TempDir()
	root := &node{LoopbackNode: &fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: t.TempDir()}}, uploading: &sync.Map{}}
	root.RootData.RootNode = root
	server, err := fs.Mount(dir, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true}})
	if err != nil {
		t.Skipf("this machine allows no mount through FUSE: %v", err)
	}
	t.Cleanup(func() {
		if err := server.Unmount(); err != nil {
			t.Error(err)
		}
	})
	return dir
}

type node struct {
	*fs.LoopbackNode
	// uploading has the names of the files that are being written.
	uploading *sync.Map
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{LoopbackNode: child.(*fs.LoopbackNode), uploading: n.uploading}
}

func (n *node) Create(
	ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut,
) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	inode, file, _, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	n.uploading.Store(name, true)
	return inode, &upload{file: file.(*fs.LoopbackFile), end: func() { n.uploading.Delete(name) }}, fuse.FOPEN_DIRECT_IO, 0
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if _, busy := n.uploading.Load(n.Path(nil)); busy || flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return nil, 0, syscall.EPERM
	}
	return n.LoopbackNode.Open(ctx, flags)
}

func (n *node) Unlink(ctx context.Context, name string) syscall.Errno {
	if _, busy := n.uploading.Load(name); busy {
		return syscall.EPERM
	}
	return n.LoopbackNode.Unlink(ctx, name)
}

func (*node) Rename(context.Context, string, fs.InodeEmbedder, string, uint32) syscall.Errno {
	return syscall.ENOSYS
}

// upload is a file that is being written.
type upload struct {
	file *fs.LoopbackFile
	size int64
	end  func()
}

func (u *upload) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	if offset != u.size {
		return 0, syscall.EINVAL
	}
	u.size += int64(len(data))
	return u.file.Write(ctx, data, offset)
}

func (u *upload) Flush(context.Context) syscall.Errno {
	u.end()
	return 0
}

func (u *upload) Fsync(ctx context.Context, _ uint32) syscall.Errno { return u.Flush(ctx) }

func (u *upload) Release(ctx context.Context) syscall.Errno { return u.file.Release(ctx) }
