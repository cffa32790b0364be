package btree

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"go.etcd.io/bbolt"

	"tidewell.dev/homeport/internal/core/engine"
)

// builder fills a new file beside the store.
type builder struct {
	store   *store
	path    string
	file    *file
	pending [][2][]byte
	err     error
}

func (s *space) NewBuilder() engine.Builder {
	name := fmt.Sprintf("%d.tree", s.store.drafts.Add(1))
	return &builder{store: s.store, path: s.store.FS.PathJoin(s.store.ScratchDir, name)}
}

func (b *builder) Set(key, value []byte) {
	b.pending = append(b.pending, [2][]byte{bytes.Clone(key), seal(nil, key, value)})
}

func (b *builder) Pause() error {
	if b.file == nil && b.err == nil {
		b.file, b.err = b.store.openFile(b.path)
	}
	if b.err == nil {
		b.err = b.file.update(b.putPending)
	}
	b.pending = nil
	return b.err
}

func (b *builder) putPending(tx *bbolt.Tx) error {
	if _, err := tx.CreateBucketIfNotExists(queueBucket); err != nil {
		return err
	}
	keys, err := tx.CreateBucketIfNotExists(keysBucket)
	for i := 0; i < len(b.pending) && err == nil; i++ {
		keys.FillPercent = fillPercent
		err = keys.Put(b.pending[i][0], b.pending[i][1])
	}
	return err
}

func (b *builder) Finish() error { return b.Pause() }

func (b *builder) moveTo(path string) (*file, error) {
	if err := b.store.FS.Rename(b.path, path); err != nil {
		return nil, err
	}
	f := b.file
	f.path, b.file = path, nil
	return f, nil
}

func (b *builder) Discard() error {
	if b.file != nil {
		b.file.release()
		b.file = nil
	}
	if err := b.store.FS.Remove(b.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
