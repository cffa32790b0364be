package segments

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// countingDisk counts the files that are open, since a deleted one keeps its room until it is closed.
type countingDisk struct {
	vfs.FS
	open atomic.Int64
	// refused, if it is set, is part of the names of files for which there is no room.
	refused string
}

func newCountingDisk() *countingDisk { return &countingDisk{FS: memfs.New()} }

func (d *countingDisk) Create(name string) (vfs.File, error) {
	if d.refused != "" && strings.Contains(name, d.refused) {
		return nil, syscall.ENOSPC
	}
	return d.counted(d.FS.Create(name))
}

func (d *countingDisk) Open(name string) (vfs.File, error) {
	return d.counted(d.FS.Open(name))
}

func (d *countingDisk) OpenForRandomReads(name string) (vfs.File, error) {
	return d.counted(d.FS.OpenForRandomReads(name))
}

func (d *countingDisk) counted(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.open.Add(1)
	return &countedFile{File: file, disk: d}, nil
}

type countedFile struct {
	vfs.File
	disk   *countingDisk
	closed atomic.Bool
}

func (f *countedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.closed.Load() {
		return 0, os.ErrClosed
	}
	return f.File.ReadAt(p, offset)
}

// Close leaves the file in memory open, since that would panic at a read where a real one fails.
func (f *countedFile) Close() error {
	f.closed.Store(true)
	f.disk.open.Add(-1)
	return nil
}

func (r *trial) diskBytes(fs vfs.FS) (size int) {
	for _, name := range r.fileNames(fs) {
		size += len(r.contents(fs, name))
	}
	return size
}

func (r *trial) liveBytes() (size int) {
	for _, m := range r.models {
		for key, value := range m {
			size += len(key) + len(value)
		}
	}
	return size
}

// giveBack churns, also on a disk that fills just as each compaction is about to commit.
func giveBack(t *testing.T, seed uint64) {
	const slackBytes = 64 << 10
	disk := newCountingDisk()
	r := newTrial(t, seed, disk)
	for range 30 {
		view := r.engine.Space(r.space()).View()
		r.grow(4)
		view.Close()
		disk.refused = "MANIFEST"
		for range 10 {
			if err := r.compact(); !errors.Is(err, syscall.ENOSPC) {
				r.must(err)
			}
		}
		disk.refused = ""
		r.must(r.compact())
		if used, live := r.diskBytes(disk), r.liveBytes(); used > 2*live+slackBytes {
			t.Fatalf("%d bytes take %d on the disk", live, used)
		}
		if open, files := int(disk.open.Load()), len(r.fileNames(disk)); open > files {
			t.Fatalf("%d files are open, and the folder has %d", open, files)
		}
	}
	for _, id := range spaceIDs {
		r.must(r.engine.Space(id).Replace(nil))
	}
	if used, open := r.diskBytes(disk), disk.open.Load(); used > 0 || open > 0 {
		t.Fatalf("with no keys left, %d bytes are on the disk and %d files are open", used, open)
	}
}
