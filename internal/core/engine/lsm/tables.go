package lsm

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableBytes = 64 << 20
	// pacedWrites tells the file system that a table can wait, as those of Pebble's own jobs do.
	pacedWrites vfs.DiskWriteCategory = "checkpoint"
)

// tables is an engine.Builder of files that Pebble can ingest.
type tables struct {
	store    *store
	category vfs.DiskWriteCategory
	paths    []string
	writer   *sstable.Writer
	err      error
}

func (t *tables) Set(key, value []byte) {
	if table := t.table(); table != nil {
		t.err = table.Set(key, value)
	}
}

// Pause ends the table if it is large enough.
func (t *tables) Pause() error {
	if t.writer != nil && t.writer.Raw().EstimatedSize() >= tableBytes {
		t.endTable()
	}
	return t.err
}

// Finish ends the last table.
func (t *tables) Finish() error {
	t.endTable()
	return t.err
}

func (t *tables) Discard() (err error) {
	t.endTable() // whatever goes wrong with it no longer matters
	for _, path := range t.paths {
		err = errors.Join(err, t.store.options.FS.Remove(path))
	}
	return err
}

// table returns the one being written, which it may begin, or nil after an error.
func (t *tables) table() *sstable.Writer {
	if t.writer == nil && t.err == nil {
		t.err = t.beginTable()
	}
	if t.err != nil {
		return nil
	}
	return t.writer
}

func (t *tables) beginTable() error {
	s, options := t.store, t.store.options
	path := options.FS.PathJoin(s.scratch, fmt.Sprintf("%d.sst", s.tables.Add(1)))
	file, err := options.FS.Create(path, t.category)
	if err != nil {
		return err
	}
	t.paths = append(t.paths, path)
	// Written out as it goes, so that the log's syncs never wait behind one large one.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	// Written for the last level, a table would hide its deletions.
	t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, s.db.TableFormat()))
	return nil
}

func (t *tables) endTable() {
	if t.writer != nil {
		t.err, t.writer = cmp.Or(t.err, t.writer.Close()), nil
	}
}
