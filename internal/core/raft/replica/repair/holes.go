package repair

import (
	"bytes"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Holes says where a reassembled state may be wrong: keys there may be missing, or be of another age than the rest.
type Holes struct {
	Ranges []engine.Range
	// Everywhere says that the log may not be the one that follows this state.
	Everywhere bool
	// Skipping is for Load or Apply to set, once the state machine skips all further proposals. They then go to its
	// ledger (replica/rescue.go).
	Skipping bool
	// Entrusted is what the Checklist returned.
	Entrusted []byte
}

// ExtentsOf returns those of a checkpoint, within a range. One that cannot be told has none.
func ExtentsOf(saved *replicapb.Applied, keys engine.Range) (within []*replicapb.Extent) {
	all := saved.GetExtents()
	if saved != nil && !saved.Reassembled {
		all = []*replicapb.Extent{{Start: keys.Start, End: keys.End, Summary: saved.Summary}}
	}
	for _, e := range all {
		if start, end := max(string(e.Start), string(keys.Start)), min(string(e.End), string(keys.End)); start < end {
			within = append(within, &replicapb.Extent{
				Start: []byte(start), End: []byte(end), Summary: bytes.Clone(e.Summary),
			})
		}
	}
	return within
}

// Encode returns the form in which the holes are stored.
func (h *Holes) Encode() []byte {
	b := []byte{0}
	if h.Everywhere {
		b[0] = 1
	}
	b = codec.AppendBytes(b, h.Entrusted)
	for _, r := range h.Ranges {
		b = codec.AppendBytes(codec.AppendBytes(b, r.Start), r.End)
	}
	return b
}

// DecodeHoles is the inverse of Encode.
func DecodeHoles(value []byte) *Holes {
	d := codec.Decoder{Rest: value[1:]}
	holes := &Holes{Everywhere: value[0] != 0, Entrusted: d.Bytes()}
	for len(d.Rest) > 0 {
		holes.Ranges = append(holes.Ranges, engine.Range{Start: d.Bytes(), End: d.Bytes()})
	}
	return holes
}
