package segments

import (
	"unsafe"

	"tidewell.dev/homeport/internal/system/cpucache"
)

// Hint is a search of the index that is on its way. Each step asks the processor for what the next will need, and does
// not wait. It reads only memory, and so needs no view. The zero value asks for nothing.
type Hint struct {
	version *version
	page    *page
	hash    keyHash
	blocks  [2]blockHint
}

// blockHint is for a block that is in memory and has a guide.
type blockHint struct {
	handle *handle
	guide  *guide
	run    int
}

// HintSteps is how many follow Space.Hint.
const HintSteps = 5

// Hint begins one. It does not block.
func (s *Space) Hint(key []byte) Hint {
	v := s.current.Load()
	h := Hint{version: v, page: &v.pages[v.pageOf(key)], hash: s.store.hash(key)}
	cpucache.Want(h.page, int(unsafe.Sizeof(page{})))
	return h
}

// Step is called with each number below HintSteps in turn.
func (h *Hint) Step(step int) {
	if h.page == nil {
		return
	}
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
