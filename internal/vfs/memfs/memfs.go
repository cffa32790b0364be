// Package memfs is the file system of tests and of the simulator. It lives in memory, knows which data and which
// names were synced, and fails on demand. It is Pebble's, which is why the program itself must never import it.
package memfs

import (
	"bytes"
	"errors"
	"io/fs"

	pebble "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/vfs"
)

// FS implements vfs.FS.
type FS struct {
	adapter
	memory *pebble.MemFS
}

// New returns an empty file system that ignores syncs.
func New() *FS { return wrap(pebble.NewMem()) }

// NewCrashable returns an empty file system that keeps track of syncs, for CrashClone.
func NewCrashable() *FS { return wrap(pebble.NewCrashableMem()) }

func wrap(memory *pebble.MemFS) *FS { return &FS{adapter{memory}, memory} }

// Crash says how much of what was not synced survives a power loss. With the zero value, nothing does.
type Crash = pebble.CrashCloneCfg

// CrashClone returns what a power loss would leave now.
func (f *FS) CrashClone(crash Crash) *FS { return wrap(f.memory.CrashClone(crash)) }

// Faulty returns the same files, but shows each operation to inject first. An error from inject fails the operation.
func (f *FS) Faulty(inject func(errorfs.Op) error) vfs.FS {
	return adapter{errorfs.Wrap(f.memory, errorfs.InjectorFunc(inject))}
}

// SetDiskUsage sets what GetDiskUsage answers. It does not make writes fail.
func (f *FS) SetDiskUsage(usage vfs.DiskUsage) { f.memory.TestingSetDiskUsage(pebble.DiskUsage(usage)) }

// BytesUnder returns what the files in a folder take, with those of its folders.
func (f *FS) BytesUnder(dir string) (bytes int64) {
	names, _ := f.List(dir)
	for _, name := range names {
		path := f.PathJoin(dir, name)
		if info, err := f.Stat(path); err == nil && info.IsDir() {
			bytes += f.BytesUnder(path)
		} else if err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// UnsafeGetFileDataBuffer returns a file's own memory, so that a test can damage it in place.
func (f *FS) UnsafeGetFileDataBuffer(name string) ([]byte, error) {
	return f.memory.UnsafeGetFileDataBuffer(name)
}

// Spoil lets damage change a file's bytes in place, and makes that outlast a power loss.
func (f *FS) Spoil(path string, damage func(data []byte)) error {
	data, err := f.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return err
	}
	damage(data)
	spoiled, err := f.OpenReadWrite(path)
	if err != nil {
		return err
	}
	return errors.Join(spoiled.Sync(), spoiled.Close())
}

// CopyTo copies a file or a whole folder to the same path of another file system, and syncs none of it.
func (f *FS) CopyTo(to *FS, path string) error {
	_, err := pebble.Clone(f.memory, to.memory, path, path)
	return err
}

type adapter struct{ pebble.FS }

func (a adapter) Create(name string) (vfs.File, error) {
	return adapt(a.FS.Create(name, pebble.WriteCategoryUnspecified))
}

func (a adapter) OpenReadWrite(name string) (vfs.File, error) {
	return adapt(a.FS.OpenReadWrite(name, pebble.WriteCategoryUnspecified))
}

func (a adapter) Open(name string) (vfs.File, error)               { return adapt(a.FS.Open(name)) }
func (a adapter) OpenForRandomReads(name string) (vfs.File, error) { return a.Open(name) }
func (a adapter) OpenDir(name string) (vfs.File, error)            { return adapt(a.FS.OpenDir(name)) }
func (a adapter) Stat(name string) (fs.FileInfo, error)            { return a.FS.Stat(name) }

func (adapter) Gatherer() vfs.Gatherer { return nil }

func (adapter) Together(calls ...func() error) (err error) {
	for _, call := range calls {
		err = errors.Join(err, call())
	}
	return err
}

func (a adapter) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := a.FS.GetDiskUsage(path)
	return vfs.DiskUsage(usage), err
}

type file struct{ pebble.File }

func adapt(opened pebble.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened}, nil
}

// Write hands over a copy, because under the race detector Pebble's file overwrites what it is given.
func (f file) Write(data []byte) (int, error) { return f.File.Write(bytes.Clone(data)) }

func (f file) Stat() (fs.FileInfo, error) { return f.File.Stat() }

func (f file) WriteBack(length int64) error {
	_, err := f.SyncTo(length)
	return err
}
