package btree

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/bbolt"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/replica/durable"
)

const (
	// mappedBytes is more than any space grows to. To map a file anew, bbolt waits for every reader to finish.
	mappedBytes = 16 << 30
	growthBytes = 4 << 20
	pageBytes   = 4 << 10
)

// file is one tree. bbolt can only map a real file. So on a simulated disk it works on a real copy, which is
// written back whole after each commit. That simulates the node, but not bbolt's own way of surviving a crash.
type file struct {
	*bbolt.DB
	store *store
	path  string // on the store's disk
	users atomic.Int64
}

func isSimulated(fs vfs.FS, dir string) (bool, error) {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return false, err
	}
	simulated := folder.Fd() == vfs.InvalidFd
	return simulated, folder.Close()
}

// openFile creates the file if there is none.
func (s *store) openFile(path string) (f *file, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %s: %v", engine.ErrDamaged, path, cause)
		}
	}()
	f = &file{store: s, path: path}
	f.users.Store(1)
	// The array hands out the lowest free pages first, so a commit's writes at least ascend.
	options := &bbolt.Options{InitialMmapSize: mappedBytes, PageSize: pageBytes, FreelistType: bbolt.FreelistArrayType, NoStatistics: true}
	if s.simulated {
		if path, err = workingCopy(s.FS, path); err != nil {
			return nil, err
		}
		options.NoSync, options.NoGrowSync = true, true
	}
	if f.DB, err = bbolt.Open(path, 0o600, options); err == nil {
		f.AllocSize = growthBytes
		return f, nil
	}
	if _, refused := errors.AsType[syscall.Errno](err); !refused {
		err = fmt.Errorf("%w: %s: %w", engine.ErrDamaged, f.path, err)
	}
	return nil, err
}

func workingCopy(fs vfs.FS, path string) (string, error) {
	data, err := durable.ReadFile(fs, path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	working, err := os.CreateTemp("", "homeport-tree-")
	if err != nil {
		return "", err
	}
	_, err = working.Write(data)
	return working.Name(), errors.Join(err, working.Close())
}

// update makes one commit.
func (f *file) update(change func(*bbolt.Tx) error) error {
	var last *bbolt.Tx
	err := f.Update(func(tx *bbolt.Tx) error { last = tx; return change(tx) })
	if err != nil {
		return err
	}
	stats := last.Stats()
	f.store.written.Add(uint64(stats.GetPageAlloc()))
	if !f.store.simulated {
		return nil
	}
	data, err := os.ReadFile(f.Path())
	if err != nil {
		return err
	}
	return durable.WriteFile(f.store.FS, f.path, data)
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		path := f.Path()
		_ = f.Close() // all that was committed is already durable
		if f.store.simulated {
			_ = os.Remove(path)
		}
	}
}
