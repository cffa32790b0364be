package segments

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// cachedPages is how many of the pages that an iterator opens may enter the cache. A list needs no more, and a
// scan of a whole table would displace what is read often.
const cachedPages = 2

// ScannedValues is the like for values, of which a scan offers only so many to the table of hot ones.
const ScannedValues = 128

// Iterator goes through a range in either direction, on one goroutine. It starts at no key. Each move
// reports whether it has reached a key, and Next and Prev may be called only from a key.
type Iterator struct {
	version *version
	within  engine.Range
	err     error

	opened      int // pages
	page        int
	base, delta block
	keys        overlay // going forward
	stretch     stretch // going backward

	backward bool // the last move was
	key      []byte
	payload  payload

	baseBuffer, deltaBuffer []byte
	values                  windows
}

var iterators = sync.Pool{New: func() any { return new(Iterator) }}

// Iterate implements Reader.
func (v *version) Iterate(within engine.Range) (*Iterator, error) {
	if v.unreadable != nil {
		return nil, v.unreadable
	}
	v.readers.Add(1)
	it := iterators.Get().(*Iterator)
	it.version, it.within = v, within
	it.opened = 0
	it.page, it.err = -1, nil
	return it, nil
}

func (it *Iterator) open(page int) bool {
	if page != it.page && it.err == nil {
		it.page = page
		it.opened++
		it.base = it.load(it.version.pages[page].base, &it.baseBuffer)
		it.delta = it.load(it.version.pages[page].delta, &it.deltaBuffer)
		if d, ok := errors.AsType[*engine.Damage](it.err); ok {
			d.PageStart, d.PageEnd = it.version.span(page).Start, it.version.span(page).End
		}
	}
	return it.err == nil
}

func (it *Iterator) load(h *handle, buffer *[]byte) (b block) {
	if prompt := it.values.prompt; it.err == nil && (it.opened <= cachedPages || prompt != nil) {
		b, it.err = it.version.fetch(h, prompt)
	} else if it.err == nil {
		b, it.err = it.version.peek(h, buffer)
	}
	return b
}

// First moves to the first key of the range.
func (it *Iterator) First() bool { return it.SeekGE(it.within.Start) }

// SeekGE moves to the first key that is not less than this one.
func (it *Iterator) SeekGE(key []byte) bool {
	key = bytes.Clone(slices.MaxFunc([][]byte{key, it.within.Start}, bytes.Compare)) // it may be the iterator's own
	if !it.open(it.version.pageOf(key)) {
		return false
	}
	it.keys.seek(it.base, it.delta, key)
	return it.settle()
}

func (it *Iterator) Next() bool {
	if it.backward && !it.SeekGE(it.key) {
		return false
	}
	it.keys.next()
	return it.settle()
}

// settle moves on to the first key that has a value.
func (it *Iterator) settle() bool {
	for pages := it.version.pages; !it.keys.skipDeleted(); it.keys.seek(it.base, it.delta, nil) {
		if next := it.page + 1; next == len(pages) || bytes.Compare(pages[next].low, it.within.End) >= 0 || !it.open(next) {
			return false
		}
	}
	it.backward = false
	it.key, it.payload = it.keys.at.key, it.keys.at.payload
	return bytes.Compare(it.key, it.within.End) < 0
}

// Key lends its bytes until the next move, as does Value.
func (it *Iterator) Key() []byte { return it.key }

func (it *Iterator) Value() ([]byte, error) {
	value, place := it.Locate()
	if value != nil {
		return value, nil
	}
	return it.Read(it.key, place)
}

// Place is where a value lies in the files. It is good for as long as its iterator is open.
type Place struct{ at location }

// Locate is the first half of Value. It returns the value if the index has that, and otherwise its place.
func (it *Iterator) Locate() ([]byte, Place) {
	if it.payload.inline() {
		return it.payload.value(), Place{}
	}
	return nil, Place{it.payload.location()}
}

// Lend is Locate for a reader that seldom needs the place. It lends bytes that PlaceOf can make one of.
func (it *Iterator) Lend() (value, place []byte) {
	if it.payload.inline() {
		return it.payload.value(), nil
	}
	return nil, it.payload
}

// PlaceOf takes a copy of what Lend returned.
func PlaceOf(lent []byte) Place { return Place{payload(lent).location()} }

// Read is the second half, for this key or an earlier one. It lends its bytes until the next Read.
func (it *Iterator) Read(key []byte, p Place) ([]byte, error) {
	return it.values.read(it.version, key, p.at, it.backward)
}

// HasRead reports whether Read would need no file, since it has read the place along with another.
func (it *Iterator) HasRead(p Place) bool { return it.values.cover(p.at) }

// Error tells a move that failed from one that reached the end.
func (it *Iterator) Error() error { return it.err }

func (it *Iterator) Close() error {
	it.version.Close()
	it.version = nil
	it.base = nil
	it.delta = nil
	it.values.reset()
	iterators.Put(it)
	return nil
}
