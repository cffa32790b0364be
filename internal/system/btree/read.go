package btree

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"go.etcd.io/bbolt"

	"tidewell.dev/homeport/internal/core/engine"
)

// bbolt checks nothing but its two root pages. So each value ends with a checksum of its key and itself, and
// a key counts as missing only if its would-be neighbours are sound. That cannot tell that a page has lost its
// last keys, or that a pointer leads to an older copy of a page.

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

func seal(into, key, value []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(into, value...), checksum(key, value))
}

// unseal panics at a wrong checksum, as bbolt does at a page that makes no sense.
func unseal(key, sealed []byte) []byte {
	n := len(sealed) - checksumBytes
	if n < 0 || binary.LittleEndian.Uint32(sealed[n:]) != checksum(key, sealed[:n]) {
		panic("a value fails its checksum")
	}
	return sealed[:n:n]
}

// guard is deferred around every use of the mapping, with what SetPanicOnFault(true) returned.
func (s *space) guard(was bool, err *error) {
	debug.SetPanicOnFault(was)
	if cause := recover(); cause != nil {
		*err = s.damage(cause)
	}
}

// view is a transaction that readers share. Nil is the view of a space with no file.
type view struct {
	space   *space
	file    *file
	tx      *bbolt.Tx
	keys    *bbolt.Bucket
	cursors sync.Pool
	users   atomic.Int64
}

func newView(s *space, f *file) (v *view, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	v = &view{space: s, file: f}
	if v.tx, err = f.Begin(false); err != nil {
		return nil, err
	}
	defer func() {
		if v.keys == nil {
			_ = v.tx.Rollback() // the file could not be closed otherwise
		}
	}()
	if v.keys = v.tx.Bucket(keysBucket); v.keys == nil {
		panic("the keys' bucket is missing")
	}
	v.cursors.New = func() any { return v.keys.Cursor() }
	f.users.Add(1)
	v.users.Add(1)
	return v, nil
}

func (v *view) Close() {
	if v != nil && v.users.Add(-1) == 0 {
		_ = v.tx.Rollback() // it fails only if it is repeated
		v.file.release()
	}
}

func (v *view) Get(key, buffer []byte) (_ []byte, err error) {
	if v == nil {
		return nil, nil
	}
	defer v.space.guard(debug.SetPanicOnFault(true), &err)
	c := v.cursors.Get().(*bbolt.Cursor)
	defer v.cursors.Put(c)
	if found, sealed := c.Seek(key); bytes.Equal(found, key) {
		return engine.Copy(buffer, unseal(key, sealed)), nil
	}
	seekBefore(c, key)
	return nil, nil
}

// seekBefore moves to the last key that is less than this one, and checks the keys on both sides.
func seekBefore(c *bbolt.Cursor, key []byte) (before, sealed []byte) {
	after, sealedAfter := c.Seek(key)
	if after == nil {
		before, sealed = c.Last()
	} else {
		unseal(after, sealedAfter)
		before, sealed = c.Prev()
	}
	if before != nil {
		unseal(before, sealed)
	}
	if bytes.Compare(before, key) >= 0 || after != nil && bytes.Compare(after, key) < 0 {
		panic("a search went astray")
	}
	return before, sealed
}

func (v *view) Iterate(keys engine.Range) (engine.Iterator, error) {
	if v != nil {
		v.users.Add(1)
	}
	return v.iterate(keys), nil
}

// iterate takes over one use of the view.
func (v *view) iterate(keys engine.Range) *iterator {
	it := &iterator{view: v, bounds: keys}
	if v != nil {
		it.cursor = v.cursors.Get().(*bbolt.Cursor)
	}
	return it
}

type iterator struct {
	view       *view
	cursor     *bbolt.Cursor
	bounds     engine.Range
	key, value []byte
	err        error
}

func (it *iterator) move(step func(*bbolt.Cursor) (key, sealed []byte)) bool {
	if it.view == nil || it.err != nil {
		return false
	}
	defer it.view.space.guard(debug.SetPanicOnFault(true), &it.err)
	key, sealed := step(it.cursor)
	if key == nil {
		return false
	}
	it.key, it.value = key, unseal(key, sealed)
	return it.bounds.Contains(key)
}

func (it *iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.bounds.Start) < 0 {
		key = it.bounds.Start
	}
	return it.move(func(c *bbolt.Cursor) ([]byte, []byte) {
		if before, _ := seekBefore(c, key); before == nil {
			return c.First()
		}
		return c.Next()
	})
}

func (it *iterator) SeekLT(key []byte) bool {
	if bytes.Compare(key, it.bounds.End) > 0 {
		key = it.bounds.End
	}
	return it.move(func(c *bbolt.Cursor) ([]byte, []byte) { return seekBefore(c, key) })
}

func (it *iterator) First() bool            { return it.SeekGE(it.bounds.Start) }
func (it *iterator) Last() bool             { return it.SeekLT(it.bounds.End) }
func (it *iterator) Next() bool             { return it.move((*bbolt.Cursor).Next) }
func (it *iterator) Prev() bool             { return it.move((*bbolt.Cursor).Prev) }
func (it *iterator) Key() []byte            { return it.key }
func (it *iterator) Value() ([]byte, error) { return it.value, nil }
func (it *iterator) Error() error           { return it.err }

func (it *iterator) Close() error {
	if it.view != nil {
		it.view.cursors.Put(it.cursor)
		it.view.Close()
	}
	return nil
}
