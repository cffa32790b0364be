package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A follower that is behind needs entries that its leader has only on the disk. Raft asks for them on the loop, and
// cannot wait. So it is told that there are none, a worker reads them, and a heartbeat then makes Raft ask again.

// readBack is a run of applied entries that is being read, or has been. Applied entries never change.
type readBack struct {
	first   uint64
	entries []*raftpb.Entry // nil until they are read
}

// mostReadBacks is enough for each follower of a group that is being moved.
const mostReadBacks = 3

// Entries implements raft.Storage.
func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	g := s.group
	if lo >= g.log.firstRecent() || lo <= g.log.head.BaseIndex {
		return g.log.Entries(lo, hi, maxSize)
	}
	i := slices.IndexFunc(g.readBacks, func(r *readBack) bool { return r.first == lo })
	if i < 0 || g.readBacks[i].entries == nil {
		g.readBack(lo)
		return nil, raft.ErrCompacted // the one error that Raft survives
	}
	entries := g.readBacks[i].entries
	entries = entries[:min(uint64(len(entries)), hi-lo)]
	g.readBacks = slices.Delete(g.readBacks, i, i+1)
	g.readBack(lo + uint64(len(entries)))
	return slices.Clip(entries), nil
}

// readBack starts reading one append's worth of entries, unless that is under way or they are in memory.
func (g *Group) readBack(first uint64) {
	if first >= g.log.firstRecent() || slices.ContainsFunc(g.readBacks, func(r *readBack) bool { return r.first == first }) {
		return
	}
	var places []location
	for i, size := first, 0; i < g.log.firstRecent(); i++ {
		at := g.log.slot(i).at
		if size += int(at.size); size > appendBytes && i > first {
			break
		}
		places = append(places, at)
	}
	r, reader := &readBack{first: first}, g.host.logs.reader()
	g.readBacks = append(g.readBacks[max(0, len(g.readBacks)+1-mostReadBacks):], r)
	var entries []*raftpb.Entry
	g.host.m.Compute(g.host.whileOpen(func() { entries = reader.readAll(places) }), func() {
		i := slices.Index(g.readBacks, r)
		switch {
		case i < 0 || g.host.closed:
		case len(entries) > 0:
			r.entries = entries
			if g.lead != nil {
				g.node.Tick()
				g.touch()
			}
		default:
			g.readBacks = slices.Delete(g.readBacks, i, i+1)
			if first > g.log.head.BaseIndex { // or else its segment was given up meanwhile
				g.log.unreadable = max(g.log.unreadable, first)
				g.wake()
			}
		}
	})
}

// reader returns a log store for a worker to read. It opens files of its own, since a sync may close the others.
func (s *logStore) reader() *logStore {
	r := &logStore{fs: s.fs, dir: s.dir, secret: s.secret}
	for _, seg := range s.segments {
		r.segments = append(r.segments, &segment{number: seg.number, salt: seg.salt})
	}
	return r
}

// readAll returns the entries as far as they can be read, and closes the reader.
func (s *logStore) readAll(places []location) (entries []*raftpb.Entry) {
	defer func() { _ = s.close() }()
	for _, at := range places {
		e := s.openAndRead(at)
		if e == nil {
			return entries
		}
		entries = append(entries, e)
	}
	return entries
}

// openAndRead returns nil if the entry cannot be read.
func (s *logStore) openAndRead(at location) *raftpb.Entry {
	if at.segment < s.segments[0].number { // it has been retired
		return nil
	}
	if seg := s.segments[at.segment-s.segments[0].number]; seg.file == nil {
		file, err := s.fs.Open(s.path(at.segment))
		if err != nil {
			return nil
		}
		seg.file = file
	}
	return s.readEntry(at)
}
