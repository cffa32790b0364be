package simulation

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file keeps the record by which operator_need.go judges.

// upsets is what has befallen a process since the cluster was last at rest.
type upsets struct {
	restarted bool
	// startedAt is the time of its last restart.
	startedAt time.Duration
	// unproved says that it has restarted without the watermark's proof, on a damaged log, or on another disk.
	unproved bool
	// recovering says that it has restarted, and has yet to catch up and regain its proof. doubted says the same of a
	// restart that was unproved.
	recovering, doubted bool
	// overlapped says that it was doubted while another machine of its region was down, recovering or mending its log.
	overlapped bool
	// swapped says that it was put on an old or an empty disk.
	swapped bool
	// ruined says that any of its files may have been damaged, so it may have lost entries that it had acknowledged.
	ruined bool
	// logDamaged says that a record of its Raft log was damaged.
	logDamaged bool
	// vouchedUntil is when the last word for the disks that it was sent ends.
	vouchedUntil time.Duration
	// vouched says that a machine was missing while such a word held, or when one for the region came, so that a group may have gone on without it.
	vouched bool
	// missedAMachine says that another machine of its region was paused or out of reach, as it restarted or while it was doubted.
	missedAMachine bool
	// unheardUntil is when it will have heard from each machine of its region that was last seen to be missing.
	unheardUntil time.Duration
	// seated says that it has been a voter of the directory.
	seated bool
	// ruled says that it has known its region to be the survivor.
	ruled bool
}

// disksWordLasts is the 30 s for which a node keeps it, and the time that the word may take to arrive.
const disksWordLasts = 40 * time.Second

// heardWithin is how long a machine that has returned may take to exchange heartbeats with the others.
const heardWithin = 100 * time.Millisecond

func (u *upsets) swapDisk() {
	u.swapped = true
	u.noteRestart(true)
}

func (u *upsets) noteRestart(unproved bool) {
	u.restarted = true
	u.recovering = true
	u.unproved = u.unproved || unproved
	u.doubted = u.doubted || unproved
}

func (p *process) hasProof() bool { return [8]byte(p.watermark[:]) != [8]byte{} }

// hasMetDamage reports whether a node has given up its proof for damage to its log, and has yet to catch up. That takes
// no restart.
func (p *process) hasMetDamage() bool {
	return (p.sinceRest.logDamaged || p.sinceRest.ruined) && !p.hasProof()
}

func (r *run) noteRestart(p *process) {
	u := &p.sinceRest
	u.noteRestart(!p.hasProof() || u.logDamaged || u.ruined)
	u.startedAt = r.world.Now()
	u.missedAMachine = u.missedAMachine || r.missesAnotherMachine(p)
	r.noteOverlaps(p.region())
}

func (r *run) missesAnotherMachine(p *process) bool {
	missing := func(other *process) bool {
		return other != p && (other.cutOffUntil > r.world.Now() || other.pauses > 0)
	}
	return p.pairCutUntil > r.world.Now() || slices.ContainsFunc(r.nodes[p.region()], missing)
}

// noteReplicas runs at each watch, for a node that runs.
func (r *run) noteReplicas(p *process, replicas []replica.ReplicaReport) {
	u := &p.sinceRest
	caughtUp := p.core.Ready() && p.hasProof()
	for _, report := range replicas {
		caughtUp = caughtUp && report.Status.Ready
		for _, node := range r.nodes[p.region()] {
			if report.ID == replica.DirectoryGroup && slices.Contains(report.Voters, node.name) {
				node.sinceRest.seated = true
			}
		}
	}
	r.noteOverlaps(p.region())
	// A node that runs twice may be told at any time that its disk is an old one.
	if caughtUp && len(r.formerMachines(p.region())) == 0 {
		u.recovering = false
		u.doubted = false
	}
	if !r.allPresent(p.region()) {
		u.missedAMachine = u.missedAMachine || u.doubted
		u.unheardUntil = r.world.Now() + watchEvery + heardWithin
		u.vouched = u.vouched || r.world.Now() < u.vouchedUntil
	}
}

func (r *run) noteWordForDisks(p *process) {
	p.sinceRest.vouchedUntil = r.world.Now() + disksWordLasts
	r.noteWord(p)
}

// noteWord sees a word for the disks or the region. Either ends a restarted group's wait for a machine that is missing now.
func (r *run) noteWord(p *process) {
	u := &p.sinceRest
	u.vouched = u.vouched || !r.allPresent(p.region()) || r.world.Now() < u.unheardUntil
}

func (r *run) noteOverlaps(region pb.Region) {
	for _, p := range r.nodes[region] {
		unsettled := func(other *process) bool {
			return other != p && (other.core == nil || other.sinceRest.recovering || other.hasMetDamage())
		}
		if p.sinceRest.doubted && slices.ContainsFunc(r.nodes[region], unsettled) {
			p.sinceRest.overlapped = true
		}
	}
}

func (r *run) forgetUpsets() {
	r.network.impairedSinceRest = false
	r.restedAt = r.world.Now()
	r.faultsAtRest = len(r.history.Faults)
	for _, p := range r.processes {
		p.sinceRest = upsets{}
	}
}
