package segments

import (
	"bytes"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/engine"
)

// cachedPages is how many of the pages that an iterator opens may enter the cache. A list needs no more, and a
// scan of a whole table would displace what is read often.
const cachedPages = 2

// iterator implements engine.Iterator.
type iterator struct {
	version *version
	within  engine.Range
	err     error

	opened      int // pages
	page        int
	base, delta block
	keys        overlay

	baseBuffer, deltaBuffer []byte
	values                  windows
}

var iterators = sync.Pool{New: func() any { return new(iterator) }}

// Iterate implements engine.Reader.
func (v *version) Iterate(within engine.Range) (engine.Iterator, error) {
	if v.unreadable != nil {
		return nil, v.unreadable
	}
	v.readers.Add(1)
	it := iterators.Get().(*iterator)
	it.version, it.within, it.err, it.opened, it.page = v, within, nil, 0, -1
	return it, nil
}

func (it *iterator) open(page int) bool {
	if page != it.page && it.err == nil {
		it.page = page
		it.opened++
		it.base = it.load(it.version.pages[page].base, &it.baseBuffer)
		it.delta = it.load(it.version.pages[page].delta, &it.deltaBuffer)
	}
	return it.err == nil
}

func (it *iterator) load(h *handle, buffer *[]byte) (b block) {
	if it.err == nil && it.opened <= cachedPages {
		b, it.err = it.version.fetch(h)
	} else if it.err == nil {
		b, it.err = it.version.peek(h, buffer)
	}
	return b
}

func (it *iterator) First() bool { return it.SeekGE(it.within.Start) }
func (it *iterator) Last() bool  { return it.SeekLT(it.within.End) }

func (it *iterator) SeekGE(key []byte) bool {
	key = bytes.Clone(slices.MaxFunc([][]byte{key, it.within.Start}, bytes.Compare)) // it may be the iterator's own
	if !it.open(it.version.pageOf(key)) {
		return false
	}
	it.keys.seek(it.base, it.delta, key)
	return it.settle()
}

func (it *iterator) Next() bool {
	it.keys.next()
	return it.settle()
}

// settle moves on to the first key that has a value.
func (it *iterator) settle() bool {
	for pages := it.version.pages; !it.keys.skipDeleted(); it.keys.seek(it.base, it.delta, nil) {
		if next := it.page + 1; next == len(pages) || bytes.Compare(pages[next].low, it.within.End) >= 0 || !it.open(next) {
			return false
		}
	}
	return bytes.Compare(it.Key(), it.within.End) < 0
}

// Prev costs a search within the page, since a block can only be decoded forward.
func (it *iterator) Prev() bool { return it.SeekLT(it.Key()) }

func (it *iterator) SeekLT(bound []byte) bool {
	bound = slices.MinFunc([][]byte{bound, it.within.End}, bytes.Compare)
	for page := it.version.pageOf(bound); it.open(page); {
		key := slices.MaxFunc([][]byte{it.base.keyBefore(bound), it.delta.keyBefore(bound)}, bytes.Compare)
		if key == nil && bytes.Compare(it.version.pages[page].low, it.within.Start) > 0 {
			page--
			continue
		}
		if key == nil || bytes.Compare(key, it.within.Start) < 0 {
			break
		}
		if it.keys.seek(it.base, it.delta, key); !it.keys.at.payload.deleted() {
			return true
		}
		bound = key
	}
	return false
}

func (it *iterator) Key() []byte { return it.keys.at.key }

func (it *iterator) Value() ([]byte, error) {
	if p := it.keys.at.payload; p.inline() {
		return p[1:], nil
	}
	return it.values.read(it.version, it.Key(), it.keys.at.payload.location())
}

func (it *iterator) Error() error { return it.err }

func (it *iterator) Close() error {
	it.version.Close()
	it.version, it.base, it.delta = nil, nil, nil
	it.values.reset()
	iterators.Put(it)
	return nil
}
