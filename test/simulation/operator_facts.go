package simulation

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file judges what a word assumes by what the simulator did to the machines, and never by what a status says.

// canBeTrue reports whether all that a step assumes is true, or will be once makeTrue and keepDown have seen to it.
func (r *run) canBeTrue(step recovery.Step) bool {
	for _, assumption := range step.Assumes {
		if !r.canHold(assumption) {
			r.log.Warn("STEP withheld", "does", step.Does, "untrue", assumption)
			return false
		}
	}
	return true
}

func (r *run) canHold(a recovery.Assumption) bool {
	switch a.Fact {
	case recovery.RegionDown, recovery.WitnessStopped, recovery.FormerMachinesOff:
		return true
	case recovery.NotTakenOver:
		return r.notTakenOver(a.Region)
	case recovery.DisksCurrent:
		return r.disksCurrent(a.Region)
	case recovery.NothingElseLeft:
		return r.disksCurrent(a.Region) && !r.mayHaveRuinedAWrite(a.Region) || r.allPresent(a.Region)
	case recovery.RevocationsKnown:
		mayLack := func(v revocation) bool { return v.region != a.Region || r.mayHaveForgotten(a.Region) }
		return !slices.ContainsFunc(r.revocations, mayLack)
	case recovery.DamageLasts:
		return false // no fault damages the last sound copy of anything
	}
	r.failf("the simulator cannot judge whether %v", a)
	return false
}

func (r *run) makeTrue(a recovery.Assumption) {
	switch a.Fact {
	case recovery.WitnessStopped:
		r.restartWitness()
	case recovery.FormerMachinesOff:
		r.powerOffFormerMachines(a.Region)
	case recovery.NothingElseLeft:
		r.powerOffFormerMachines(a.Region)
		r.discardBackups(a.Region)
	default:
	}
}

func (r *run) restartWitness() {
	if r.witness != nil {
		r.kill(r.witness, true)
		r.later(time.Second, func() { r.revive(r.witness) })
	}
}

// discardBackups sees to it that no later fault puts a node on a copy that has more than its present disk.
func (r *run) discardBackups(region pb.Region) {
	for _, p := range r.nodes[region] {
		if p.sinceRest.swapped {
			p.backUp(r.world.Now())
		}
	}
}

func (r *run) notTakenOver(region pb.Region) bool {
	deposes := func(p *process) bool { return p.region() == region.Other() && p.standing().Deposed == region }
	return r.reinstated(region) && !slices.ContainsFunc(r.processes, deposes)
}

func (r *run) disksCurrent(region pb.Region) bool {
	return !slices.ContainsFunc(r.nodes[region], func(p *process) bool { return p.sinceRest.swapped })
}

// mayHaveRuinedAWrite reports whether damage may have left an acknowledged write on a single node of either region.
func (r *run) mayHaveRuinedAWrite(region pb.Region) bool {
	ruined := func(p *process) bool { return p.sinceRest.ruined }
	return slices.ContainsFunc(r.nodes[region], ruined) && r.hasUncrossedWrite(region)
}

// allPresent reports whether every node that is not gone for good is at work, and hears all the others.
func (r *run) allPresent(region pb.Region) bool {
	absent := func(p *process) bool {
		parted := func(other *process) bool { return r.network.impaired(other.peer, p.peer) }
		atWork := p.core != nil && p.pauses == 0 && !p.machine.Dead()
		return p != r.destroyed[region] && (!atWork || slices.ContainsFunc(r.nodes[region], parted))
	}
	return !slices.ContainsFunc(r.nodes[region], absent)
}
