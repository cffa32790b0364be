package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/snappy"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/replica/replicapb"
	"tidewell.dev/homeport/internal/limits"
)

const tableBytes = 64 << 20

var errBadChunk = errors.New("a malformed chunk")

// tables writes a snapshot into files that the store can ingest. Its methods block, and run off the
// loop, one at a time.
type tables struct {
	store   *store
	fs      vfs.FS
	stem    string
	group   GroupID
	applied []byte

	paths  []string
	writer *sstable.Writer
}

func (h *Host) newTables(id GroupID, applied *replicapb.Applied) *tables {
	stem := h.folder.path(fmt.Sprintf("%s/%d-%x", incomingFolder, id, h.m.Random()))
	return &tables{store: h.store, fs: h.folder.fs, stem: stem, group: id, applied: codec.Encode(applied)}
}

func (t *tables) add(chunk *replicapb.Chunk) error {
	if size, err := snappy.DecodedLen(chunk.Pairs); err != nil || size > limits.MessageBytes {
		return errBadChunk
	}
	pairs, err := snappy.Decode(nil, chunk.Pairs)
	if err != nil {
		return err
	}
	if len(t.paths) == 0 {
		if err := t.set(t.group.appliedKey(), t.applied); err != nil {
			return err
		}
	}
	prefix := t.group.Prefix()
	for d := (decoder{rest: pairs}); len(d.rest) > 0; {
		key, value := d.bytes(), d.bytes()
		if d.bad || !bytes.HasPrefix(key, prefix) {
			return errBadChunk
		}
		if err := t.set(key, value); err != nil {
			return err
		}
	}
	if t.writer != nil && (chunk.Last || t.writer.Raw().EstimatedSize() >= tableBytes) {
		return t.closeTable()
	}
	return nil
}

func (t *tables) set(key, value []byte) error {
	if t.writer == nil {
		path := fmt.Sprintf("%s-%d.sst", t.stem, len(t.paths))
		file, err := t.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		t.paths = append(t.paths, path)
		// Written out as it goes, so that the log's syncs never wait behind one large one.
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: t.store.options.BytesPerSync})
		options := t.store.options.MakeWriterOptions(len(t.store.options.Levels)-1, t.store.db.TableFormat())
		t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	return t.writer.Set(key, value)
}

func (t *tables) closeTable() error {
	w := t.writer
	t.writer = nil
	return w.Close()
}

func (t *tables) ingest() error { return t.store.replace(t.group, t.paths) }

func (t *tables) remove() (err error) {
	if t.writer != nil {
		_ = t.closeTable() // whatever went wrong with it no longer matters
	}
	for _, path := range t.paths {
		err = errors.Join(err, t.fs.Remove(path))
	}
	return err
}
