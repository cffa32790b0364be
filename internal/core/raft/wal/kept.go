package wal

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// LineageOf returns the history of a log's entries. If damage has taken every head that had the state, its last restart
// ID is still known. Without that the entries would seem to be from before a loss, and writes that were never committed
// would be filed.
func LineageOf(head *replicapb.Head, state *replicapb.Applied) []uint64 {
	if id := head.GetRestartId(); id != 0 && !slices.Contains(state.GetLineage(), id) {
		return append(slices.Clip(state.GetLineage()), id)
	}
	return state.GetLineage()
}

// Extend returns a stretch that takes in a record too. It may be given nil.
func Extend(k *replicapb.Kept, at Location) *replicapb.Kept {
	k = cmp.Or(k, &replicapb.Kept{From: at.Position()})
	k.From, k.To = min(k.From, at.Position()), max(k.To, at.Position()+uint64(at.Size))
	return k
}

// keeps reports whether some head lists a part of a segment.
func (s *Log) keeps(segment uint32) bool {
	for _, kept := range s.kept {
		for _, k := range kept {
			if locationAt(k.From).Segment <= segment && segment <= locationAt(k.To).Segment {
				return true
			}
		}
	}
	return false
}

// readStretch gives use each segment of a stretch up to the stretch's end, and the place in it where the stretch
// begins. It reports whether the disk returned all their bytes. It blocks.
func (s Files) readStretch(k *replicapb.Kept, use func(data []byte, from Location, salt uint64)) (whole bool) {
	whole = true
	for number := locationAt(k.From).Segment; number <= locationAt(k.To).Segment; number++ {
		data, salt, read := s.readFile(number)
		start := Location{Segment: number}.Position()
		from, to := max(k.From, start)-start, min(k.To-start, uint64(len(data)))
		whole = whole && read
		use(data[:to], Location{Segment: number, Offset: uint32(min(from, to))}, salt)
	}
	return whole
}

// ReadKept returns a group's intact entries in a stretch, and whether the disk returned all of its bytes. It blocks.
func (s Files) ReadKept(id GroupID, k *replicapb.Kept) (found []*Fragment, whole bool) {
	whole = s.readStretch(k, func(data []byte, from Location, salt uint64) {
		for at, body := range intactRecords(data, from, salt) {
			d := codec.Decoder{Rest: body}
			if kind, group := d.Number(), GroupID(d.Number()); group == id && (kind == recordEntry || kind == recordKept) {
				found = withEntry(found, storedEntry(&d), d.Number(), at)
			}
		}
	})
	return found, whole
}

// LastRestartID names the history that a lineage ends in. The first is zero.
func LastRestartID(lineage []uint64) uint64 {
	if len(lineage) == 0 {
		return 0
	}
	return lineage[len(lineage)-1]
}

// WithUnreadable adds a place to some stretches. A segment needs only one, so a head stays short however much is
// damaged.
func WithUnreadable(stretches []*replicapb.Kept, at Location, lineage []uint64) []*replicapb.Kept {
	i := slices.IndexFunc(stretches, func(k *replicapb.Kept) bool {
		return locationAt(k.From).Segment == at.Segment && LastRestartID(k.Lineage) == LastRestartID(lineage)
	})
	if i < 0 {
		i, stretches = len(stretches), append(stretches, &replicapb.Kept{Reason: replicapb.Kept_UNREADABLE, From: at.Position(), Lineage: lineage})
	}
	Extend(stretches[i], at)
	return stretches
}
