package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

var (
	seeds     = flag.Uint64("seeds", 16, "how many random runs")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first random run")
)

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed)
		})
	}
}

// TestRandomCrashes keeps most watermarks, so that groups often go on with a voter missing.
func TestRandomCrashes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.rage(s.crashProcess, s.crashProcess, s.crashAllProcesses, s.crashAllProcesses, s.crash, s.partition, s.slowDown, s.saveDisk, s.loseDisk, s.move)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	a, b := runFaults(t, 7), runFaults(t, 7)
	if a.Now() != b.Now() || !slices.EqualFunc(a.history, b.history, slices.Equal) {
		t.Fatalf("two runs of one seed differ:\n%s\n%s", a, b)
	}
}

// storm throws overlapping faults at a cluster under load. Any number of nodes may be down, but only
// one at a time may have lost what it had synced, since no more is promised.
type storm struct {
	*cluster
	over      bool
	oldDisks  map[*node]*memfs.FS
	forgetful *node
	// spoiledEntries has the group and the place of each value that was damaged in a log.
	spoiledEntries [][2]int
}

func runFaults(t *testing.T, seed uint64) *cluster {
	s := newStorm(t, seed)
	s.rage(s.crash, s.crashAll, s.pause, s.partition, s.block, s.slowDown, s.saveDisk, s.loseDisk, s.loseDisk, s.move, s.move)
	return s.cluster
}

func newStorm(t *testing.T, seed uint64) *storm {
	s := &storm{cluster: newCluster(t, seed, 3+int(seed%3), 3), oldDisks: map[*node]*memfs.FS{}}
	quick := s.Delay
	s.Delay = func(from, to machine.Peer) time.Duration {
		if !s.over && s.Rand.IntN(3000) == 0 {
			return s.Between(0, 2*time.Second)
		}
		return quick(from, to)
	}
	lossy, cutOff := seed%4 == 0, s.Blocked
	s.Blocked = func(from, to machine.Peer) bool { return cutOff(from, to) || lossy && !s.over && s.Rand.IntN(30) == 0 }
	s.start(s.nodes...)
	s.settle()
	s.load()
	return s
}

func (s *storm) rage(faults ...func(*node)) {
	for range 30 {
		faults[s.Rand.IntN(len(faults))](s.nodes[s.Rand.IntN(len(s.nodes))])
		s.Run(s.Between(0, 2*time.Second) >> s.Rand.IntN(4))
	}
	s.over = true
	s.Run(4 * time.Second) // by when every fault has been undone
	if s.rereads {
		s.mended()
	}
	s.settle()
	s.write(1)
	s.settle()
}

func (s *storm) load() {
	for _, n := range s.nodes {
		if l := n.lists[GroupID(s.Rand.IntN(len(s.placements)))]; l != nil && l.status.Leading {
			n.m.Post(func() {
				if s.Rand.IntN(5) == 0 {
					l.barrier()
				} else {
					_ = l.propose()
				}
			})
		}
	}
	if !s.over {
		s.After(s.Between(0, 20*time.Millisecond), s.load)
	}
}

func (s *storm) later(undo func()) { s.After(s.Between(0, 3*time.Second)>>s.Rand.IntN(6), undo) }

func (s *storm) crash(n *node) {
	if n.host != nil {
		s.kill(n)
		s.later(func() { s.start(n) })
	}
}

func (s *storm) crashProcess(n *node) {
	if n.host != nil {
		s.killProcess(n)
		s.later(func() { s.start(n) })
	}
}

func (s *storm) crashAllProcesses(*node) {
	for _, n := range s.nodes {
		s.crashProcess(n)
	}
}

func (s *storm) crashAll(*node) {
	for _, n := range s.nodes {
		s.crash(n)
	}
}

func (s *storm) pause(n *node) {
	m := n.m
	m.Pause()
	s.later(m.Resume)
}

func (s *storm) partition(n *node) {
	s.isolate(n)
	s.later(s.heal)
}

func (s *storm) block(n *node) {
	s.blocked[[2]string{n.name, s.nodes[s.Rand.IntN(len(s.nodes))].name}] = true
	s.later(s.heal)
}

func (s *storm) slowDown(n *node) {
	n.syncTime = s.Between(0, time.Second)
	s.later(func() { n.syncTime = 0 })
}

func (s *storm) saveDisk(n *node) { s.oldDisks[n] = n.copyOfDisk() }

func (s *storm) loseDisk(n *node) {
	if s.forgetful != nil && s.forgetful != n && !s.recovered(s.forgetful) {
		return
	}
	s.forgetful = n
	s.swapDisk(n)
}

func (s *storm) swapDisk(n *node) {
	s.crash(n)
	if old := s.oldDisks[n]; old != nil && s.Rand.IntN(3) > 0 {
		n.disk = old
		delete(s.oldDisks, n)
	} else {
		n.disk = memfs.NewCrashable()
	}
}

// recovered reports whether a node again holds, durably, every group that counts on it.
func (s *storm) recovered(n *node) bool {
	for id := range s.placements {
		leader, l := s.leader(GroupID(id)), n.lists[GroupID(id)]
		if leader == nil || !leader.group.replicator.settled() || l != nil && (!l.status.Ready || n.host.syncer.busySince != 0) {
			return false
		}
	}
	return n.host != nil
}

// move changes a placement as the directory does: one node at a time, once the group has settled.
func (s *storm) move(n *node) {
	id := GroupID(s.Rand.IntN(len(s.placements)))
	placement := slices.Clone(s.placements[id])
	if l := s.leader(id); l == nil || !l.group.replicator.settled() || !slices.Equal(l.group.placement, placement) {
		return
	}
	if i := slices.Index(placement, n.name); i >= 0 {
		placement[0], placement[i] = placement[i], placement[0]
	} else {
		placement[s.Rand.IntN(3)] = n.name
	}
	s.place(id, placement...)
}

// TestRandomLosses lets any number of disks be lost or swapped for older ones, even for ones from a
// history that the group has since forgotten. Writes may then be lost, but the replicas must come to agree.
func TestRandomLosses(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.mayForget = true
			s.rage(s.crash, s.crashAll, s.pause, s.partition, s.saveDisk, s.saveDisk, s.swapDisk, s.swapDisk, s.swapAll)
		})
	}
}

func (s *storm) swapAll(*node) {
	for _, n := range s.nodes {
		s.swapDisk(n)
	}
}

// TestRandomPowerLossesOnTrueWords has groups go on without voters again and again, on the standing word and on vouches.
// No disk is ever lost or replaced, so the words are true, and no write may be lost, with or without a report.
func TestRandomPowerLossesOnTrueWords(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.vouchAfter = time.Duration(seed%2) * 200 * time.Millisecond
			s.rage(s.crash, s.crashAll, s.crashAll, s.crashAllProcesses, s.pause, s.partition, s.slowDown, s.vouchForAll, s.move)
		})
	}
}

func (s *storm) vouchForAll(*node) {
	for _, n := range s.nodes {
		if n.host != nil {
			s.vouch(n)
		}
	}
}
