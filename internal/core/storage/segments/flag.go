package segments

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A space may be flagged, to warn whoever reads it. A key could not do that: damage may take the page that has the key,
// and leave the pages that it warns of. So the flag is in the base of every page, and no part of the index can be read
// without it. A change that sets or clears the flag writes the whole index again.

// flagBit is set in a flagged block's number of runs.
const flagBit = 1 << 31

func (b block) flagged() bool {
	return len(b) > 0 && binary.LittleEndian.Uint32(b[len(b)-4:])&flagBit != 0
}

func (b block) flag() {
	binary.LittleEndian.PutUint32(b[len(b)-4:], uint32(b.runs())|flagBit)
}

// noteFlag is shown each value of a change. The one that decides the flag comes before any page is written.
func (d *draft) noteFlag(key, value []byte) {
	if flags := d.space.store.flags; flags != nil && len(key) <= engine.SectionBytes {
		if flagged, decides := flags(key, value); decides {
			d.flagged = flagged
		}
	}
}

// mayBeFlagged asks the first page that can be read.
func (v *version) mayBeFlagged() bool {
	var buffer []byte
	for _, p := range v.pages {
		if base, err := v.peek(p.base, &buffer); err == nil {
			return base.flagged()
		}
	}
	return true
}

// MayBeFlagged reports whether the space has the flag of engine.Config.Flags, or has only pages that cannot be read.
func (s *Space) MayBeFlagged() bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.current.Load().mayBeFlagged()
}
