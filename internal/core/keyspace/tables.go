package keyspace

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

// Tables writes keys, given in order, into files that Pebble can ingest. It keeps the first error.
// Its methods block.
type Tables struct {
	store    *Store
	category vfs.DiskWriteCategory
	paths    []string
	writer   *sstable.Writer
	err      error
}

// NewTables returns tables for Replace.
func (s *Store) NewTables() *Tables { return s.newTables(vfs.WriteCategoryUnspecified) }

func (s *Store) newTables(category vfs.DiskWriteCategory) *Tables {
	return &Tables{store: s, category: category}
}

// Set adds a key.
func (t *Tables) Set(key, value []byte) {
	if table := t.table(); table != nil {
		t.err = table.Set(key, value)
	}
}

// Pause returns the first error so far, and ends the table if it is large enough.
func (t *Tables) Pause() error {
	if t.writer != nil && t.writer.Raw().EstimatedSize() >= tableBytes {
		t.endTable()
	}
	return t.err
}

// Finish ends the last table.
func (t *Tables) Finish() error {
	t.endTable()
	return t.err
}

// Remove deletes tables that will not be ingested.
func (t *Tables) Remove() (err error) {
	t.endTable() // whatever goes wrong with it no longer matters
	for _, path := range t.paths {
		err = errors.Join(err, t.store.options.FS.Remove(path))
	}
	return err
}

// table returns the one being written, which it may begin, or nil after an error.
func (t *Tables) table() *sstable.Writer {
	if t.writer == nil && t.err == nil {
		t.err = t.beginTable()
	}
	if t.err != nil {
		return nil
	}
	return t.writer
}

func (t *Tables) beginTable() error {
	s, options := t.store, t.store.options
	path := options.FS.PathJoin(s.folder, fmt.Sprintf("%d.sst", s.tables.Add(1)))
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

func (t *Tables) endTable() {
	if t.writer != nil {
		t.err, t.writer = cmp.Or(t.err, t.writer.Close()), nil
	}
}
