package replica

import (
	"tidewell.dev/homeport/internal/lab"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A sync and a packet cost a small machine far more than the writes in them do. So a busy node
// submits the proposals of all the groups that it leads together, in rounds. A round is one sync here,
// and one packet to a follower, one sync there and one packet back (standby.go). An idle node starts one at once.
//
// The wait for a round is kept in proportion to the time that one takes to commit. That is long where packets and
// syncs are dear, or where the nodes are short of time, and there the node has fewer. It is never all of that time, so
// a caller that waits for each answer never waits for a round. And with cores to spare it is shorter still, by machine.Gap.
//
// A round also waits for the sync of the last, unless that is late. It could not be synced any sooner, here or most
// likely at the follower, and the writes that came meanwhile would have to wait for one sync more.
const (
	shortestRound = 500 * time.Microsecond
	unitRound     = 5 * time.Millisecond
	longestCommit = 10 * time.Millisecond
)

// An entry of the log costs each replica more than a small proposal in it does. So a proposal that nobody here
// waits for may linger, to share the entry of one that somebody does. It lingers only if that is likely.
const (
	lingerTime         = 5 * time.Millisecond
	mostLingeringBytes = 8 << 10
)

func (h *Host) roundTime() time.Duration {
	if us := lab.Get("round"); us > 0 {
		return time.Duration(us) * time.Microsecond
	}
	return max(shortestRound, min(h.commitTime*3/4, machine.Gap(unitRound, 1, h.m.Spare())))
}

// noteCommitTime keeps a moving average, which a stall does not throw far off.
func (h *Host) noteCommitTime(took time.Duration) {
	h.commitTime += (min(took, longestCommit) - h.commitTime) / 64
}

// joinRound sees that the group's proposals are submitted in the next round.
func (pl *pipeline) joinRound() {
	if pl.inRound {
		return
	}
	h := pl.host
	pl.inRound = true
	h.proposing = append(h.proposing, pl.Group)
	if len(h.proposing) == 1 {
		h.roundWhenDue()
	}
}

// roundTimer says when the last round began, and for when the next is set. That is zero if it is not.
type roundTimer struct{ last, next machine.Instant }

// roundWhenDue sees that the proposals which wait are submitted, as soon as they may be.
func (h *Host) roundWhenDue() {
	if len(h.proposing) == 0 {
		return
	}
	now := h.m.Now()
	due := max(now, h.roundDue(now))
	if h.rounds.next != 0 && h.rounds.next <= due {
		return
	}
	h.rounds.next = due
	ring := func() {
		if h.rounds.next != due {
			return
		}
		h.rounds.next = 0
		if now := h.m.Now(); h.roundDue(now) <= now {
			h.round()
		} else {
			h.roundWhenDue()
		}
	}
	if due > now {
		h.m.After(due.Sub(now), ring)
	} else {
		h.m.Soon(ring)
	}
}

// roundDue returns when to look again, if the next round may not begin now.
func (h *Host) roundDue(now machine.Instant) machine.Instant {
	due := h.rounds.last.Add(h.roundTime())
	if due <= now && !lab.On("nowait") && h.syncer.busySince != 0 {
		return h.syncer.began.Add(h.lateAfter())
	}
	return due
}

// linger sees that the group's proposals are submitted within lingerTime and a round.
func (pl *pipeline) linger() {
	h, l := pl.host, pl.lead
	switch {
	case h.m.Now().Sub(l.hurriedAt) > 2*lingerTime || len(l.proposals) > mostLingeringBytes:
		pl.joinRound()
	case !pl.inRound:
		if len(h.lingering) == 0 {
			h.m.After(lingerTime, h.endLingering)
		}
		h.lingering = append(h.lingering, pl.Group)
	}
}

func (h *Host) endLingering() {
	for _, g := range h.lingering {
		if g.lead != nil && len(g.lead.proposals) > 0 {
			g.pipeline.joinRound()
		}
	}
	h.lingering = h.lingering[:0]
}

func (h *Host) round() {
	h.rounds.last = h.m.Now()
	h.cadence.noteRound(h.rounds.last)
	for _, g := range h.proposing {
		g.pipeline.inRound = false
		if !h.closed && g.lead != nil {
			g.pipeline.submitProposals()
		}
	}
	h.proposing = h.proposing[:0]
	h.turn() // at once, or callers' events would come between
	h.prefetchProposed()
}
