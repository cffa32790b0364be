package replica

import (
	"math"
	"slices"
	"tidewell.dev/homeport/internal/lab"
	"time"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/machine"
)

// A commit needs the leader and one follower. So while the leader is busy the other follower, the standby, gets its
// entries in lumps (lumps.go): one packet, one sync and one step of Raft for each group, in place of one a round.
//
// Raft knows nothing of this. To it the standby is a follower on a slow network, so no answer depends on this file.
//
// A commit can then no longer take the quicker two of three disks. So the leader hedges: once an entry is late, the
// standby gets all that it lacks. Of a group's two followers, the standby is the one that was last to blame for that.
// A follower that is slow or dead therefore delays one round, and then stands by. But if one of the two is clearly the
// slower on average (ack_timer.go), that one stands by. Otherwise each hiccup of the other would put it in charge, and it
// would soon not count as late, since the usual time for a commit would become its own.

const (
	// An entry is late after lateFactor times the usual time for a commit, and no sooner than leastLateAfter.
	lateFactor     = 2
	leastLateAfter = time.Millisecond
	// If the leader's own disk has delayed a commit, both followers get entries at once for a time. That begins short,
	// since every disk has a slow sync now and then, and grows for as long as the next commit after it is late too.
	shortestRelief = time.Millisecond
	longestRelief  = 10 * lumpTime
	reliefGrowth   = 4
)

func (h *Host) lateAfter() time.Duration { return max(leastLateAfter, lateFactor*h.commitTime) }

// standby is a link's part in that.
type standby struct {
	// withheld has the appends that the peer has not been sent, from the oldest that may be uncommitted.
	withheld deque.Deque[withheldAppend]
	acks     ackTimer
	// lateAt is when the peer last delayed a commit, or started.
	lateAt machine.Instant
	// promptUntil is how long it gets no lumps, and hurriedAt is when this node last asked the same of it.
	promptUntil, hurriedAt machine.Instant
	// relief is how long it last got none for the sake of the leader's disk, and relievedUntil when that ended.
	relief        time.Duration
	relievedUntil machine.Instant
}

type withheldAppend struct {
	group *Group
	lead  *leadership
	last  uint64 // index
	other *peer  // the follower that has been sent it
	at    machine.Instant
}

// pairFollowers runs at each tick at which a leader is tended.
func (rep *replicator) pairFollowers(others []string) {
	l := rep.lead
	l.pair = [2]*peer{}
	lags := func(node string) bool { return !rep.caughtUp(node) }
	if rep.id != DirectoryGroup && len(others) == 2 && len(rep.membership().GetVoters()) == 3 && !slices.ContainsFunc(others, lags) {
		l.pair = [2]*peer{rep.host.peers[raftID(others[0])], rep.host.peers[raftID(others[1])]}
	}
}

// partnerOf returns the other of the pair, or nil.
func (l *leadership) partnerOf(p *peer) *peer {
	if i := slices.Index(l.pair[:], p); i >= 0 {
		return l.pair[1-i]
	}
	return nil
}

// canSpare reports whether a message is an append of proposals to the group's standby.
func (rep *replicator) canSpare(to *peer, m *raftpb.Message) bool {
	if lab.On("nostandby") || m.GetType() != raftpb.MsgApp || rep.lead == nil || rep.lead.successor != nil {
		return false
	}
	other := rep.lead.partnerOf(to)
	now := rep.host.m.Now()
	if other == nil || !to.standsByFor(other, now) {
		return false
	}
	isNew := len(m.Entries) == 1 && m.GetIndex() >= m.GetCommit()
	return isNew && wal.HoldsProposals(m.Entries[0].GetData()) && to.Heard() && other.Up() && to.takesLumps(now)
}

// standsByFor reports which of two followers is the standby. Neither is while one that is clearly the quicker is late.
func (p *peer) standsByFor(other *peer, now machine.Instant) bool {
	switch {
	case p.acks.slowerThan(&other.acks):
		return other.acks.waiting(now) < p.host.lateAfter()
	case other.acks.slowerThan(&p.acks):
		return false
	default:
		return p.lateAt > other.lateAt || p.lateAt == other.lateAt && p.id > other.id
	}
}

// withhold keeps an append for the standby's next lump.
func (p *peer) withhold(g *Group, e envelope) {
	m := e.message
	m.Entries = slices.Clip(m.Entries) // The array is Raft's, and a later append may be joined to this one.
	p.withheld.PushBack(withheldAppend{g, g.lead, m.GetIndex() + uint64(len(m.Entries)), g.lead.partnerOf(p), p.host.m.Now()})
	p.heldBytes += dataBytes(m.Entries)
	p.sendLater(e)
}

// hedge ends the peer's lumps for a while if an entry that it lacks is late. It returns when the next one would be.
func (p *peer) hedge(now machine.Instant) (next machine.Instant) {
	for p.withheld.Len() > 0 {
		w := p.withheld.Front()
		if w.group.lead != w.lead || w.group.log.head.Commit >= w.last {
			p.withheld.PopFront()
			continue
		}
		next = w.at.Add(p.host.lateAfter())
		switch {
		case now < next:
		case w.group.replicator.progress(w.other.Name).Match < w.last:
			w.other.lateAt = now
		default:
			p.relieve(now, w.at.Sub(p.relievedUntil) < next.Sub(w.at))
		}
		return next
	}
	return math.MaxInt64
}

func (p *peer) relieve(now machine.Instant, stillLate bool) {
	p.relief = min(reliefGrowth*p.relief, longestRelief)
	if !stillLate || p.relief == 0 {
		p.relief = shortestRelief
	}
	p.relievedUntil = now.Add(p.relief)
	p.promptUntil = max(p.promptUntil, p.relievedUntil)
}
