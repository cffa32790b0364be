package health

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// period is the time between two reviews. One counts for twice that at most, so a pause is one bad period.
const period = 250 * time.Millisecond

// Verdict is a node's health. The zero value says that it is well.
type Verdict struct {
	Hung bool
	// Slow is also set while the node is Sick.
	Slow bool
	Sick bool
	// The rest is zero unless the node is Sick. Lasting says that it has had more than one bad moment.
	Lasting bool
	Cause   Cause
	SickFor time.Duration
}

// Sample is what a node is waiting for at one tick of its loop.
type Sample struct {
	// Syncing is the age of the sync that is under way, and Working that of the oldest job of a state machine. Neither
	// counts time for which the process stood still.
	Syncing, Working time.Duration
	// Lag is how long a replica has known of a commit that it has not applied. It counts only if HasLag is set.
	Lag    time.Duration
	HasLag bool
	// Paths lead to the nodes that this one hears.
	Paths []*Path
	Owed  Owed
}

// Situation is where a node stands at the end of a period.
type Situation struct {
	// Peers are the other voters of its shards.
	Peers []Peer
	// Leads says that it leads a shard, and Empty that none is placed on it.
	Leads, Empty bool
	// Copying says that it sends or receives a whole replica.
	Copying bool
	// ProcessorTime is all that its process has used.
	ProcessorTime time.Duration
	// Withheld is the share of its cores' time that its machine's host has lately kept from it.
	Withheld float64
}

// Peer is what another node has lately reported.
type Peer struct {
	Report
	// Able says that it is up, and not Hung. Slow is its verdict.
	Able, Slow bool
	// HeldUp is the LongestStall of all its reports in this period. The last one may have forgotten a stall already.
	HeldUp time.Duration
	// LosesLarge says that the path to it has just lost a large packet, while small ones passed promptly.
	LosesLarge bool
}

// Report is what a node tells its peers, for them to compare themselves with.
type Report struct {
	// SyncTime is how long its syncs take on average to come back to its loop. It is zero while there are few.
	SyncTime time.Duration
	// Waits is how long it has lately waited, leaving out its one worst period.
	Waits Waits
	// Cores is how many its process has lately used, and SpareCores how many more it could have. Only a peer's report has that.
	Cores, SpareCores float64
	// Withheld is that of its Situation.
	Withheld float64
	// PassesLarge says that some path of its own has just carried large packets. Only a peer's report has that.
	PassesLarge bool
}

// LongestStall returns the longest that the node's loop or disk kept it from answering.
func (r Report) LongestStall() time.Duration {
	return max(r.Waits[Loop].Longest, r.Waits[Disk].Longest)
}

// Judge judges one node. The zero value is ready, and all its methods run on that node's loop.
type Judge struct {
	tickedAt      machine.Instant
	reviewedAt    machine.Instant
	processorTime time.Duration // at that review
	cores         float64       // a moving average
	peers         []Peer        // at that review

	waits      recentWaits
	turnaround turnaround
	hang       hang
	progress   progress
	narrowness narrowness
	slowness   slowness
	crowding   crowding
	burden     burden
	sickness   sickness
}

// Synced notes how long a sync of the log took at the disk, and with its wait for the loop.
func (j *Judge) Synced(atDisk, whole time.Duration) {
	j.hang.synced(atDisk)
	j.turnaround.add(atDisk, whole)
	j.waits.add(Disk, atDisk)
}

// Answered notes how long a follower took to answer this node, by the way that entries take.
func (j *Judge) Answered(after time.Duration) { j.progress.answered(after) }

// Tick must be called every limits.RaftTick. It asks for the situation once in a period.
func (j *Judge) Tick(now machine.Instant, s Sample, situation func() Situation) {
	if j.tickedAt == 0 {
		j.tickedAt = now.Add(-limits.RaftTick)
		j.reviewedAt = j.tickedAt
	}
	j.hang.tick(s)
	j.progress.sample(s.Owed)
	j.waits.sample(now.Sub(j.tickedAt)-limits.RaftTick, s)
	j.tickedAt = now
	if elapsed := now.Sub(j.reviewedAt); elapsed > period-limits.RaftTick/2 {
		j.reviewedAt = now
		j.review(elapsed, situation())
	}
}

func (j *Judge) review(elapsed time.Duration, s Situation) {
	// A process that has had a third of a core is not starved of time. It has been given much to do.
	cores := float64(s.ProcessorTime-j.processorTime) / float64(elapsed)
	busy := s.Copying || cores >= 1.0/3
	j.processorTime, j.cores = s.ProcessorTime, (j.cores+cores)/2
	j.peers = s.Peers
	elapsed = min(elapsed, 2*period)

	waits := j.waits.endPeriod()
	findings := compare(waits, s.Peers, busy)
	behind := j.turnaround.outpaced(s.Peers) || s.Leads && findings.anyWorse()
	excused := behind && j.burden.borne()
	j.slowness.review(elapsed, behind && !excused, s.Leads, j.turnaround.quiet())
	if excused && s.Leads {
		findings = noFindings
	} else if j.outworks(s.Peers) {
		findings = compare(waits, s.Peers, true)
	}
	j.crowding.review(elapsed, s, j.burden.borne())
	j.burden.review(elapsed, behind || j.crowding.worse)

	unapplied, uncommitted := j.progress.review(elapsed, waits, s.Peers)
	if unapplied || uncommitted {
		j.hang.begin()
	}
	if unapplied {
		findings[Lag] = worse
		if s.Leads {
			j.slowness.beginRest()
		}
	}
	j.sickness.review(elapsed, findings, s, j.slowness.resting())
	if j.narrowness.review(elapsed, s.Peers) {
		j.sickness.prove(Network, lastingAfter)
	}
	j.turnaround.endPeriod()
}

// outworks reports whether the node has had far more processor time than some peer. On a crowded machine nobody gets a
// third of a core, and the node that callers flood waits longest. It may lead worse for that, but it is not Sick.
func (j *Judge) outworks(peers []Peer) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool { return j.cores > 1.5*p.Cores })
}

// LeastSpare returns the fewest cores that this node or a peer has to spare. A peer that reports no waits says nothing of that.
func (j *Judge) LeastSpare(own float64) float64 {
	for _, p := range j.peers {
		if p.Waits != (Waits{}) {
			own = min(own, p.SpareCores)
		}
	}
	return own
}

// TookOverFromSlow notes that a Slow peer has handed this node a group.
func (j *Judge) TookOverFromSlow() { j.burden = burden{left: longestBurden} }

// Dialled notes that another node has reached this one at its own address.
func (j *Judge) Dialled() { j.sickness.undialable = false }

// NotDialled notes that so many knocks in a row, by a node that reaches others, have not arrived.
func (j *Judge) NotDialled(knocks uint32) {
	j.sickness.undialable = j.sickness.undialable || knocks >= mostKnocks
}

// Verdict returns the node's health.
func (j *Judge) Verdict() Verdict {
	v := j.sickness.verdict()
	if j.progress.distrusted() && v.Cause != Undialable && !allSlow(j.peers) {
		v = Verdict{Sick: true, Lasting: true, Cause: Network, SickFor: max(v.SickFor, j.progress.distrustedFor)}
	}
	v.Hung = j.hang.left > 0
	v.Slow = v.Sick || j.progress.distrusted() || j.slowness.slow() || j.crowding.crowded()
	return v
}

// Report returns what the node's peers should be told.
func (j *Judge) Report() Report {
	return Report{SyncTime: j.turnaround.mean, Waits: j.waits.usual, Cores: j.cores, Withheld: j.crowding.withheld}
}
