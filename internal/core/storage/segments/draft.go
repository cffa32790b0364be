package segments

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// draft is the next version of a space while it is being written. It is given the pages in order, each either
// kept or as keys to be made into new bases. It keeps the first error, and does nothing after one.
type draft struct {
	space *Space
	next  *version
	err   error
	salt  uint64 // of the space's labels
	// job lets the work yield to clients.
	job *engine.Job
	// compacts says that the job is a compaction, which must leave room for checkpoints.
	compacts bool
	// flagged says that its pages get the flag (flag.go).
	flagged bool

	// Values live until they are overwritten, bases for some tens of checkpoints, and most deltas until the
	// next. Kept apart, the short-lived leave segments that empty by themselves.
	values, bases, deltas *stream
	created, emptied      []uint64 // segments
	written               int      // bytes
	// replaced are the blocks that the next version will not have.
	replaced []*handle
	// damaged are the segments with a value that was given as damaged.
	damaged map[uint64]bool

	// pending has the keys from low on that are not yet in a page. hot says that readers were using their last page.
	pending blockWriter
	low     []byte
	hot     bool
	merged  overlay
	// baseSection is that of the last base.
	baseSection engine.Section

	payload, cutBuffer, labelBuffer []byte
}

// newDraft begins a version with another's segments and no pages. A small one goes into a single segment.
func newDraft(from *version, small bool, job *engine.Job) *draft {
	s := from.space
	d := &draft{
		space: s, job: job, salt: s.salt(), values: &stream{space: s},
		bases: &stream{space: s, mirrored: true}, deltas: &stream{space: s, mirrored: true},
	}
	d.next = &version{
		space: s, pages: make([]page, 0, len(from.pages)+len(from.pages)/16), segments: maps.Clone(from.segments),
	}
	d.damaged = map[uint64]bool{}
	d.flagged = from.mayBeFlagged()
	if small {
		d.values, d.deltas = d.bases, d.bases
	}
	return d
}

func (d *draft) check(err error) { d.err = cmp.Or(d.err, err) }

func (d *draft) write(to *stream, data []byte) location {
	return d.writeAfter(to, data, 0)
}

// writeAfter returns the location of what follows the first so many bytes of the data.
func (d *draft) writeAfter(to *stream, data []byte, labelBytes int) location {
	if to.size >= segmentBytes {
		d.endSegment(to)
	}
	if d.err == nil && d.compacts {
		d.err = d.space.store.takeSpare(len(data), to.mirrored)
	}
	if d.err == nil && to.files == nil {
		d.err = to.begin()
		d.created = append(d.created, to.segment)
	}
	if d.err != nil {
		return location{}
	}
	at, err := to.append(data, labelBytes)
	d.check(err)
	d.written += len(data)
	return at
}

// endSegment adds a stream's segment to the version.
func (d *draft) endSegment(s *stream) {
	if s.files != nil && d.err == nil {
		d.list(s)
		d.seal(s, false)
	}
}

// list counts all of a segment as live, since a draft writes each key only once.
func (d *draft) list(s *stream) {
	listed := segment{
		size: int64(s.size), live: int64(s.size), made: d.space.store.wall().Unix(), sum: s.checksum(), mirrored: s.mirrored,
	}
	if d.damaged[s.segment] {
		listed.sum++ // so that the scrub of every later start finds the damage
	}
	d.next.segments[s.segment] = listed
}

// seal ends a segment that has been listed, and opens it for readers.
func (d *draft) seal(s *stream, withRoot bool) {
	var footer []byte
	if s.mirrored {
		footer = d.footer(s.segment, withRoot)
	}
	d.err = s.end(footer)
	if d.err != nil {
		return
	}
	listed := d.next.segments[s.segment]
	opened, err := d.space.openSegment(s.segment)
	d.err = err
	if err == nil {
		listed.file = opened
		d.next.segments[s.segment] = listed
	}
}

// store returns a payload for a key's value, or for a deletion if that is nil. It lasts until the next call.
//
// A key that is a whole section holds something like a replica's applied index. That changes at every checkpoint, so no
// other replica has the same value, and the rest is of no use without it. It goes with the deltas, which are mirrored.
func (d *draft) store(key, value []byte) payload {
	d.noteFlag(key, value)
	switch {
	case value == nil:
		return nil
	case d.space.labels(key):
		d.payload = d.storeLabelled(key, value)
	case len(value) <= MostInlineBytes:
		d.payload = append(append(d.payload[:0], 0), value...)
	case len(key) <= engine.SectionBytes:
		d.payload = d.write(d.deltas, value).appendTo(d.payload[:0])
	default:
		d.payload = d.write(d.values, value).appendTo(d.payload[:0])
	}
	return d.payload
}

// storeDamaged writes a value's remains in its place, or zeros, so that it is damaged here just as it was before.
func (d *draft) storeDamaged(damage *engine.Damage) payload {
	stored := make([]byte, damage.Checksum.Size)
	copy(stored, damage.Remains)
	at := d.write(d.values, stored)
	at.crc, at.contentBytes = damage.Checksum.CRC, damage.ContentBytes
	d.damaged[at.segment] = true
	return appendLocated(nil, at, 0)
}

// release counts what lies at a location as dead.
func (d *draft) release(at location) {
	s := d.next.segments[at.segment]
	s.live -= int64(at.size)
	if s.live < 0 && d.err == nil {
		d.err = fmt.Errorf("a bug in the store: the count of live bytes in %s fell to %d",
			d.space.segmentPath(at.segment), s.live)
	}
	d.next.segments[at.segment] = s
}

func (d *draft) releaseValue(p payload) {
	if p.located() {
		at := p.location()
		at.size += p.labelBytes()
		d.release(at)
	}
}

func (d *draft) releaseBlock(h *handle) {
	if h != nil {
		d.release(h.at)
		d.replaced = append(d.replaced, h)
	}
}

// writeBlock puts the block in the cache too if readers would otherwise have to read it back.
func (d *draft) writeBlock(to *stream, b block, hot bool) *handle {
	h := &handle{at: d.write(to, b)}
	if hot && d.err == nil {
		h.touch()
		d.space.store.cache.admit(h, bytes.Clone(b))
	}
	return h
}

// keep adds a page as it is.
func (d *draft) keep(p page) {
	d.endPage()
	d.next.pages = append(d.next.pages, p)
}

// mover gives some values new places as their pages are rewritten.
type mover interface {
	moves(p payload) bool
	move(key []byte, p payload) payload
}

// rewrite adds the keys of a page's blocks. The mover may be nil.
func (d *draft) rewrite(p page, base, delta block, m mover) {
	if d.pending.size() == 0 {
		d.low, d.hot = p.low, false
	}
	d.hot = d.hot || p.base.resident() != nil
	d.releaseBlock(p.base)
	d.releaseBlock(p.delta)
	var moves func(payload) bool
	if m != nil {
		moves = m.moves
	}
	keys := &d.merged
	for keys.seek(base, delta, nil); keys.skipDeleted(); keys.next() {
		at := keys.at
		if m != nil && m.moves(at.payload) {
			d.add(at.key, m.move(at.key, at.payload))
		} else {
			d.add(at.key, at.payload)
		}
		d.job.Step()
		if at == &keys.older { // A base deletes nothing.
			keys.copyFollowing(&d.pending, moves)
		}
	}
	if !d.underfull() {
		d.endPage()
	}
}

// add adds a key to the pending page. When that is too large, two thirds of it are split off, so that both have room to
// grow.
func (d *draft) add(key []byte, p payload) {
	if d.pending.size() == 0 {
		d.low = boundFor(d.low, key)
	}
	d.pending.add(key, p)
	if tuning, runs := d.space.store.tuning, len(d.pending.offsets); d.pending.size() > tuning.pageBytes &&
		runs >= tuning.pageRuns {
		base, separator := d.pending.cut(runs*2/3, d.cutBuffer)
		d.addPage(base)
		d.low, d.cutBuffer = separator, base
	}
}

// underfull reports whether some keys are pending that are too few for a page. The next page should be rewritten with
// them.
func (d *draft) underfull() bool {
	return d.pending.size() > 0 && d.pending.size() < d.space.store.tuning.pageBytes/6
}

func (d *draft) endPage() {
	if d.pending.size() > 0 {
		d.addPage(d.pending.finish())
	}
}

func (d *draft) addPage(base block) {
	if d.flagged {
		base.flag()
	}
	d.separateBases()
	d.next.pages = append(d.next.pages, page{
		low: d.low, base: d.writeBlock(d.bases, base, d.hot), locates: base.holds(payload.located),
	})
	d.job.Rest()
}

// separateBases comes before a base is written. A large section's bases end their segment, since the sections change at
// different rates. The pages of old idempotency records never do, and would be copied each time that those beside them
// had died.
func (d *draft) separateBases() {
	section := engine.SectionOf(d.low)
	if section != d.baseSection && d.bases != d.deltas && d.bases.size >= d.space.store.tuning.largeBytes {
		d.endSegment(d.bases)
	}
	d.baseSection = section
}

// finish makes the contents of the new segments durable, and the version ready to commit.
func (d *draft) finish() error {
	d.endPage()
	last := d.lastStream()
	for _, s := range []*stream{d.values, d.bases, d.deltas} {
		if s != last {
			d.endSegment(s)
		}
	}
	for number, s := range d.next.segments {
		if s.live == 0 {
			d.emptied = append(d.emptied, number)
			delete(d.next.segments, number)
		}
	}
	slices.Sort(d.emptied)
	if last != nil && d.err == nil {
		d.list(last)
		d.seal(last, true)
	}
	if len(d.next.pages) == 0 {
		d.keep(page{})
	}
	d.next.pages[0].low = nil
	d.next.complete()
	return d.err
}

// lastStream returns the stream whose segment is to have the root (footer.go), or nil if the space will be empty.
// A change that has written no block gets a segment for the root alone, which the next change deletes.
func (d *draft) lastStream() *stream {
	switch {
	case len(d.next.pages) == 0 || d.next.pages[0].base == nil:
		return nil
	case d.deltas.files == nil && d.bases.files != nil:
		return d.bases
	}
	d.write(d.deltas, nil)
	return d.deltas
}

// discard removes the segments of a draft that no manifest names.
func (d *draft) discard() (err error) {
	for _, s := range []*stream{d.values, d.bases, d.deltas} {
		if s.files != nil {
			_ = s.close() // its contents no longer matter
		}
	}
	for _, number := range d.created {
		if file := d.next.segments[number].file; file != nil {
			_ = file.Close() // it was only read
		}
		err = errors.Join(err, d.space.removeSegment(number, true))
	}
	d.created = nil
	return err
}

// Builder writes a space's next contents, on one goroutine at a time. It keeps the first error.
type Builder struct {
	*draft
	// unindexed is where Replace keeps the segments of a lost manifest, if anywhere.
	unindexed string
}

// Set copies a key, which must be greater than the last, and its value.
func (b *Builder) Set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	b.add(key, b.store(key, value))
}

// SetDamaged is Set for a value of which only the checksum is left, and perhaps remains. Reads of it fail until it is
// repaired.
func (b *Builder) SetDamaged(damage *engine.Damage) {
	b.add(damage.Key, b.storeDamaged(damage))
}

// Finish comes before Replace.
func (b *Builder) Finish() error { return b.finish() }

// Pause ends a run of calls to Set, and returns the first error so far.
func (b *Builder) Pause() error { return b.err }

// Discard removes what was written, in place of Replace or after one that failed.
func (b *Builder) Discard() error { return b.discard() }
