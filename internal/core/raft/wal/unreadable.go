package wal

import "tidewell.dev/homeport/internal/core/raft/replica/replicapb"

// noteUnreadable keeps some bytes that a start could not read as records, for each group that has a proposal among
// them. They begin where the replay of their segment has come to.
func (r *replay) noteUnreadable(seg *segment, data []byte) {
	for offset, p := range searchProposals(data, seg.salt) {
		var lineage []uint64
		if g := r.groups[p.group]; g != nil {
			lineage = LineageOf(g.head, g.state)
		}
		r.unreadable[p.group] = WithUnreadable(r.unreadable[p.group],
			Location{seg.number, seg.size + uint32(offset), uint32(len(p.record))}, lineage)
	}
}

// unread is a gap in a segment of which the disk has refused some sectors, with each group's lineage at that point of
// the log.
//
// Nothing says whose entries lie there, and the disk may yet return them. So it is kept for every group. If the group
// turns out to have lost entries, the rescue reads the place until the disk has returned all of it.
type unread struct {
	at       Location
	lineages map[GroupID][]uint64
}

// noteUnread is given the size of a gap that begins where the replay has come to, and whether the disk returned the
// whole segment.
func (r *replay) noteUnread(seg *segment, size int, whole bool) {
	if whole || size == 0 {
		return
	}
	u := unread{Location{seg.number, seg.size, uint32(size)}, map[GroupID][]uint64{}}
	for id, g := range r.groups {
		u.lineages[id] = g.state.GetLineage()
	}
	r.unread = append(r.unread, u)
}

func (r *replay) unreadOf(id GroupID) (stretches []*replicapb.Kept) {
	for _, u := range r.unread {
		stretches = WithUnreadable(stretches, u.at, u.lineages[id])
	}
	return stretches
}
