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
	i := slices.IndexFunc(g.replicator.readBacks, func(r *readBack) bool { return r.first == lo })
	if i < 0 || g.replicator.readBacks[i].entries == nil {
		g.replicator.readBack(lo)
		return nil, raft.ErrCompacted // the one error that Raft survives
	}
	entries := g.replicator.readBacks[i].entries
	entries = entries[:min(uint64(len(entries)), hi-lo)]
	g.replicator.readBacks = slices.Delete(g.replicator.readBacks, i, i+1)
	g.replicator.readBack(lo + uint64(len(entries)))
	return slices.Clip(entries), nil
}

// readBack starts reading one append's worth of entries, unless that is under way or they are in memory.
func (rep *replicator) readBack(first uint64) {
	if first >= rep.log.firstRecent() || slices.ContainsFunc(rep.readBacks, func(r *readBack) bool { return r.first == first }) {
		return
	}
	var places []location
	for i, size := first, 0; i < rep.log.firstRecent(); i++ {
		at := rep.log.slot(i).at
		if size += int(at.size); size > appendBytes && i > first {
			break
		}
		places = append(places, at)
	}
	r, reader := &readBack{first: first}, rep.host.logs.reader()
	rep.readBacks = append(rep.readBacks[max(0, len(rep.readBacks)+1-mostReadBacks):], r)
	var entries []*raftpb.Entry
	rep.host.m.Compute(rep.host.whileOpen(func() { entries = reader.readAll(places) }), func() {
		i := slices.Index(rep.readBacks, r)
		switch {
		case i < 0 || rep.host.closed:
		case len(entries) > 0:
			r.entries = entries
			if rep.lead != nil {
				rep.node.Tick()
				rep.pipeline.touch()
			}
		default:
			rep.readBacks = slices.Delete(rep.readBacks, i, i+1)
			if first > rep.log.head.BaseIndex { // or else its segment was given up meanwhile
				rep.log.unreadable = max(rep.log.unreadable, first)
				rep.wake()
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
