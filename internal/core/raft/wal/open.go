package wal

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"syscall"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/vfs"
)

// Findings is what the opening of a log found out about it as a whole.
type Findings struct {
	End     Location // where the log ended
	LastGap uint32   // the last segment that has a gap, or zero
	Tears   []tear   // where the gaps begin that are only torn writes (torn.go)
	Damaged bool     // some other gap was found
	// Unread is what the disk refused to read. All the records of a group that was not seen may lie there.
	Unread []*replicapb.Kept
}

// Group is what the opening of a log found of one group.
type Group struct {
	ID    GroupID
	Head  *replicapb.Head
	State *replicapb.Applied // from the last head that had it
	// Slots has one for each entry after the base. If the log has a gap, all entries are in Fragments instead.
	Slots     []Slot
	Fragments []*Fragment
	// Scraps are damaged records, which may have been this group's.
	Scraps []Scrap
	// ToKeep are stretches that may hold its writes outside its log. The owner is to list them in its next head.
	ToKeep []*replicapb.Kept
}

// Open reads every record that is intact. Bad bytes with nothing intact after them are the torn end of
// a write that nobody was told of, or else make this an old disk, which the other voters make up for. Any others
// are a gap (replica/gap.go).
func Open(
	fs vfs.FS, dir string, segmentBytes uint32, random func() uint64, logger *slog.Logger,
) (*Log, []Group, error) {
	s := &Log{
		Files:        Files{fs: fs, dir: dir, secret: random()},
		SegmentBytes: segmentBytes,
		logger:       logger,
		kept:         map[GroupID][]*replicapb.Kept{},
	}
	r := &replay{
		store: s, logger: logger, groups: map[GroupID]*replayed{}, firstScrap: map[GroupID]int{},
		cutOff: map[GroupID][]*replicapb.Kept{}, unreadable: map[GroupID][]*replicapb.Kept{},
	}
	spare, found := s.readSecret()
	if found {
		s.secret = spare
	}
	if err := r.readSegments(); err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	if !found || spare != s.secret {
		if err := s.writeSecret(); err != nil {
			logger.Warn("the log's secret has no spare copy until the next start", "error", err)
		}
	}
	// A segment with no record was most likely begun just before a crash. It is not deleted, since its records may yet
	// be read.
	last, number := &segment{}, uint32(1)
	for _, seg := range s.segments {
		number = seg.number + 1
		if seg.size > 0 {
			last = seg
		}
	}
	s.AtOpen.End = Location{Segment: last.number, Offset: last.size}
	s.written = Location{Segment: s.startSegment(number, last).number}

	for _, u := range r.unread {
		s.AtOpen.Unread = WithUnreadable(s.AtOpen.Unread, u.at, nil)
	}
	var groups []Group
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		s.kept[id] = r.groups[id].head.Kept
		groups = append(groups, r.group(id))
	}
	return s, groups, nil
}

func (r *replay) group(id GroupID) Group {
	p, found := r.groups[id], &r.store.AtOpen
	g := Group{ID: id, Head: p.head, State: p.state, Scraps: r.scraps[r.firstScrap[id]:]}
	g.ToKeep = slices.Concat(r.cutOff[id], r.unreadable[id], r.unreadOf(id))
	if found.LastGap != 0 {
		g.Head.Commit = max(g.Head.BaseIndex, p.commit)
		g.Head.CaughtUp = p.caughtUp && !found.Damaged
		g.Fragments = slices.DeleteFunc(p.fragments, func(f *Fragment) bool { return len(f.Slots) == 0 })
	} else if len(p.fragments) > 0 && p.fragments[0].First == g.Head.BaseIndex+1 {
		g.Slots = p.fragments[0].Slots
	}
	return g
}

// diskFault reports whether an error comes of damage to a file. Any other says nothing of what the file
// holds, and would hit every segment alike.
func diskFault(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// refused tells the operator what to do about an error that stops the start.
func refused(err error) error {
	if vfs.NoRoom(err) {
		return err // the caller has better advice
	}
	return fmt.Errorf("the log cannot be used; delete nothing, but check the files' owner and permissions, the limit on open files and "+
		"the file system, and start the node again (see docs/runbooks/damaged-data.md): %w", err)
}
