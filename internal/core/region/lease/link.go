package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// partners is how many remote nodes a node tries at once when its partner is overdue.
const partners = 3

// link is a node's own view of the link. Each node probes one remote node, so the view depends on no
// leader, and its cost does not grow with the regions.
type link struct {
	partner machine.Peer
	// probed is when the latest probe that got an answer was sent.
	probed machine.Instant
	// tried counts the nodes tried since, so that each round tries others. The first few may be the very ones that have stalled.
	tried int
	// leased is when the latest probe was sent whose answerer held a lease, and leasedElsewhere is when a neighbour last told of one.
	leased, leasedElsewhere machine.Instant
	// witnessPinged is when the latest ping that the witness answered was sent.
	witnessPinged machine.Instant
	// couldWaitOut is when the latest probe was sent whose answerer's region could have waited this one's directory out.
	couldWaitOut machine.Instant
	// remoteUpAt is when the latest bulletin was asked for in which the other region's directory was up.
	remoteUpAt machine.Instant
	// startedInTime says that this process started too soon for a hidden successor. See brief_restart.go.
	startedInTime bool
	// lastLed is then no later than the other region last heard this one's directory.
	lastLed machine.Instant
}

func (l *link) witnessAnswers(now machine.Instant) bool {
	return l.witnessPinged != 0 && now.Sub(l.witnessPinged) < contactTimeout
}

func (l *link) up(now machine.Instant) bool {
	return l.probed != 0 && now.Sub(l.probed) < limits.LinkTimeout
}

func (l *link) remoteHoldsLease(now machine.Instant) bool {
	return l.leased != 0 && now.Sub(l.leased) < limits.LinkTimeout
}

func (l *link) remoteCanWaitOut(now machine.Instant) bool {
	return l.couldWaitOut != 0 && now.Sub(l.couldWaitOut) < limits.LinkTimeout
}

// targets returns whom the node of that rank in its region should probe.
func (l *link) targets(now machine.Instant, rank int, remote *directory.Topology) []machine.Peer {
	if l.probed != 0 && now.Sub(l.probed) < probeOverdue {
		return []machine.Peer{l.partner}
	}
	if remote == nil {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(remote.Members), func(m directory.Member) bool { return m.Down })
	if len(members) < partners {
		members = remote.Members
	}
	var peers []machine.Peer
	for i := range min(partners, len(members)) {
		peers = append(peers, members[(rank+l.tried+i)%len(members)].Peer)
	}
	l.tried += len(peers)
	return peers
}

func (l *link) answered(from machine.Peer, probed machine.Instant, pong *leasepb.Envelope) {
	if pong.GetCanWaitOut() {
		l.couldWaitOut = max(l.couldWaitOut, probed)
	}
	if pong.GetHoldsLease() {
		l.leased = max(l.leased, probed)
	}
	if probed > l.probed {
		l.partner, l.probed, l.tried = from, probed, 0
	}
}
