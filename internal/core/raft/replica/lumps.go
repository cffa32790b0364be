package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// No write waits for a follower to learn of its commit, or to apply it. Both cost least in bulk, when the code and the
// tables that they need are in the processor's caches. So while it is busy, a leader tells of all its
// groups' commits once a lumpTime (link.go), and a follower then applies all its groups' entries together. An idle
// leader tells of each commit at once.
//
// The only one who would notice is a reader with the token of a write that has just been made. Its follower then
// hurries: it applies what it has, and asks the leader for the rest with an empty batch.

const (
	lumpTime = limits.Lump
	// A follower that is told of commits only by the entries that follow them waits so long.
	longestLump = lumpTime + lumpTime/4
	// mostLumpBytes bounds what a group leaves unapplied for the sake of a lump.
	mostLumpBytes = applyBytes / 2
	// hurryLasts is how long a follower does without lumps for one reader. It asks again after most of that.
	hurryLasts = lumpTime / 4
	hurryEvery = hurryLasts * 3 / 4
)

// cadence is how often a leader has a round that several proposals share. A lone caller never makes one: it gains
// more from the quicker of two followers than it would save them.
type cadence struct {
	proposals int // since the last round
	last      machine.Instant
	gap       time.Duration // a moving average, which a pause resets
}

func (c *cadence) noteRound(now machine.Instant) {
	shared := c.proposals > 1
	c.proposals = 0
	if !shared {
		return
	}
	if gap := now.Sub(c.last); c.last == 0 || gap > 2*lumpTime {
		c.gap = 2 * lumpTime
	} else {
		c.gap += (gap - c.gap) / 8
	}
	c.last = now
}

func (h *Host) isBusy(c cadence, now machine.Instant) bool {
	return c.last != 0 && c.gap < lumpTime/2 && now.Sub(c.last) <= 2*lumpTime || h.config.ActsLarge
}

// takesLumps reports whether a lump would save the peer some packets, and it has not been found to need them sooner.
func (p *peer) takesLumps(now machine.Instant) bool {
	return p.host.isBusy(p.host.cadence, now) && now >= p.promptUntil
}

// lumps is what a follower has put off applying.
type lumps struct {
	host    *Host
	waiting []*Group
	// cadence is that of the batches which its leaders send.
	cadence cadence
	// due says that they are applied in this turn, and by is the latest that they will be.
	due          bool
	by           machine.Instant
	timerSet     bool
	hurriedUntil machine.Instant
}

// applyInTime sees that a group's committed entries are applied: now if anybody waits for them, or else in a lump.
func (ap *applier) applyInTime() {
	l := &ap.host.lumps
	switch {
	case ap.leader == nil || !ap.status.Ready || ap.id == DirectoryGroup || ap.log.backlogOver(ap.applied.Index, mostLumpBytes):
		ap.applySoon()
	case !ap.inLump:
		ap.inLump = true
		if len(l.waiting) == 0 {
			l.by = ap.host.m.Now().Add(longestLump)
		}
		l.waiting = append(l.waiting, ap.Group)
	}
}

// lacksRoomForLumps reports whether memory or the disk is short. Both are judged by what has been applied, and only
// between jobs, so those must then be prompt and small.
func (h *Host) lacksRoomForLumps() bool {
	return h.store.Unsaved() > mostUnsavedShares/2*h.config.unsavedShare() || h.shortOfRoom()
}

// notice ends the lump on any message from a leader but an append of new entries, which is all that it sends meanwhile.
func (l *lumps) notice(e envelope) {
	m := e.message
	tellsOfCommit := m.GetType() == raftpb.MsgHeartbeat ||
		m.GetType() == raftpb.MsgApp && (len(m.Entries) == 0 || m.GetCommit() > m.GetIndex())
	l.due = l.due || tellsOfCommit && e.group != DirectoryGroup
	for _, entry := range m.Entries {
		wal.YieldProposals(entry, func([]byte) bool {
			l.cadence.proposals++
			return l.cadence.proposals < 2
		})
	}
}

// releaseIfDue runs in each turn, before jobs are started.
func (l *lumps) releaseIfDue() {
	h, due := l.host, l.due
	l.due = false
	if len(l.waiting) == 0 {
		return
	}
	now := h.m.Now()
	if due || now >= l.by || !h.isBusy(l.cadence, now) || now < l.hurriedUntil || h.lacksRoomForLumps() {
		for _, g := range l.waiting {
			g.applier.inLump = false
			g.applier.applySoon()
		}
		clear(l.waiting)
		l.waiting = l.waiting[:0]
	} else if !l.timerSet {
		l.timerSet = true
		h.m.After(l.by.Sub(now), func() {
			l.timerSet = false
			h.turn()
		})
	}
}

// Hurry tells a replica that a reader waits for an entry which its group may have committed.
func (g *Group) Hurry() {
	h, leader := g.host, g.leader
	if leader == nil {
		return
	}
	now := h.m.Now()
	h.lumps.hurriedUntil = now.Add(hurryLasts)
	if len(h.lumps.waiting) > 0 {
		h.turnSoon()
	}
	if leader.Heard() && (leader.hurriedAt == 0 || now.Sub(leader.hurriedAt) >= hurryEvery) {
		leader.hurriedAt = now
		h.m.Send(leader.Address(), machine.TopicRaft, binary.BigEndian.AppendUint64(nil, leader.BootID()))
	}
}

func (p *peer) hearHurry() {
	p.promptUntil = max(p.promptUntil, p.host.m.Now().Add(hurryLasts))
	p.flush()
}
