package segments

import (
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

// ErrWouldWait ends a prompt read that needs the disk. An error of the disk is left for an ordinary read to meet.
var ErrWouldWait = errors.New("the read would have to wait for the disk")

// Prompt has reads take only what is in memory or in the kernel's cache. It is for one goroutine. The zero value is
// ready, and nil stands for reads that may wait.
type Prompt struct{ asked vfs.Read }

// ReadsPromptly reports whether the file system can say that a read would wait. If not, a Prompt must not be used.
func (st *Store) ReadsPromptly() bool { return st.gatherer != nil && st.gatherer.Able() }

// readAt reports whether it has filled the buffer. While few reads miss, one that does has the kernel fetch its page.
func (p *Prompt) readAt(v *version, from file, buffer []byte, offset int64) bool {
	if p == nil {
		n, _ := from.ReadAt(buffer, offset)
		return n == len(buffer)
	}
	gatherer := v.space.store.gatherer
	p.asked = vfs.Read{File: from, Offset: offset, Data: buffer, Keep: !gatherer.Missing()}
	gatherer.ReadCached(&p.asked)
	done := p.asked.Done
	p.asked = vfs.Read{}
	return done
}

// read is version.read.
func (p *Prompt) read(v *version, key []byte, at location, buffer []byte) ([]byte, error) {
	if p == nil {
		return v.read(key, at, buffer)
	}
	from := v.segments[at.segment].file
	buffer = slices.Grow(buffer[:0], int(at.size))[:at.size]
	if from == nil || !p.readAt(v, from, buffer, int64(at.offset)) {
		return nil, ErrWouldWait
	}
	if !at.holds(buffer) {
		return v.read(key, at, buffer)
	}
	return buffer, nil
}

// Fetch is Get for a key that may have a hint, which then spares it a search.
func (s *Space) Fetch(key, to []byte, h *Hint, p *Prompt) ([]byte, error) {
	v := s.pin()
	defer v.Close()
	if h.version == v && h.page != nil {
		return v.getIn(h.page, key, to, p)
	}
	return v.getIn(&v.pages[v.pageOf(key)], key, to, p)
}

// IteratePromptly is Iterate.
func (s *Space) IteratePromptly(within engine.Range, p *Prompt) (*Iterator, error) {
	it, err := s.Iterate(within)
	if err == nil {
		it.values.prompt = p
	}
	return it, err
}

// AllowWaits ends an iterator's promptness.
func (it *Iterator) AllowWaits() { it.values.prompt = nil }
