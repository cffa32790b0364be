package simulation

import (
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file says which faults may call for an operator. After any others the cluster gets no word, and must recover.

// noteVote sees what the witness tells a region of its lease.
func (r *run) noteVote(region pb.Region, body []byte) {
	var e leasepb.Envelope
	if e.UnmarshalVT(body) != nil {
		return
	}
	if answer := e.GetWitnessAnswer(); answer.GetVoted() {
		r.truth.voted[region] = answer.GetAttempt()
	} else if answer.GetAttempt() > r.truth.voted[region] || answer.GetGranted() {
		delete(r.truth.voted, region)
	}
}

func (r *run) mayNeedWord() bool {
	return slices.ContainsFunc(regions[:], func(region pb.Region) bool {
		return r.mayMissVoter(region) || r.mayHaveNewHistory(region) && !r.needsNobodyToReturn(region)
	})
}

// mayMissVoter reports whether a machine is gone, another cannot prove its disk, and no standing word covers it.
func (r *run) mayMissVoter(region pb.Region) bool {
	unproved := func(p *process) bool { return p != r.destroyed[region] && p.sinceRest.unproved }
	return r.destroyed[region] != nil && r.vouchAfter == 0 && slices.ContainsFunc(r.nodes[region], unproved)
}

// mayHaveNewHistory reports whether the region has had more than a fault of one machine, or restarts of processes.
func (r *run) mayHaveNewHistory(region pb.Region) bool {
	upset, unproved, restarted, vouched, overlapped := 0, 0, false, false, false
	for _, p := range r.nodes[region] {
		u := p.sinceRest
		// On the standing word, a rebooted voter goes on without one that it cannot reach.
		if r.vouchAfter != 0 && u.unproved && u.missedAMachine {
			return true
		}
		if u.restarted || p == r.destroyed[region] {
			upset++
		}
		if u.unproved || p == r.destroyed[region] {
			unproved++
		}
		restarted = restarted || u.restarted
		vouched = vouched || u.vouched
		overlapped = overlapped || u.overlapped
	}
	switch {
	case vouched && restarted: // The word means nothing to a replica that has stayed up.
		return true
	case upset <= 1, unproved <= 1 && r.twoSites && r.onlyRestartedBriefly(region):
		return false
	default:
		return overlapped || r.twoSites && r.restartedBesideADeadVoter(region)
	}
}

// restartedBesideADeadVoter reports whether a voter of the directory has restarted, and another is gone. Only that one
// or the witness could tell that the first has not run elsewhere meanwhile.
func (r *run) restartedBesideADeadVoter(region pb.Region) bool {
	gone := r.destroyed[region]
	restarted := func(p *process) bool { return p != gone && p.sinceRest.restarted && p.sinceRest.seated }
	return gone != nil && gone.sinceRest.seated && slices.ContainsFunc(r.nodes[region], restarted)
}

// briefRestart is the documented 5 s, less the time by which the other region may have last heard this one earlier.
const briefRestart = 4 * time.Second

// onlyRestartedBriefly reports whether the other region can tell that instead: all the region's processes were back in
// time, and nothing else has happened.
func (r *run) onlyRestartedBriefly(region pb.Region) bool {
	faults := r.history.Faults[r.faultsAtRest:]
	for _, f := range faults {
		stops := slices.Contains([]string{history.Crash, "blackout", "destroy_node", "kill_node", "kill_region"}, f.Kind)
		if !stops || !strings.HasPrefix(f.Target, region.Name()) {
			return false
		}
	}
	late := func(p *process) bool {
		back := p.sinceRest.startedAt
		if p.machine == nil {
			back = r.world.Now()
		}
		return p != r.destroyed[region] && back > faults[0].Start+briefRestart
	}
	return len(faults) > 0 && !r.network.impairedSinceRest && !slices.ContainsFunc(r.nodes[region], late)
}

// needsNobodyToReturn reports whether the other region remembers, and this one's predecessor can be waited out.
// That takes a witness that has seen it all, and a predecessor that never granted its own lease. If the witness holds a
// vote for it, nobody can tell that it did not.
func (r *run) needsNobodyToReturn(region pb.Region) bool {
	witnessed := r.witness != nil && !r.witness.sinceRest.restarted
	ruled := slices.ContainsFunc(r.processes, func(p *process) bool { return p.region() == region && p.sinceRest.ruled })
	// A region that was started elsewhere may have to be taken over first, and that may be the operator's to order.
	needsOrder := r.manualFailover && len(r.rifts) > 0
	peerRemembers := !r.mayHaveNewHistory(region.Other())
	return witnessed && !ruled && r.truth.voted[region] == 0 && !needsOrder && peerRemembers
}
