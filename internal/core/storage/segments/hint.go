package segments

import (
	"unsafe"

	"tidewell.dev/homeport/internal/system/cpucache"
)

// Hint is a search of the index that is on its way. Each step asks the processor for what the next will need, and does
// not wait. It reads only memory, and so needs no view. The zero value asks for nothing.
type Hint struct {
	version   *version
	key       []byte
	low, high int // what is left of the search for its page
	page      *page
	hash      keyHash
	blocks    [2]blockHint
}

// blockHint is for a block that is in memory and has a guide.
type blockHint struct {
	handle *handle
	guide  *guide
	run    int
}

// HintSteps is how many follow Space.Hint. The first pageSteps of them find the page.
const (
	HintSteps = pageSteps + 5
	pageSteps = 2
)

// nearBounds is how many are left when the search for a page leaves the memory that every search touches.
const nearBounds = 5

// Hint begins one, and keeps the key. It does not block.
func (s *Space) Hint(key []byte) Hint {
	v := s.current.Load()
	h := Hint{version: v, key: key, hash: s.store.hash(key)}
	h.low, h.high = v.narrow(key, 1, len(v.pages), nearBounds)
	cpucache.WantSlice(v.pages[h.low-1 : h.high])
	return h
}

// Step is called with each number below HintSteps in turn.
func (h *Hint) Step(step int) {
	switch v := h.version; {
	case v == nil:
	case step == 0 && h.low < h.high: // The bounds lie side by side.
		first, last := v.pages[h.low].low, v.pages[h.high-1].low
		cpucache.Want(unsafe.SliceData(first), max(0, cap(first)-cap(last))+len(last))
	case step == 1:
		low, _ := v.narrow(h.key, h.low, h.high, 0)
		h.page = &v.pages[low-1]
	case step >= pageSteps:
		h.stepInPage(step - pageSteps)
	}
}

func (h *Hint) stepInPage(step int) {
	if step == 0 {
		h.blocks[0].handle, h.blocks[1].handle = h.page.delta, h.page.base
	}
	for i := range h.blocks {
		if b := &h.blocks[i]; b.handle != nil && !b.step(step, h.hash) {
			b.handle = nil
		}
	}
}

// step reports whether there is more to ask for.
func (b *blockHint) step(step int, hash keyHash) bool {
	if step == 0 {
		cpucache.Want(b.handle, int(unsafe.Sizeof(handle{})))
		return true
	}
	resident := b.handle.resident()
	if resident == nil {
		return false
	}
	switch step {
	case 1:
		b.guide = b.handle.guide.Load()
		cpucache.Want(b.guide, int(unsafe.Sizeof(guide{})))
		cpucache.Want(&resident[len(resident)-1], 1)
		return b.guide != nil
	case 2:
		cpucache.Want(&b.guide.slots[b.guide.place(hash)], 1)
	case 3:
		var found bool
		b.run, found = b.guide.likelyRun(hash)
		table, _ := resident.offsets()
		cpucache.WantSlice(table[4*b.run:][:4])
		return found
	default:
		cpucache.WantSlice(resident.run(b.run))
	}
	return true
}
