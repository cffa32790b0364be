package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/machine"
)

// A follower that is behind needs entries that its leader has only on the disk. Raft asks for them on the loop, and
// cannot wait. So it is told that there are none, a worker reads them, and a heartbeat then makes Raft ask again.

// readBack is a run of applied entries that is being read, or has been. Applied entries never change.
type readBack struct {
	replicator *replicator
	first      uint64
	entries    []*raftpb.Entry // nil until they are read
}

const (
	// mostReadBacks is enough for each follower of a group that is being moved.
	mostReadBacks = 3
	// A read-back has one entry or up to readBackBytes, which a small machine sends in about a millisecond.
	readBackBytes = 256 << 10
	// A leader reads back catchUpBytesPerSecond, which is about what one core applies. So that a follower catches up
	// under any load, it also reads back at least catchUpFactor bytes for each that its log grows by.
	catchUpBytesPerSecond = 24 << 20
	catchUpFactor         = 3
	keepRecentFor         = second / 4
)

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

// readBack sees that some entries are read, unless that is under way or they are in memory.
func (rep *replicator) readBack(first uint64) {
	if first >= rep.log.firstRecent() ||
		slices.ContainsFunc(rep.readBacks, func(r *readBack) bool { return r.first == first }) {
		return
	}
	r := &readBack{replicator: rep, first: first}
	rep.readBacks = append(rep.readBacks[max(0, len(rep.readBacks)+1-mostReadBacks):], r)
	rep.host.readBacks.waiting = append(rep.host.readBacks.waiting, r)
	rep.host.turnSoon()
}

// readBackQueue spreads out the read-backs of all a node's groups.
//
// A node that returns is behind in all of them. If each filled Raft's window at once, then their leader would read,
// copy and encrypt 50 MB before it looked at another write. Nor would the follower gain by it, since it applies entries
// more slowly still.
type readBackQueue struct {
	waiting []*readBack
	// The rest after a read-back ends at an instant, or once so many bytes have been given to the host's log.
	restUntil    machine.Instant
	restUntilLog int64
}

// startReadBacks runs once a turn.
func (h *Host) startReadBacks() {
	q := &h.readBacks
	q.waiting = slices.DeleteFunc(q.waiting, func(r *readBack) bool {
		rep := r.replicator
		switch {
		case !slices.Contains(rep.readBacks, r):
		case !rep.elector.replaceable():
			r.start() // No follower is caught up, so the group's writes wait for this one.
		case h.m.Now() >= q.restUntil || h.logs.AppendedBytes() >= q.restUntilLog:
			bytes := r.start()
			rest := time.Duration(bytes) * time.Second / catchUpBytesPerSecond
			q.restUntil, q.restUntilLog = h.m.Now().Add(rest), h.logs.AppendedBytes()+int64(bytes/catchUpFactor)
			h.m.After(rest, h.turnSoon)
		default:
			return false
		}
		return true
	})
}

// start has a worker read the entries, and returns their size.
func (r *readBack) start() (bytes int) {
	rep := r.replicator
	var places []wal.Location
	for i := r.first; i > rep.log.head.BaseIndex && i < rep.log.firstRecent(); i++ {
		at := rep.log.slot(i).At
		if bytes+int(at.Size) > readBackBytes && i > r.first {
			break
		}
		places, bytes = append(places, at), bytes+int(at.Size)
	}
	if r.first+uint64(len(places)) == rep.log.firstRecent() && rep.keepRecentUntil == 0 {
		rep.keepRecentUntil = rep.host.now + keepRecentFor
	}
	reader := rep.host.logs.Reader()
	var entries []*raftpb.Entry
	rep.host.m.Compute(rep.host.whileOpen(func() { entries = reader.ReadAll(places) }), func() {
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
			if len(places) > 0 && r.first > rep.log.head.BaseIndex { // or else its segment was given up meanwhile
				rep.log.unreadable = max(rep.log.unreadable, r.first)
				rep.wake()
			}
		}
	})
	return bytes
}

// keepsRecent reports whether applied entries should stay in memory, since a follower is about to reach them. Under a
// steady load it would otherwise find, after each read-back, that the next few entries had just left memory too.
func (rep *replicator) keepsRecent() bool {
	if rep.host.now >= rep.keepRecentUntil {
		rep.keepRecentUntil = 0
	}
	return rep.keepRecentUntil != 0
}
