package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

const (
	// mostDrift is what the leases allow for.
	mostDrift = 0.01
	// memoryBytes is small, so that a node starts quickly.
	memoryBytes = 8<<20 - 8<<20/6
	dataDir     = "data"
)

// cluster is the processes of both regions and the witness.
type cluster struct {
	processes []*process
	nodes     map[pb.Region][]*process
	// witness is nil with two sites.
	witness *process
	// rifts has the nodes that run twice. processes has both sides, and nodes only the copies.
	rifts []*rift
	// restedAt is when the last ordeal was judged, and faultsAtRest how many faults there had been.
	restedAt     time.Duration
	faultsAtRest int
}

// process is a node or the witness, through all its boots.
type process struct {
	name string
	// label tells a copy from the original, whose name it has.
	label string
	peer  machine.Peer
	disk  *disk
	// unreadable has parts of the names of the files that its disks fail to read just now.
	unreadable []string
	// oldDisk is a copy from an earlier time, which is backedUp.
	oldDisk  *memfs.FS
	backedUp time.Duration
	// watermark is memory that outlives the process, but not a power loss.
	watermark [replica.WatermarkBytes]byte
	sinceRest upsets
	// cutOffUntil is when its last partition from all the others ends.
	cutOffUntil time.Duration
	// pairCutUntil is the same for a cut between it and one other machine of its region.
	pairCutUntil time.Duration
	boots        int
	// founders, if set, replaces the usual ones, which are all the nodes of its region.
	founders []*process
	// startedWith is the addresses that the settings of this boot have.
	startedWith []string
	// misconfigure, if set, changes the settings that it starts with.
	misconfigure func(*core.Config)

	// machine and core are nil between boots.
	machine *sim.Machine
	core    *core.Core
	// kills and pauses count the faults that keep it down, since they overlap.
	kills, pauses int
	// lastStanding is what its last boot knew of takeovers as it ended.
	lastStanding lease.Standing
	// relaying is set while it handles an answer that another node has passed on.
	relaying bool
	// unanswered is the calls that this boot has been given.
	unanswered []pending
}

func newCluster(r *run) *cluster {
	c := &cluster{nodes: map[pb.Region][]*process{}}
	add := func(site machine.Site, name string) *process {
		p := &process{name: name, label: name, peer: machine.Peer{Site: site, Address: name + ":7000"}, disk: newDisk()}
		c.processes = append(c.processes, p)
		return p
	}
	for _, region := range regions {
		for i := range r.nodesPerRegion {
			c.nodes[region] = append(c.nodes[region], add(machine.Site(region), fmt.Sprintf("%s-%d", region.Name(), i)))
		}
	}
	if !r.twoSites {
		c.witness = add(machine.Witness, "witness")
	}
	return c
}

func (p *process) region() pb.Region { return p.peer.Site.Region() }

// standing is what a process knows of takeovers, or knew as its last boot ended.
func (p *process) standing() lease.Standing {
	if p.core == nil {
		return p.lastStanding
	}
	return p.core.Vitals().Standing
}

// rules reports whether a process knows that its region's takeover is in effect, or died during one that is not known to be over.
func (r *run) rules(p *process) bool {
	if p.core == nil {
		return p.lastStanding.OldLeaseExpired && !r.reinstatedAfter(p.region().Other(), p.lastStanding.Term)
	}
	return p.core.Vitals().Standing.OldLeaseExpired
}

func (r *run) config(p *process) core.Config {
	c := core.Config{
		FS: p.mount(func(op errorfs.Op) { r.checkLoopDoesNotWait(p, op) }), Dir: dataDir, Cluster: "simulated", MemoryBytes: memoryBytes, Shards: r.shards,
		GRPC: p.name + ":7001", HTTP: "http://" + p.name + ":7002",
		ReplaceAfter: r.replaceAfter, VouchAfter: r.vouchAfter, ManualFailover: r.manualFailover, Lease: pick(r.leasePlan, r.leases...),
		LogRetention: r.logRetention, LogBudgetBytes: r.logBudgetBytes, UndoStepEntries: r.undoStepEntries, SnapshotPieceBytes: r.pieceBytes,
		StepTenants: r.stepTenants, ActsLarge: r.actsLarge,
		Watermark: p.watermark[:], TenantCacheBytes: r.tenantCacheOf(p), NameIsNew: p.boots == 1,
		Traffic: func() *pb.NodeTraffic { return &pb.NodeTraffic{Node: p.name} },
	}
	c.NewestLevel = r.newestLevelOf(p)
	c.TellExpiry = r.noteExpiry
	if isAged(r.seed) {
		r.configureAging(p, &c)
	}
	if r.damaging {
		c.MemoryBytes = damagedMemoryBytes
	}
	c.Founders = r.foundersOf(p)
	for _, remote := range r.nodes[p.region().Other()] {
		c.Remote = append(c.Remote, remote.peer.Address)
	}
	if r.witness != nil {
		c.Witness = r.witness.peer.Address
	}
	if p.misconfigure != nil {
		p.misconfigure(&c)
	}
	return c
}

func (r *run) foundersOf(p *process) (setting []string) {
	founders := p.founders
	if founders == nil {
		founders = r.nodes[p.region()]
	}
	for _, near := range founders {
		setting = append(setting, near.name+"="+near.peer.Address)
	}
	return setting
}

func addressesIn(c core.Config) []string { return slices.Concat(c.Founders, c.Remote) }

// start begins a boot. Clocks are mostly as far off as is allowed.
func (r *run) start(p *process) {
	r.world.Vacate(p.peer) // another machine of its name runs on
	m := r.world.Start(p.name, p.peer, mostDrift*pick(r.world.Rand, -1, 1, r.world.Rand.Float64()-0.5))
	p.machine = m
	if p.boots > 0 {
		r.noteRestart(p)
	}
	p.boots++
	if r.charged && p != r.witness {
		m.Processor = processorOf(p)
	}
	if p.pauses > 0 {
		m.Pause()
	}
	m.Post(func() {
		if p == r.witness {
			r.startWitness()
			return
		}
		config := r.config(p)
		p.startedWith = addressesIn(config)
		var err error
		if p.core, err = core.Start(tapped{m, r, p, r.log.With("node", p.label)}, config); err != nil {
			r.failf("%s did not start: %w", p.label, err)
		}
	})
}

func (r *run) startWitness() {
	p := r.witness
	if !r.witnessHasFolder {
		witness.New(p.machine)
		return
	}
	_, err := witness.Open(p.machine, p.disk.files, dataDir)
	if err != nil {
		r.failf("the witness did not start: %w", err)
	}
}

// kill ends the boot, if there is one, and keeps the process down until revive. With powerLoss, what
// it had not synced is lost.
func (r *run) kill(p *process, powerLoss bool) {
	p.kills++
	if p.machine == nil {
		return
	}
	r.history.Faults = append(r.history.Faults, &history.Fault{
		Start: r.world.Now(), End: r.world.Now(), Kind: history.Crash, Target: p.label,
	})
	r.clients.abandon(p)
	if p.core != nil {
		p.lastStanding = p.core.Vitals().Standing
	}
	synced := p.disk.synced()
	r.end(p)
	if powerLoss {
		clear(p.watermark[:])
	}
	if powerLoss || p.disk.failing.Load() {
		p.disk = diskOf(synced)
	}
}

// end stops the boot and closes its store, which leaves all that it wrote on the disk.
func (r *run) end(p *process) {
	failure := p.machine.Failure
	if failure != nil && !p.disk.failing.Load() && !r.mayStop(p) {
		r.failf("%s stopped itself: %w", p.name, failure)
	}
	p.machine.Kill()
	p.disk.failing.Store(p.disk.failing.Load() && failure != nil)
	if p.core != nil {
		if err := p.core.Close(); err != nil && failure == nil {
			r.failf("%s did not close: %w", p.label, err)
		}
	}
	p.machine, p.core = nil, nil
}

func (r *run) revive(p *process) {
	if p.kills--; p.kills == 0 {
		r.start(p)
	}
}

func (r *run) pause(p *process) {
	if p.pauses++; p.machine != nil {
		p.machine.Pause()
	}
}

func (r *run) resume(p *process) {
	if p.pauses--; p.pauses == 0 && p.machine != nil {
		// Otherwise a request's own time limit would always run out before it could be answered late.
		p.machine.TimerLag = pick(r.world.Rand, 0, 10*time.Millisecond)
		p.machine.Resume()
	}
}

// running returns a region's nodes that are up, though perhaps paused.
func (r *run) running(region pb.Region) []*process {
	return up(r.nodes[region])
}

func up(nodes []*process) []*process {
	return slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p.core == nil })
}

// leaders returns a region's nodes that are at work, and lead a shard.
func (r *run) leaders(region pb.Region) []*process {
	return slices.DeleteFunc(r.running(region), func(p *process) bool {
		return p.pauses > 0 || p.machine.Failure != nil || len(p.core.Vitals().Led) == 0
	})
}

func (r *run) allReady() error { return r.ready(slices.Concat(r.running(pb.East), r.running(pb.West))) }

func (r *run) ready(nodes []*process) error {
	for _, p := range nodes {
		if p.machine.Failure != nil {
			r.failf("%s stopped itself: %w", p.name, p.machine.Failure)
		}
		if !p.core.Ready() || p.core.Avoided() {
			return fmt.Errorf("%s is not ready", p.name)
		}
	}
	return nil
}

// allConfirmed fails while a directory waits. One that has just begun a history passes for serving until its lease ends.
func (r *run) allConfirmed() error {
	for _, p := range slices.Concat(r.running(pb.East), r.running(pb.West)) {
		if p.standing().Waiting {
			return fmt.Errorf("the directory of %s waits to be confirmed", p.name)
		}
	}
	return nil
}

// hasDestroyedVoter reports whether a shard has a voter that will never hear of a move. A former replica stays for it.
func (r *run) hasDestroyedVoter(region pb.Region, id uint32) bool {
	gone := r.destroyed[region]
	counts := func(report replica.ReplicaReport) bool {
		return uint32(report.ID) == id && report.Status.Leading && slices.Contains(report.Voters, gone.name)
	}
	return gone != nil && slices.ContainsFunc(r.running(region), func(p *process) bool {
		return slices.ContainsFunc(p.core.Vitals().Replicas, counts)
	})
}

// noneLeftBehind fails while a node keeps a replica of a shard that is placed elsewhere. Readiness does not count those.
func (r *run) noneLeftBehind() error {
	for _, p := range slices.Concat(r.running(pb.East), r.running(pb.West)) {
		for s := range p.core.Replicas {
			if s.MovedAway() && !r.hasDestroyedVoter(p.region(), s.ID) {
				return fmt.Errorf("%s still has a replica of shard %d", p.name, s.ID)
			}
		}
	}
	return nil
}

// logReplicas shows whoever replays a failed run where each group had got to.
func (r *run) logReplicas() {
	for _, p := range up(r.processes) {
		for _, report := range p.core.Vitals().Replicas {
			r.log.Debug("REPLICA", "node", p.label, "report", report)
		}
	}
}

func (r *run) shutDown() {
	for _, p := range r.processes {
		if p.machine != nil {
			r.end(p)
		}
	}
}

// later runs f after d, and counts as a fault in force until then.
func (r *run) later(d time.Duration, f func()) {
	r.active++
	r.world.After(d, func() {
		f()
		r.active--
	})
}
