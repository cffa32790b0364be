package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A heartbeat costs packets: a roll call to each follower, and an envelope to each peer. While the link is calm, entries
// and their acknowledgements travel with the data, and heartbeats only keep the reported lag low. So a node with many
// shards, or in a region of many nodes, then sends only one in fullEvery, unless either end is eager: it waits for
// something that the other's next beat may bring.

const (
	// fullEvery keeps a stream from seeming silent, and sets what an idle link adds to lag.
	fullEvery = 3
	// manyNodes is where what idle nodes cost begins to matter more than that.
	manyNodes = 32
	// eagerFor outlasts the wait for the other end's next full heartbeat.
	eagerFor = (fullEvery + 1) * heartbeatPeriod
	// rollCallLead is how long before a heartbeat a leader calls the roll, so that the heartbeat's lag probe is fresh.
	rollCallLead = 5 * time.Millisecond
)

// pace decides which heartbeats are sent.
type pace struct {
	heartbeats uint64
	// calm says that the link is up, the region has its lease and nobody is deposed, at feature level 4.
	calm bool
	// sparing says that heartbeats may be left out.
	sparing bool
	// eagerUntil is for this node's own sake, and urgedUntil for a remote node's.
	eagerUntil, urgedUntil machine.Instant
}

// full reports whether the present heartbeat is sent in any case, and lists the streams that rest.
func (p *pace) full() bool { return p.heartbeats%fullEvery == 0 }

func (p *pace) sends(now machine.Instant) bool {
	return p.full() || !p.sparing || now < max(p.eagerUntil, p.urgedUntil)
}

func (mr *Mirror) reviewPace(calm bool) {
	near := mr.geography.Near()
	mr.calm = calm
	mr.sparing = mr.rota.Rests() || calm && near != nil && len(near.Members) > manyNodes
}

func (mr *Mirror) beEager() { mr.eagerUntil = mr.m.Now().Add(eagerFor) }

// beginHeartbeat runs every heartbeatPeriod.
func (mr *Mirror) beginHeartbeat() {
	mr.heartbeats++
	mr.askLagProbes()
	if mr.sends(mr.m.Now()) {
		mr.CallRoll()
		if len(mr.streams) > 0 {
			mr.m.After(rollCallLead, mr.heartbeat)
			return
		}
	}
	mr.heartbeat()
}

// eager reports whether the stream has more to wait for than the acknowledgement of what it has just sent.
func (s *stream) eager() bool {
	return !s.flowing() || len(s.waiters) > 0 || s.gap != nil || s.holding() || s.queued() || s.peerStarved ||
		s.lagProbes.catchingUp() || s.lagProbes.drainBegan != 0 || s.leftOutSince != 0
}
