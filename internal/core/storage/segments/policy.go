package segments

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// When to compact, and what. The more garbage is tolerated, the emptier the victims are and the less is copied.

const (
	// spareSegments is how many a space may have however little is live. Each is an open file.
	spareSegments = 16
	// Tolerances: on a full disk, on one of unknown size, and on an empty one.
	leastTolerance, usualTolerance, mostTolerance = 1.0 / 128, 1.0 / 3, 2.0 / 3
	// fileBytes is how much garbage it is worth to be rid of a file, in choosing victims.
	fileBytes = 64 << 10
	// oldestSeconds is the age at which a segment is emptied however full it is. Dead bytes are never copied, so
	// that bounds how long what was deleted stays on the disk. It also finds damage to what nobody reads, while the
	// other replicas are still sound. Each sweep takes the segments of a few hours, so that sweeps are few.
	oldestSeconds = 24 * 60 * 60
	oldSeconds    = oldestSeconds * 3 / 4
)

// conditions are what the disk has to spare, and the time.
type conditions struct {
	now       int64 // in seconds since 1970
	freeBytes int64
	// tolerance is how many dead bytes are tolerated for each live one.
	tolerance float64
}

// conditions tolerate a third when half the disk is free, and less as it fills, as it does in a long cut. So
// garbage stays below what is free, and most of what is deleted from a full disk comes back. What other
// programs keep on the disk does not count while the store could grow many times over.
func (st *Store) conditions() conditions {
	disk, err := st.fs.GetDiskUsage(st.dir)
	if err != nil || disk.TotalBytes == 0 {
		return conditions{st.wall().Unix(), math.MaxInt64, usualTolerance}
	}
	free, total := float64(disk.AvailBytes), float64(disk.TotalBytes)
	ample := max(0, free-total/8)
	freeShare := max(free/total, ample/(ample+float64(st.size())+1))
	return conditions{st.wall().Unix(), int64(disk.AvailBytes), max(freeShare*mostTolerance, leastTolerance)}
}

func (st *Store) size() (bytes int64) {
	for _, s := range st.allSpaces() {
		bytes += s.current.Load().size
	}
	return bytes
}

// age counts a segment from the future as old too, or one that a wrong calendar had dated would never be.
func (c conditions) age(s segment) int64 { return max(c.now-s.made, s.made-c.now) }

func (v *version) toleratedGarbage(c conditions) int64 {
	return int64(c.tolerance * (float64(v.live) + float64(v.space.store.tuning.spareBytes)/usualTolerance))
}

func (v *version) toleratedSegments() int { return spareSegments + int(v.live/v.smallSegmentBytes()) }

// smallSegmentBytes must be well under what a step writes, or a sweep would leave as many small segments as it took.
func (v *version) smallSegmentBytes() int64 { return int64(v.space.store.tuning.stepBytes/6 + 1) }

// need is one or more if the version has more garbage, more segments or older ones than are tolerated.
func (v *version) need(c conditions) float64 {
	need := max(float64(v.size-v.live)/float64(v.toleratedGarbage(c)+1),
		float64(len(v.segments))/float64(v.toleratedSegments()))
	for number, s := range v.segments {
		if c.age(s) >= oldestSeconds || v.space.purges(number) {
			return max(need, 1)
		}
	}
	return need
}

// overdue returns the segments that damage has kept alive, and whose dead bytes may stay no longer. A sweep takes their
// lost values along as they are. That gives up on reading those from the old place, so it waits until they have been
// sought elsewhere.
func (v *version) overdue(c conditions) map[uint64]bool {
	s := v.space
	if s.awaitingRepair() > 0 {
		return nil
	}
	found := s.damage.suspects(v, true)
	maps.DeleteFunc(found, func(number uint64, _ bool) bool {
		due := c.age(v.segments[number]) >= oldSeconds || s.purges(number)
		return !due || s.damage.isImmovable(number)
	})
	return found
}

// victims chooses the segments that give most for what must be copied out of them, until the rest would be well
// within what is tolerated. A sweep may rewrite the whole index, so it should not be small. But its victims may all
// last until its end, so it must fit on the disk beside them.
func (v *version) victims(c conditions) map[uint64]bool {
	gain := func(number uint64) float64 {
		s := v.segments[number]
		return float64(s.size-s.live+fileBytes) / float64(s.live)
	}
	stuck := v.space.damage.suspects(v, true)
	for number := range v.overdue(c) {
		delete(stuck, number)
	}
	numbers := slices.DeleteFunc(slices.Sorted(maps.Keys(v.segments)), func(number uint64) bool { return stuck[number] })
	slices.SortStableFunc(numbers, func(a, b uint64) int { return cmp.Compare(gain(b), gain(a)) })

	victims, garbage := map[uint64]bool{}, v.size-v.live
	// However full the disk is, a sweep that has room for one segment takes it, or nothing could free the disk.
	budget := min(max(v.live/4, 2*segmentBytes), max(c.freeBytes/8, min(c.freeBytes/2, segmentBytes)))
	for _, number := range numbers {
		s := v.segments[number]
		wasteful := garbage > v.toleratedGarbage(c)/2 && float64(s.size-s.live) > float64(s.live)*c.tolerance/2
		// To sweep one that has only the root would just make another.
		crowded := len(numbers)-len(victims) > v.toleratedSegments()/2 && s.live < v.smallSegmentBytes() && s.live > 0
		if (wasteful || crowded || c.age(s) >= oldSeconds || v.space.purges(number)) && s.live <= budget {
			victims[number] = true
			garbage, budget = garbage-(s.size-s.live), budget-s.live
		}
	}
	return victims
}

// Stats says how the store is coping. The debt begins at a quarter more garbage than is tolerated, and strains at twice
// as much.
func (st *Store) Stats() engine.Stats {
	stats, c := engine.Stats{WrittenBytes: st.written.Load(), LiveBytes: map[engine.SpaceID]uint64{}}, st.conditions()
	// A small store's garbage comes in lumps that are large beside it, and harms nobody.
	garbage, tolerated := int64(0), 16*st.tuning.spareBytes+1
	for _, s := range st.allSpaces() {
		v := s.current.Load()
		stats.LiveBytes[s.id] = uint64(v.live + v.mirroredLive)
		garbage, tolerated = garbage+v.size-v.live, tolerated+v.toleratedGarbage(c)
		stats.CompactionDue = stats.CompactionDue || v.need(c) >= 1 || s.LingeringBytes() > 0 || s.Unchecked()
	}
	stats.Debt = int(min(max(4*garbage-5*tolerated, 0)*engine.StrainedDebt/(3*tolerated), 2*engine.StrainedDebt))
	return stats
}
