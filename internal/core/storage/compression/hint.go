package compression

import (
	"unsafe"

	"tidewell.dev/homeport/internal/system/cpucache"
)

// Hint is a dictionary that is about to be needed. Each step asks the processor for what the next will need, and does
// not wait. The zero value asks for nothing.
type Hint struct {
	id    ID
	set   []slot
	entry *entry
}

// HintSteps is how many follow Library.Hint.
const HintSteps = 3

// tableHeadBytes is the part of a table's fields that decoding needs.
const tableHeadBytes = 2 * cpucache.LineBytes

// Hint begins one.
func (l *Library) Hint(id ID) Hint {
	if id == 0 {
		return Hint{}
	}
	h := Hint{id: id, set: l.setOf(Name{ID: id})}
	cpucache.WantSlice(h.set)
	return h
}

// Step is called with each number below HintSteps in turn.
func (h *Hint) Step(step int) {
	switch {
	case step == 0:
		for i := range h.set {
			if h.set[i].id.Load() == uint64(h.id) {
				h.entry = h.set[i].entry.Load()
			}
		}
		cpucache.Want(h.entry, int(unsafe.Sizeof(entry{})))
	case h.entry == nil:
	case step == 1:
		cpucache.WantString(h.entry.name.Tenant)
		cpucache.Want(h.entry.dictionary.table, tableHeadBytes)
	default:
		h.entry.dictionary.table.WantContents()
	}
}
