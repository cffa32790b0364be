package segments

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A space may be marked, to warn whoever reads it. A key could not do that: damage may take the page that has the key,
// and leave the pages that it warns of. So the mark is in the base of every page, and no part of the index can be read
// without it. A change that sets or clears the mark writes the whole index again.

// markBit is set in a marked block's number of runs.
const markBit = 1 << 31

func (b block) marked() bool {
	return len(b) > 0 && binary.LittleEndian.Uint32(b[len(b)-4:])&markBit != 0
}

func (b block) mark() {
	binary.LittleEndian.PutUint32(b[len(b)-4:], uint32(b.runs())|markBit)
}

// noteMark is shown each value of a change. The one that decides the mark comes before any page is written.
func (d *draft) noteMark(key, value []byte) {
	if marks := d.space.store.marks; marks != nil && len(key) <= engine.SectionBytes {
		if marked, decides := marks(key, value); decides {
			d.marked = marked
		}
	}
}

// mayBeMarked asks the first page that can be read.
func (v *version) mayBeMarked() bool {
	var buffer []byte
	for _, p := range v.pages {
		if base, err := v.peek(p.base, &buffer); err == nil {
			return base.marked()
		}
	}
	return true
}

// MayBeMarked reports whether the space has the mark of engine.Config.Marks, or has only pages that cannot be read.
func (s *Space) MayBeMarked() bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.current.Load().mayBeMarked()
}
