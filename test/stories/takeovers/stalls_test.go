package takeovers

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	. "tidewell.dev/homeport/test/stories"
)

// Off, since it only measures. Turn it on after a change to the lease's timing, to renew the figures in that entry.
var measureStalls = flag.Bool("stalls", false, "print the table of stalls in journal/decisions/a-quicker-takeover.md")

// stall is something that stops for a while in a cluster of twelve machines a region. The first three hold the directory.
type stall struct {
	// survives is a length that must not have East taken over.
	survives time.Duration
	inCut    bool
	begin    func(*Cluster) (end func())
}

func pause(machines ...*sim.Machine) (resume func()) {
	for _, m := range machines {
		m.Pause()
	}
	return func() {
		for _, m := range machines {
			m.Resume()
		}
	}
}

func pauseInEast(count int) func(*Cluster) func() {
	return func(c *Cluster) func() {
		var machines []*sim.Machine
		for _, n := range c.Nodes[East][:count] {
			machines = append(machines, n.Machine)
		}
		return pause(machines...)
	}
}

func loseWitnessToo(begin func(*Cluster) func()) func(*Cluster) func() {
	return func(c *Cluster) func() {
		c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.Witness }
		return begin(c)
	}
}

func pauseWitness(c *Cluster) func() { return pause(c.Witness) }

var stalls = map[string]stall{
	"one directory machine":                      {time.Minute, false, pauseInEast(1)},
	"two directory machines":                     {5 * time.Second, false, pauseInEast(2)},
	"two directory machines, in a cut":           {5 * time.Second, true, pauseInEast(2)},
	"all directory machines":                     {5 * time.Second, false, pauseInEast(3)},
	"all directory machines, in a cut":           {5 * time.Second, true, pauseInEast(3)},
	"all directory machines, without a witness":  {5 * time.Second, false, loseWitnessToo(pauseInEast(3))},
	"all machines but one":                       {5 * time.Second, false, pauseInEast(11)},
	"all machines but one, without a witness":    {5 * time.Second, false, loseWitnessToo(pauseInEast(11))},
	"the whole region":                           {3 * time.Second, false, pauseInEast(12)},
	"the witness":                                {time.Minute, false, pauseWitness},
	"the witness, in a cut":                      {time.Minute, true, pauseWitness},
	"the link":                                   {time.Minute, false, func(c *Cluster) func() { c.Sever(); return c.Heal }},
	"the link and the region's way to a witness": {3 * time.Second, false, func(c *Cluster) func() { c.Isolate(East); return c.Heal }},
}

// outcome reports whether a stall of that length has East taken over, and whether its last node loses the lease.
func (s stall) outcome(t *testing.T, length time.Duration) (deposed, lapsed bool) {
	c := StartCluster(t, 12)
	c.Run(6 * time.Second)
	if s.inCut {
		c.Cut()
	}
	watch := func(d time.Duration) {
		for until := c.Now() + d; c.Now() < until; c.Run(50 * time.Millisecond) {
			lapsed = lapsed || !c.Nodes[East][11].Core.Vitals().HoldsLease
		}
	}
	end := s.begin(c)
	watch(length)
	end()
	watch(8 * time.Second)
	return c.Status(West).Term > 1, lapsed
}

func TestARegionThatOnlyStallsIsNotTakenOver(t *testing.T) {
	t.Parallel()
	for name, s := range stalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if deposed, _ := s.outcome(t, s.survives); deposed {
				t.Errorf("East was taken over after a stall of %v", s.survives)
			}
		})
	}
}

// The time is the simulator's, so it is the same on every machine.
func TestADeadRegionsTenantsAreWritableWithinFourAndAHalfSeconds(t *testing.T) {
	c := NewClusterOf(t, 12)
	c.Create("acme", East)
	c.Run(6 * time.Second)
	c.Kill(East)
	died := c.Now()
	c.RunUntil(time.Minute, func() bool { return c.Nodes[West][0].Core.Vitals().Standing.OldLeaseExpired })
	c.EpochOfAWrite(West, "acme")
	took := c.Now() - died
	if t.Log("the takeover took", took); took > 4500*time.Millisecond {
		t.Fail()
	}
}

func TestTheLongestStalls(t *testing.T) {
	if !*measureStalls {
		t.Skip("this only measures: add -stalls")
	}
	for _, name := range slices.Sorted(maps.Keys(stalls)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var kept, unnoticed time.Duration
			for length := time.Second; length <= 8*time.Second; length += 250 * time.Millisecond {
				deposed, lapsed := stalls[name].outcome(t, length)
				if deposed {
					break
				}
				if kept = length; !lapsed {
					unnoticed = length
				}
			}
			t.Logf("%s: keeps its lease for %v, and its tenants for %v", name, unnoticed, kept)
		})
	}
}

func TestAStallOfTheSurvivorDoesNotBeginItsWaitAgain(t *testing.T) {
	c := withOneTenant(t)
	c.Isolate(East)
	c.Run(3 * time.Second)
	c.Freeze(West)
	c.Run(1500 * time.Millisecond)
	c.Thaw(West)
	c.Run(2 * time.Second)
	Equal(c, "the owner", c.Tenant(West, "acme").GetOwner(), West)
}

// stallHalfTheTime stops a machine for 1.5 s in every 3.
func stallHalfTheTime(c *Cluster, m *sim.Machine) { m.Throttle(1500*time.Millisecond, 3*time.Second) }

func TestAWitnessThatStallsHalfTheTimeStillVotes(t *testing.T) {
	c := withOneTenant(t)
	stallHalfTheTime(c, c.Witness)
	c.Kill(East)
	c.Run(12 * time.Second)
	Equal(c, "the owner", c.Tenant(West, "acme").GetOwner(), West)
}

func TestAWitnessThatStallsHalfTheTimeHasNobodyTakenOverInACut(t *testing.T) {
	c := withOneTenant(t)
	stallHalfTheTime(c, c.Witness)
	c.Cut()
	c.Run(30 * time.Second)
	Equal(c, "the number of takeovers", len(c.Takeovers(East))+len(c.Takeovers(West)), 0)
}
