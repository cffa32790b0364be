package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// A scheduler that cannot reach a machine starts its node on another, and the original runs on. This file does that
// to any nodes, amid the other faults. rift.go decides who then talks to which.

// sufferCopies is suffer, with copies and an eager operator.
func (r *run) sufferCopies(plan *rand.Rand) {
	r.reopen()
	r.world.Route = r.route
	r.regionLost = 0 // the cluster has been at rest since
	for _, region := range regions {
		r.diskLost[region] = r.destroyed[region] != nil
	}
	r.duration = pick(plan, 20*time.Second, 40*time.Second)
	r.faultGap = pick(plan, r.faultGap, 6*time.Second, 20*time.Second)
	for range pick(plan, 1, 1, 2, 3) {
		r.schedule(plan, between(plan, 0, r.duration*3/4), faultKind{"copies", (*fault).startCopies})
	}
	r.clients.start()
	r.watchLag(rand.New(rand.NewPCG(r.seed, 82)))
	r.overlapFaults(eager)
	r.tidyUp()
}

// sufferCopiesAlone opens one long rift. The operator comes only afterwards.
func (r *run) sufferCopiesAlone() {
	r.world.Route = r.route
	for _, p := range r.processes {
		p.backUp(r.world.Now())
	}
	r.clients.start()
	r.world.Run(3 * time.Second)
	f := &fault{run: r, kind: "copies", rand: r.plan, region: pick(r.plan, regions[:]...), lasts: 15 * time.Second}
	f.startCopies()
	r.calmDown()
	r.tidyUp()
}

func (r *run) tidyUp() {
	for _, region := range regions {
		for _, p := range r.nodes[region] {
			p.founders = nil // an earlier story's may be machines that have since been replaced
		}
		r.replaceDestroyed(region)
		r.correctAddresses(region)
	}
}

// replaceDestroyed starts a destroyed node on an empty disk, if its region has lost other disks too. The runbook says
// so, and no word stands in for it: a group with no replica left is founded only by all its nodes.
func (r *run) replaceDestroyed(region pb.Region) {
	p := r.destroyed[region]
	if p != nil && r.truth.disksLost[region] != 0 && slices.Contains(r.nodes[region], p) {
		r.log.Warn("STEP", "does", "replace "+p.label)
		delete(r.destroyed, region)
		p.swapDisk(true)
		r.revive(p)
	}
}

// correctAddresses restarts the nodes that are out of touch, and that no settings bring together with some other node.
// A node that can call another, or be called by it, must find it unaided.
func (r *run) correctAddresses(region pb.Region) {
	for _, p := range r.running(region) {
		inTouch := p.core.Ready() && p.standing().LinkUp && p.core.Vitals().HoldsLease
		stale := !slices.Equal(p.startedWith, addressesIn(r.config(p)))
		unknown := func(other *process) bool {
			return other != p && !r.canCall(p, other) && (r.mayBeNoMember(p) || !r.canCall(other, p))
		}
		if !inTouch && stale && slices.ContainsFunc(slices.Concat(r.running(pb.East), r.running(pb.West)), unknown) {
			r.log.Warn("STEP", "does", "correct the addresses of "+p.label)
			r.kill(p, false)
			r.revive(p)
		}
	}
}

// mayBeNoMember reports whether nobody need call a node: it holds no replica, and another of its region has a cluster map
// that lacks it.
func (r *run) mayBeNoMember(p *process) bool {
	omits := func(other *process) bool { return other != p && !other.core.KnowsMember(p.name) }
	return len(p.core.Vitals().Replicas) == 0 && slices.ContainsFunc(r.running(p.region()), omits)
}

// canCall reports whether a node's settings have another's address. Across the link, any running node will do.
func (r *run) canCall(caller, p *process) bool {
	known := func(p *process) bool { return slices.Contains(caller.startedWith, p.peer.Address) }
	if p.region() != caller.region() {
		return slices.ContainsFunc(r.running(p.region()), known)
	}
	return slices.Contains(caller.startedWith, p.name+"="+p.peer.Address)
}

// startCopies opens a rift in the region, or in both, and later powers one side of it off.
func (f *fault) startCopies() {
	f.lasts += pick(f.rand, 0, 12*time.Second, 25*time.Second)
	rf := &rift{}
	f.copyNodes(rf)
	if f.chance(0.25) {
		other := *f
		other.region = f.region.Other()
		other.copyNodes(rf)
	}
	f.rifts = append(f.rifts, rf)
	f.drawViews(rf)
	for range f.rand.IntN(3) {
		f.later(between(f.rand, 0, f.lasts), func() { f.drawViews(rf) })
	}
	noticed := between(f.rand, 0, pick(f.rand, 0, 6*time.Second))
	for _, p := range rf.copies {
		f.later(noticed+between(f.rand, 0, time.Second), func() { f.revive(p) })
	}
	f.clients.keepUsing(rf)
	keepsOriginals := f.chance(0.3)
	f.later(f.lasts, func() {
		for _, region := range regions {
			f.closeRift(rf, region, keepsOriginals)
		}
	})
	if f.chance(0.3) {
		f.silence(rf.originals)
	}
}

// silence has the originals hang, or ends their processes, for a part of the rift. Their machines stay up, so they come
// back with the proof of their disks.
func (f *fault) silence(originals []*process) {
	frozen, lasts := f.chance(0.5), between(f.rand, f.lasts/4, f.lasts+time.Second)
	f.note("silence_originals", labels(originals), "frozen", frozen, "for", lasts)
	for _, p := range originals {
		if frozen {
			f.pause(p)
			f.later(lasts, func() { f.resume(p) })
		} else {
			f.kill(p, false)
			f.later(lasts, func() { f.revive(p) })
		}
	}
}

// copyNodes adds some of the region's nodes to a rift. Their copies have yet to start.
func (f *fault) copyNodes(rf *rift) {
	originals := f.drawOriginals()
	disks := pick(f.rand, "current", "current", "old", "empty")
	if f.vouchAfter != 0 {
		disks = "empty" // the standing word is that no disk is ever copied
	}
	forgets := len(originals) > 1 || f.diskLost[f.region]
	emptied := forgets && disks == "empty"
	// With no disk left in either region there is nothing to recover. And a region that is declared down stays so.
	if len(originals) == 0 || emptied && f.regionLost == f.region.Other() || f.keptDown[f.region] > 0 {
		return
	}
	readdressed := f.chance(0.3)
	f.note(f.kind, labels(originals), "disks", disks, "new_addresses", readdressed)
	f.diskLost[f.region] = true
	if emptied {
		f.regionLost = f.region
	}
	if forgets {
		f.noteForgetting(true)
	} else if f.vouchAfter != 0 {
		f.note(history.PresumedGone, labels(originals))
	}
	for _, original := range originals {
		p := f.copyOf(original, disks, readdressed)
		f.processes = append(f.processes, p)
		f.seat(original, p)
		rf.originals = append(rf.originals, original)
		rf.copies = append(rf.copies, p)
	}
}

// drawOriginals returns one, two or all of the nodes of a group, or of the region.
func (f *fault) drawOriginals() []*process {
	shard := replica.GroupID(f.rand.IntN(f.shards))
	nodes := pick(f.rand, slices.Clone(f.nodes[f.region]), f.holders(replica.DirectoryGroup), f.holders(shard))
	nodes = slices.DeleteFunc(nodes, func(p *process) bool { return p == f.destroyed[f.region] })
	f.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), pick(f.rand, 1, 2, 2, len(nodes), len(nodes)))]
}

func (f *fault) copyOf(original *process, disks string, readdressed bool) *process {
	p := &process{
		name: original.name, label: fmt.Sprint(original.name, "#", len(f.processes)), peer: original.peer,
		oldDisk: original.oldDisk, backedUp: original.backedUp, boots: original.boots, kills: 1,
	}
	p.swapDisk(disks == "empty")
	switch disks {
	case "current":
		p.disk = diskOf(original.disk.synced())
		f.truth.noteRollback(f.region, f.world.Now())
	case "old":
		f.truth.noteRollback(f.region, p.backedUp)
	default:
		f.truth.noteRollback(f.region, 0)
	}
	if readdressed {
		p.peer.Address = fmt.Sprintf("host-%d:7000", len(f.processes))
	}
	return p
}

// seat makes p the node that operators, settings and faults of a whole region mean by its name.
func (c *cluster) seat(former, p *process) {
	nodes := slices.Clone(c.nodes[p.region()]) // a fault that is in force keeps those that it struck
	if i := slices.Index(nodes, former); i >= 0 {
		nodes[i] = p
		former.founders, p.founders = c.nodes[p.region()], nil
		c.nodes[p.region()] = nodes
	}
}

// drawViews lets the originals reach nobody, or any of the witness, the other region and their own.
func (f *fault) drawViews(rf *rift) {
	rf.views = map[*process]view{}
	for _, site := range [][]*process{{f.witness}, f.nodes[pb.East], f.nodes[pb.West]} {
		common := pick(f.rand, view{}, pick(f.rand, views...))
		agreed := f.chance(0.7)
		for _, p := range site {
			rf.views[p] = common
			if !agreed {
				rf.views[p] = pick(f.rand, views...)
			}
			if p != nil && rf.views[p] != (view{}) && len(rf.originals) > 0 {
				f.log.Warn("FAULT view", "of", p.label, "on", labels(rf.originals), "is", rf.views[p])
			}
		}
	}
}

// closeRift powers one side off for good, in one region. What only that side's disks had is lost.
func (r *run) closeRift(rf *rift, region pb.Region, keepsOriginals bool) {
	for i, original := range slices.Backward(rf.originals) {
		if original.region() != region {
			continue
		}
		loser := original
		if keepsOriginals && slices.Contains(r.nodes[region], rf.copies[i]) && rf.copies[i] != r.destroyed[region] {
			loser = rf.copies[i]
			r.seat(loser, original)
			original.sinceRest.swapDisk()
			if r.regionLost == region { // its disks were emptied, and this one is an old one
				(&fault{run: r}).noteLasting(history.OldDisks, region)
			}
		}
		r.log.Warn("FAULT power_off", "target", loser.label)
		r.kill(loser, true)
		if r.truth.disksLost[region] != 0 {
			r.truth.disksLost[region] = r.world.Now()
		}
		rf.originals = slices.Delete(rf.originals, i, i+1)
		rf.copies = slices.Delete(rf.copies, i, i+1)
	}
}

func (r *run) powerOffFormerMachines(region pb.Region) {
	for _, rf := range r.rifts {
		r.closeRift(rf, region, false)
	}
}

// formerMachines returns those that a region has left, and that have not been powered off for good.
func (c *cluster) formerMachines(region pb.Region) (former []*process) {
	for _, rf := range c.rifts {
		former = append(former, rf.originals...)
	}
	return slices.DeleteFunc(former, func(p *process) bool { return p.region() != region })
}

// machines returns a region's nodes, and its former machines.
func (c *cluster) machines(region pb.Region) []*process {
	return slices.Concat(c.nodes[region], c.formerMachines(region))
}

// machineNamedAs returns any machine that now has a node's name.
func (f *fault) machineNamedAs(node *process) *process {
	named := slices.DeleteFunc(f.machines(node.region()), func(p *process) bool { return p.name != node.name })
	if len(named) == 1 {
		return named[0] // with no draw, so that a run without copies keeps its faults
	}
	return pick(f.rand, named...)
}

// keepUsing has some buyers stay with a rift's originals for as long as those run.
func (c *clients) keepUsing(rf *rift) {
	if len(rf.originals) == 0 {
		return
	}
	w := c.r.world
	if p := pick(w.Rand, rf.originals...); p.core != nil {
		c.record(c.sendNode(p, c.market.Next(p.region()), c.market.Learn))
	}
	w.After(w.Between(0, 2*c.r.requestGap), func() { c.keepUsing(rf) })
}

// noteForgetting declares that the region is losing a majority of some group's disks.
func (f *fault) noteForgetting(rolledBack bool) {
	f.noteLasting(history.LostDisks, f.region)
	if rolledBack {
		f.noteLasting(history.OldDisks, f.region)
	}
	f.truth.disksLost[f.region] = f.world.Now()
	f.truth.forgot[f.region] = true
	f.forgetTakeovers(f.region)
}

func labels(processes []*process) string {
	var all []string
	for _, p := range processes {
		all = append(all, p.label)
	}
	return strings.Join(all, ",")
}
