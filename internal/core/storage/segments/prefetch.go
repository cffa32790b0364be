package segments

import (
	"cmp"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

const (
	// A prefetch takes no more keys once it has so many, or so many bytes to read.
	mostPrefetched, mostPrefetchedBytes = 256, 1 << 20
	// Values of one segment are read as one if they all lie within so many bytes.
	joinedBytes = 8 << 10
)

// Prefetch brings the values of many keys into memory at once, so that the reads which follow need not wait for the
// disk one after another. It is only a hint: no answer depends on it, and any failure is left for those reads to meet.
//
// It is used by one goroutine at a time. Once the keys have been added, it must be Run, whole or in its two halves.
type Prefetch struct {
	// Urgent puts its reads before others at the disk.
	Urgent bool

	store  *Store
	pinned []*version
	keys   []byte // those of all that follows, side by side
	asked  int    // keys
	bytes  int

	// blocked wait for blocks of the index, which are the first of the reads.
	blocked []lookup
	blocks  []*handle
	values  []wantedValue
	reads   []vfs.Read
	data    []byte // of the values' reads
}

// Stage keeps a space's values in memory, from their prefetch until they are read.
type Stage interface {
	// Takes reports whether a key and a value of these sizes are small enough.
	Takes(keyBytes, valueBytes int) bool
	// Keep reports whether a read of a key that is made soon will probably find it there already.
	Keep(key []byte) bool
	// Put is lent what a view has for a key.
	Put(key, value []byte, from View)
}

// lookup is of a key, which is the start, or else of the first few keys of a range.
type lookup struct {
	version *version
	stage   Stage
	engine.Range
	count    int
	backward bool
}

type wantedValue struct {
	version *version
	stage   Stage
	key     []byte
	at      location
	read    int // which has it
}

var prefetches = sync.Pool{New: func() any { return new(Prefetch) }}

// NewPrefetch returns nil while reads are not waiting for the disk, since it would only add to their cost. It does not
// block.
func (st *Store) NewPrefetch() *Prefetch {
	if !st.ReadsDisk() {
		return nil
	}
	p := prefetches.Get().(*Prefetch)
	p.store = st
	return p
}

// ReadsDisk reports whether reads are missing the kernel's cache. It does not block.
func (st *Store) ReadsDisk() bool { return st.gatherer != nil && st.gatherer.Missing() }

// Full reports whether further keys would be ignored.
func (p *Prefetch) Full() bool {
	return p.asked >= mostPrefetched || p.bytes >= mostPrefetchedBytes
}

// Add adds a key of a space.
func (p *Prefetch) Add(s *Space, to Stage, key []byte) {
	if p.Full() {
		return
	}
	p.asked++
	if !to.Keep(key) {
		p.lookUpOrBlock(lookup{version: p.pin(s), stage: to, Range: engine.Range{Start: p.copyKey(key)}})
	}
}

// AddRange adds the first so many keys of a range, or the last.
func (p *Prefetch) AddRange(s *Space, to Stage, r engine.Range, count int, backward bool) {
	if !p.Full() && count > 0 {
		r = engine.Range{Start: p.copyKey(r.Start), End: p.copyKey(r.End)}
		count = min(count, ScannedValues)
		p.asked += count
		p.lookUpOrBlock(lookup{p.pin(s), to, r, count, backward})
	}
}

func (p *Prefetch) pin(s *Space) *version {
	for _, v := range p.pinned {
		if v.space == s {
			return v
		}
	}
	p.pinned = append(p.pinned, s.pin())
	return p.pinned[len(p.pinned)-1]
}

func (p *Prefetch) copyKey(key []byte) []byte {
	p.keys = append(p.keys, key...)
	return slices.Clip(p.keys[len(p.keys)-len(key):])
}

func (p *Prefetch) lookUpOrBlock(l lookup) {
	first := l.Start
	if l.backward {
		first = l.End
	}
	page := &l.version.pages[l.version.pageOf(first)]
	hasDelta, hasBase := p.load(l.version, page.delta), p.load(l.version, page.base)
	if hasDelta && hasBase {
		p.lookUp(l)
	} else {
		p.blocked = append(p.blocked, l)
	}
}

// load brings a block into memory, or else reports false and adds a read of it. The handle may be nil.
func (p *Prefetch) load(v *version, h *handle) bool {
	if h == nil || h.resident() != nil {
		return true
	}
	if slices.Contains(p.blocks, h) {
		return false
	}
	file := v.segments[h.at.segment].file
	if file == nil {
		return true
	}
	r := vfs.Read{File: file, Offset: int64(h.at.offset), Data: make([]byte, h.at.size), Keep: true}
	p.store.gatherer.ReadCached(&r)
	if r.Done {
		p.admit(h, r)
		return true
	}
	p.blocks, p.reads = append(p.blocks, h), append(p.reads, r)
	p.bytes += len(r.Data)
	return false
}

func (p *Prefetch) admit(h *handle, r vfs.Read) {
	if r.Done && h.at.holds(r.Data) {
		p.store.cache.admit(h, r.Data)
	}
}

// lookUp adds the values that the index locates.
func (p *Prefetch) lookUp(l lookup) {
	v := l.version
	if l.count == 0 {
		found, _ := v.find(l.Start)
		p.want(l, l.Start, found)
		return
	}
	it, err := v.Iterate(l.Range)
	if err != nil {
		return
	}
	defer it.Close()
	move, next := (*Iterator).First, (*Iterator).Next
	if l.backward {
		move, next = (*Iterator).Last, (*Iterator).Prev
	}
	for left := l.count; left > 0 && move(it); left-- {
		move = next
		if !l.stage.Keep(it.key) {
			p.want(l, p.copyKey(it.key), it.payload)
		}
	}
}

func (p *Prefetch) want(l lookup, key []byte, found payload) {
	if !found.located() || p.bytes >= 2*mostPrefetchedBytes {
		return
	}
	at := found.location()
	if l.stage.Takes(len(key), int(at.size)) && l.version.has(at.segment) {
		p.values = append(p.values, wantedValue{version: l.version, stage: l.stage, key: key, at: at})
		p.bytes += int(at.size)
	}
}

// Begin does all that needs no wait for the disk. It returns how many reads are left for Finish, and about how much
// memory they hold. If there are none, it has ended the prefetch.
func (p *Prefetch) Begin() (reads, bytes int) {
	p.planReads()
	for _, r := range p.reads {
		bytes += len(r.Data)
		if !r.Done {
			reads++
		}
	}
	if reads == 0 {
		p.keepRead()
		p.close()
	}
	return reads, bytes
}

// Finish waits for the disk: once for the index and the values that are located, and once more for any others.
func (p *Prefetch) Finish() {
	p.store.gatherer.ReadAll(p.reads, p.Urgent)
	p.keepRead()
	if len(p.blocked) > 0 {
		for _, l := range p.blocked {
			p.lookUp(l)
		}
		p.planReads()
		p.store.gatherer.ReadAll(p.reads, p.Urgent)
		p.keepRead()
	}
	p.close()
}

// Run is Begin, and then Finish if that is needed.
func (p *Prefetch) Run() {
	reads, _ := p.Begin()
	if reads > 0 {
		p.Finish()
	}
}

// planReads adds a read for each group of values that lie close together, and makes those that the kernel has cached.
func (p *Prefetch) planReads() {
	slices.SortFunc(p.values, func(a, b wantedValue) int {
		return cmp.Or(
			cmp.Compare(a.version.space.id, b.version.space.id),
			cmp.Compare(a.at.segment, b.at.segment),
			cmp.Compare(a.at.offset, b.at.offset))
	})
	for rest := p.values; len(rest) > 0; {
		first, size := rest[0], 0
		for len(rest) > 0 && (size == 0 || first.joins(rest[0])) {
			rest[0].read = len(p.reads)
			size = int(rest[0].at.offset + rest[0].at.size - first.at.offset)
			rest = rest[1:]
		}
		file := first.version.segments[first.at.segment].file
		p.reads = append(p.reads, vfs.Read{File: file, Offset: int64(first.at.offset), Data: p.room(size)})
		p.store.gatherer.ReadCached(&p.reads[len(p.reads)-1])
	}
}

func (w wantedValue) joins(later wantedValue) bool {
	return w.version == later.version && w.at.segment == later.at.segment &&
		later.at.offset+later.at.size-w.at.offset <= joinedBytes
}

// room returns memory for a read of values.
func (p *Prefetch) room(size int) []byte {
	const chunkBytes = 8 << 10
	if cap(p.data)-len(p.data) < size {
		p.data = make([]byte, 0, max(size, chunkBytes))
	}
	p.data = p.data[:len(p.data)+size]
	return p.data[len(p.data)-size:]
}

// keepRead puts what has been read in memory.
func (p *Prefetch) keepRead() {
	for i, h := range p.blocks {
		p.admit(h, p.reads[i])
	}
	for _, w := range p.values {
		r := p.reads[w.read]
		value := r.Data[int64(w.at.offset)-r.Offset:][:w.at.size]
		if r.Done && w.at.holds(value) {
			w.stage.Put(w.key, value, View{w.version})
		}
	}
	p.blocks = emptied(p.blocks)
	p.values = emptied(p.values)
	p.reads = emptied(p.reads)
}

func (p *Prefetch) close() {
	for _, v := range p.pinned {
		v.Close()
	}
	p.pinned, p.blocked = emptied(p.pinned), emptied(p.blocked)
	p.keys, p.data = p.keys[:0], p.data[:0]
	p.asked, p.bytes = 0, 0
	p.store, p.Urgent = nil, false
	prefetches.Put(p)
}

// emptied keeps a list's memory, but nothing that it pointed to.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
