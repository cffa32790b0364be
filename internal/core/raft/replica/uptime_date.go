package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// uptimeAt is where the watermark's memory has a date, in Unix milliseconds. No proof depends on it.
const uptimeAt = 24

// KeepUptimeDate leaves a date for this machine's next process: when the region was last known to be up.
func (h *Host) KeepUptimeDate(date time.Time) {
	binary.LittleEndian.PutUint64(h.watermark.memory[uptimeAt:], uint64(date.UnixMilli()))
}

// UptimeDate returns that date, which is in 1970 after a reboot. There is none if the last process left a watermark
// without it, as release 0.1.0 does.
func (h *Host) UptimeDate() (date time.Time, kept bool) {
	unixMs := binary.LittleEndian.Uint64(h.watermark.memory[uptimeAt:])
	return time.UnixMilli(int64(unixMs)), unixMs != 0 || !h.watermark.inherited
}

// MajorityMetAt returns an instant since which most voters have run, or zero for a sole voter.
// A downtime ends then, though they may wait on for a latecomer. That one may come to lead, so the others tell it.
func (g *Group) MajorityMetAt() machine.Instant {
	at := g.metMajorityAt()
	for _, p := range g.votersJustHeard() {
		if p.metMajorityAt != 0 {
			at = min(at, p.metMajorityAt)
		}
	}
	return at
}

// metMajorityAt returns since when this process has heard enough voters to make a majority, or now.
func (g *Group) metMajorityAt() machine.Instant {
	var met []machine.Instant
	for _, p := range g.votersJustHeard() {
		met = append(met, p.MetAt())
	}
	needed := len(g.committedVoters()) / 2
	switch {
	case needed == 0:
		return 0
	case len(met) < needed:
		return g.host.m.Now()
	}
	slices.Sort(met)
	return met[needed-1]
}

// committedVoters goes by the log, since a replica applies none of that until it has compared it.
func (g *Group) committedVoters() []string {
	membership, _ := g.memberKeeper.committedMembership()
	return membership.GetVoters()
}

func (g *Group) votersJustHeard() (heard []*peer) {
	for _, name := range g.committedVoters() {
		p := g.host.peers[raftID(name)]
		if p != nil && p.JustHeard() {
			heard = append(heard, p)
		}
	}
	return heard
}

// tellMajorityMet tells only of a meeting after a restart. One from before the downtime would hide it.
func (h *Host) tellMajorityMet(heartbeat *replicapb.NodeHeartbeat) {
	g := h.groups[DirectoryGroup]
	if g == nil || g.verifier.compared {
		return
	}
	if voters := g.committedVoters(); len(voters) > 1 && slices.Contains(voters, h.name) {
		heartbeat.MajorityHeardNs = int64(h.m.Now().Sub(g.metMajorityAt()))
	}
}

func (p *peer) hearMajorityMet(heartbeat *replicapb.NodeHeartbeat) {
	if heartbeat.MajorityHeardNs > 0 {
		p.metMajorityAt = p.host.m.Now().Add(-time.Duration(heartbeat.MajorityHeardNs))
	}
}
