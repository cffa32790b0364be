package simulation

import (
	"slices"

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
		if p.sinceRest.vouched {
			return true
		}
		if p.sinceRest.restarted || p == r.destroyed[region] {
			upset++
		}
		// Only the missing machine or the witness could tell that the others have not run elsewhere meanwhile.
		unproved = unproved || p.sinceRest.unproved || r.twoSites && p == r.destroyed[region]
	}
	return upset > 1 && unproved
}

// needsNobodyToReturn reports whether the other region remembers, and this one's predecessor can be waited out.
// That takes a witness that has seen it all, and a predecessor that never granted its own lease.
func (r *run) needsNobodyToReturn(region pb.Region) bool {
	witnessed := r.witness != nil && !r.witness.sinceRest.restarted
	ruled := slices.ContainsFunc(r.processes, func(p *process) bool { return p.region() == region && p.sinceRest.ruled })
	// A region that was started elsewhere may have to be taken over first, and that may be the operator's to order.
	needsOrder := r.manualFailover && len(r.rifts) > 0
	return witnessed && !ruled && !needsOrder && !r.mayHaveNewHistory(region.Other())
}
