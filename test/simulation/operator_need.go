package simulation

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file says which faults may call for an operator. After any others the cluster gets no word, and must recover.

// upsets is what has befallen a process since the cluster was last at rest.
type upsets struct {
	restarted bool
	// unproved says that it has restarted without the watermark's proof, or on another disk.
	unproved bool
	// swapped says that it was put on an old or an empty disk.
	swapped bool
	// ruined says that any of its files may have been damaged, so it may have lost entries that it had acknowledged.
	ruined bool
	// vouched says that its group may have gone on without a voter that was only slow.
	vouched bool
	// missedAMachine says that it has restarted while another machine of its region was cut off or paused.
	missedAMachine bool
	// restartedInPairCut says that it has restarted while it was parted from one machine of its region.
	restartedInPairCut bool
	// ruled says that it has known its region to be the survivor.
	ruled bool
}

func (u *upsets) swapDisk() {
	u.restarted = true
	u.unproved = true
	u.swapped = true
}

func (r *run) forgetUpsets() {
	for _, p := range r.processes {
		p.sinceRest = upsets{}
	}
}

func (r *run) missesAnotherMachine(p *process) bool {
	missing := func(other *process) bool {
		return other != p && (other.cutOffUntil > r.world.Now() || other.pauses > 0)
	}
	return slices.ContainsFunc(r.nodes[p.region()], missing)
}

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
	upset, unproved := 0, r.damaging // a damaged log proves nothing
	for _, p := range r.nodes[region] {
		onStandingWord := r.vouchAfter != 0 && p.sinceRest.unproved && p.sinceRest.missedAMachine
		if p.sinceRest.vouched || onStandingWord {
			return true
		}
		if p.sinceRest.restarted || p == r.destroyed[region] {
			upset++
		}
		// Only the missing machine or the witness could tell that the others have not run elsewhere meanwhile.
		oneMissing := p == r.destroyed[region] || p.sinceRest.missedAMachine
		unproved = unproved || p.sinceRest.unproved || r.twoSites && oneMissing
	}
	return upset > 1 && unproved
}

// needsNobodyToReturn reports whether the other region remembers, and this one's predecessor can be waited out.
// That takes a witness that has seen it all, and a predecessor that never granted its own lease. If the witness holds a
// vote for it, nobody can tell that it did not.
func (r *run) needsNobodyToReturn(region pb.Region) bool {
	witnessed := r.witness != nil && !r.witness.sinceRest.restarted
	ruled := slices.ContainsFunc(r.processes, func(p *process) bool { return p.region() == region && p.sinceRest.ruled })
	// A region that was started elsewhere may have to be taken over first, and that may be the operator's to order.
	needsOrder := r.manualFailover && len(r.rifts) > 0
	// On the standing word, a rebooted voter goes on without one that it cannot reach, in a new history.
	wentOn := func(p *process) bool { return p.sinceRest.unproved && p.sinceRest.restartedInPairCut }
	peerWentOn := r.vouchAfter != 0 && slices.ContainsFunc(r.nodes[region.Other()], wentOn)
	peerRemembers := !r.mayHaveNewHistory(region.Other()) && !peerWentOn
	return witnessed && !ruled && r.truth.voted[region] == 0 && !needsOrder && peerRemembers
}
