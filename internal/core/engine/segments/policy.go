package segments

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/engine"
)

// When to compact, and what. The more garbage is tolerated, the emptier the victims are and the less is copied.

const (
	// spareSegments is how many a space may have however little is live. Each is an open file.
	spareSegments = 16
	// fileBytes is how much garbage it is worth to be rid of a file, in choosing victims.
	fileBytes = 64 << 10
)

// room is what the disk has to spare.
type room struct {
	freeBytes int64
	// tolerance is how many dead bytes are tolerated for each live one.
	tolerance float64
}

// room tolerates a third while half the disk is free, and less as it fills, as it does in a long cut.
func (st *Store) room() room {
	const least, most = 1.0 / 16, 1.0 / 3
	disk, err := st.fs.GetDiskUsage(st.dir)
	if err != nil || disk.TotalBytes == 0 {
		return room{math.MaxInt64, most}
	}
	return room{int64(disk.AvailBytes), min(max(float64(disk.AvailBytes)/float64(disk.TotalBytes)*2*most, least), most)}
}

func (v *version) toleratedGarbage(r room) int64 {
	return int64(float64(v.live)*r.tolerance) + v.space.store.tuning.spareBytes
}

func (v *version) toleratedSegments() int { return spareSegments + int(v.live/v.smallSegmentBytes()) }

// smallSegmentBytes must be well under what a step writes, or a sweep would leave as many small segments as it took.
func (v *version) smallSegmentBytes() int64 { return int64(v.space.store.tuning.stepBytes/6 + 1) }

// need is one or more if the version has more garbage or more segments than are tolerated.
func (v *version) need(r room) float64 {
	return max(float64(v.size-v.live)/float64(v.toleratedGarbage(r)+1), float64(len(v.segments))/float64(v.toleratedSegments()))
}

// victims chooses the segments that give most for what must be copied out of them, until the rest would be well
// within what is tolerated. A sweep may rewrite the whole index, so it should not be small. But its victims may all
// last until its end, so it must fit on the disk beside them.
func (v *version) victims(r room) map[uint64]bool {
	gain := func(number uint64) float64 {
		s := v.segments[number]
		return float64(s.size-s.live+fileBytes) / float64(s.live)
	}
	numbers := slices.Sorted(maps.Keys(v.segments))
	slices.SortStableFunc(numbers, func(a, b uint64) int { return cmp.Compare(gain(b), gain(a)) })

	victims, garbage := map[uint64]bool{}, v.size-v.live
	budget := min(max(v.live/6, 2*segmentBytes), r.freeBytes/8)
	for _, number := range numbers {
		s := v.segments[number]
		wasteful := garbage > v.toleratedGarbage(r)/2 && float64(s.size-s.live) > float64(s.live)*r.tolerance/2
		crowded := len(numbers)-len(victims) > v.toleratedSegments()/2 && s.live < v.smallSegmentBytes()
		if (wasteful || crowded) && s.live <= budget {
			victims[number] = true
			garbage, budget = garbage-(s.size-s.live), budget-s.live
		}
	}
	return victims
}

// Stats implements engine.Engine. The debt begins at a quarter more garbage than is tolerated, and strains at twice as much.
func (st *Store) Stats() engine.Stats {
	stats, r := engine.Stats{WrittenBytes: st.written.Load()}, st.room()
	// A small store's garbage comes in lumps that are large beside it, and harms nobody.
	garbage, tolerated := int64(0), 16*st.tuning.spareBytes+1
	for _, s := range st.allSpaces() {
		v := s.current.Load()
		garbage, tolerated = garbage+v.size-v.live, tolerated+v.toleratedGarbage(r)
		stats.CompactionDue = stats.CompactionDue || v.need(r) >= 1 || s.lingering.Load()
	}
	stats.Debt = int(min(max(4*garbage-5*tolerated, 0)*engine.StrainedDebt/(3*tolerated), 2*engine.StrainedDebt))
	return stats
}
