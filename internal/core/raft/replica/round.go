package replica

import (
	"time"

	"tidewell.dev/homeport/internal/knob"
	"tidewell.dev/homeport/internal/machine"
)

// A sync and a packet cost a small machine far more than the writes in them do. So a busy node
// submits the proposals of all the groups that it leads together, in rounds. A round is one sync here,
// and one packet to a follower, one sync there and one packet back (standby.go). An idle node starts one at once.
//
// The wait for a round is kept in proportion to the time that one takes to commit. That is long where packets and
// syncs are dear, or where the nodes are short of time, and there the node has fewer. It is never all of that time, so
// a caller that waits for each answer never waits for a round. And with cores to spare it is shorter still, by machine.Gap.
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
	if knob.On('r') {
		return time.Duration(knob.Get('r')) * time.Microsecond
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
	h.rounds.Gap = h.roundTime()
	h.rounds.Kick()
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
	if s := &h.syncer; knob.On('g') && s.busySince != 0 && h.m.Now().Sub(s.began) < 2*h.commitTime {
		if !h.roundAwaitsSync {
			h.roundAwaitsSync = true
		}
		h.rounds.Kick()
		return
	}
	h.roundAwaitsSync = false
	h.cadence.noteRound(h.m.Now())
	for _, g := range h.proposing {
		g.pipeline.inRound = false
		if !h.closed && g.lead != nil {
			g.pipeline.submitProposals()
		}
	}
	h.proposing = h.proposing[:0]
	h.turn() // at once, or callers' events would come between
}
