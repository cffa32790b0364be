package lease_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	storySeeds = flag.Int("story-seeds", 2, "how many seeds each scripted story runs on")
	stormSeeds = flag.Int("storm-seeds", 8, "how many seeds of random faults to run in each mode")
)

// TestRandomFaults overlaps faults at random. The cluster's check holds throughout, and when the
// faults end both regions must write again, with no words but those of answerWaits. In the second half of the seeds,
// every node restarts with a lease of any length.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]lease.Config{"witness": withWitness, "two sites": twoSites} {
		for seed := range 2 * uint64(*stormSeeds) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, seed, config)
				s := &storm{cluster: c, restore: map[pb.Region]func(){}}
				c.world.Delay = s.delay(c.world.Delay)
				for range 40 {
					if seed >= uint64(*stormSeeds) {
						s.drawLengths()
					}
					s.strike()
					c.wait(c.world.Between(0, []time.Duration{300 * time.Millisecond, 3 * time.Second, 9 * time.Second}[c.world.Rand.IntN(3)]))
				}
				s.calm()
				c.wait(longestDelay)
				calmed := c.world.Now()
				c.initialize() // in case the storm has taken every disk
				c.recoverWith(c.answerWaits)
				if took := c.world.Now() - calmed; took > time.Minute {
					c.fail("the recovery took %v", took)
				}
				c.throughout(15*time.Second, "the cluster stays whole", c.whole)
			})
		}
	}
}

const longestDelay = 12 * time.Second

type storm struct {
	*cluster
	// late is the share of messages between sites that are very late.
	late    float64
	restore map[pb.Region]func()
	// ordered is the highest term that the operator has seen after giving an order.
	ordered uint64
}

func (s *storm) delay(usual func(from, to machine.Peer) time.Duration) func(from, to machine.Peer) time.Duration {
	return func(from, to machine.Peer) time.Duration {
		if from.Site != to.Site && s.world.Rand.Float64() < s.late {
			return s.world.Between(0, longestDelay)
		}
		return usual(from, to)
	}
}

func (s *storm) drawLengths() {
	for _, n := range s.nodes {
		n.length = []lease.Length{lease.Shortest, lease.Shortest, lease.Length(3 * time.Second), lease.Longest}[s.world.Rand.IntN(4)]
	}
}

func (s *storm) calm() {
	s.heal()
	s.late = 0
	s.resume(s.nodes...)
	s.start(s.nodes...)
	if s.witnessMachine != nil {
		s.witnessMachine.Resume()
		if s.witnessMachine.Dead() {
			s.startWitness()
		}
	}
}

func (s *storm) strike() {
	random := s.world.Rand
	r := regions[random.IntN(2)]
	victim := s.leader(r)
	if victim == nil {
		victim = s.region(r)[random.IntN(nodesPerRegion)]
	}
	here, there := machine.Site(r), machine.Site(r.Other())
	faults := []fault{
		{"calm", 3, s.calm},
		{"heal", 1, s.heal},
		{"reinstate", 3, s.reinstate},
		{"cut", 1, s.cut},
		{"isolate", 1, func() { s.isolate(r) }},
		{"mute to the other region", 1, func() { s.blocked[[2]machine.Site{here, there}] = true }},
		{"mute to the witness", 1, func() { s.blocked[[2]machine.Site{here, machine.Witness}] = true }},
		{"deaf to the witness", 1, func() { s.blocked[[2]machine.Site{machine.Witness, here}] = true }},
		{"late messages", 1, func() { s.late = 0.05 }},
		{"pause the leader", 1, func() { s.pause(victim) }},
		{"pause the region", 1, func() { s.pause(s.region(r)...) }},
		{"kill the leader", 1, func() { s.kill(victim) }},
		{"kill the region", 1, func() { s.kill(s.region(r)...) }},
		{"start the region", 1, func() { s.start(s.region(r)...) }},
		{"back up", 1, func() { s.restore[r] = s.backUp(r) }},
		{"lose the disks", 1, func() { s.loseDisks(r) }},
		{"order a takeover", 2, func() { s.order(victim) }},
	}
	if w := s.witnessMachine; w != nil {
		faults = append(faults,
			fault{"restart the witness", 1, s.startWitness}, fault{"pause the witness", 1, w.Pause}, fault{"kill the witness", 1, w.Kill})
	}
	var urn []fault
	for _, f := range faults {
		urn = append(urn, slices.Repeat([]fault{f}, f.weight)...)
	}
	drawn := urn[random.IntN(len(urn))]
	s.t.Logf("at %v: %s (%s)", s.world.Now().Round(time.Millisecond), drawn.name, r.Name())
	drawn.strike()
}

type fault struct {
	name   string
	weight int
	strike func()
}

func (s *storm) loseDisks(r pb.Region) {
	if restore := s.restore[r]; restore != nil {
		restore()
	} else {
		s.wipe(r)
	}
	s.start(s.region(r)...)
}

// order has an operator order a takeover. Between two sites the operator's word is true: the other
// region has not taken over unbeknown to this one, and is frozen from before the order until more
// than a lease after its answer.
func (s *storm) order(leader *node) {
	if !leader.alive() {
		return
	}
	if s.config.Witness != "" {
		leader.machine.Post(func() { leader.lease.TakeOver("ordered", lease.NoWord, time.Time{}, func(*pb.Error) {}) })
		return
	}
	if leader.lease.Standing().Term < s.ordered {
		return
	}
	s.pause(s.region(leader.region.Other())...)
	s.resume(s.region(leader.region)...)
	answered := false
	leader.lease.TakeOver("ordered", lease.RegionDown, s.today(), func(*pb.Error) { answered = true })
	s.within(10*time.Second, "the operator has an answer", func() bool { return answered })
	s.wait(6 * time.Second)
	s.ordered = max(s.ordered, leader.lease.Standing().Term)
}
