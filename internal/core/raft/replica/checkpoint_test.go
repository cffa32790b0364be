package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine/sim"
)

// burst proposes n values to a group at once.
func (c *cluster) burst(id GroupID, n int) (done func() bool) {
	want := len(c.history[id]) + n
	for range n {
		if err := c.leader(id).propose(); err != nil {
			c.t.Fatal(err)
		}
	}
	return func() bool { return c.acknowledged[id] >= want }
}

func TestAQuietGroupIsSavedBeforeItsLogIsCutBack(t *testing.T) {
	c := running(t, 3, 2)
	quiet := c.node("a").lists[1].group
	for last := quiet.applied.Index; quiet.log.head.BaseIndex < last; {
		c.await("the busy group's writes", time.Second, c.burst(0, 10))
		c.Run(tick)
	}
	c.Run(time.Second)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.settle()
}

func TestAQuietGroupIsSavedInTime(t *testing.T) {
	c := running(t, 1, 1)
	store := c.node("a").host.store
	if store.Unsaved() == 0 {
		t.Fatal("there is nothing to save")
	}
	c.await("a checkpoint", time.Duration(longestUnsaved+2*second)*tick, func() bool { return store.Unsaved() == 0 })
}

func TestAGroupIsHeldWhileCheckpointsAreBehind(t *testing.T) {
	c := running(t, 3, 1)
	slow := c.node("c")
	slow.syncTime = time.Hour
	g, most := slow.lists[0].group, mostUnsavedShares*slow.host.config.unsavedShare()
	const mostForAValue = 300
	for range most / 20 {
		c.write(1)
		if unsaved := slow.host.store.Unsaved(); unsaved > most+2*mostForAValue {
			t.Fatalf("%d bytes are unsaved; at most %d may be, and one job's", unsaved, most)
		}
	}
	if g.log.head.Commit < g.applied.Index+100 || !c.node("a").host.Up("c") {
		t.Fatalf("it should be heard from, and follow the log without applying it\n%s", c)
	}
	slow.syncTime = 0
	began := slow.m.Now() // its work was put off by its own clock, which may lose 36 s in an hour
	c.RunUntil(2*time.Hour, func() bool { return slow.m.Now().Sub(began) >= time.Hour })
	c.settle()
}

func TestASmallNodeAppliesForAsLongAsItsLeastShareAllows(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.leastUnsaved = 3 * unsavedShare(c.memory)
	c.start(c.nodes...)
	c.settle()
	slow := c.node("c")
	slow.syncTime = time.Hour
	most := mostUnsavedShares * c.leastUnsaved
	for range most / 20 {
		c.write(1)
	}
	if unsaved := slow.host.store.Unsaved(); unsaved < most || unsaved > most+c.leastUnsaved {
		t.Fatalf("it stopped with %d bytes unsaved, and should have just after %d", unsaved, most)
	}
}

func TestABacklogOvershootsTheUnsavedShareByOneJobAtMost(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.memory = 64 << 20
	c.start(c.nodes...)
	c.settle()
	late := c.node("c")
	c.write(100)
	c.kill(late) // before any checkpoint, so it has them all to apply again

	c.ballast = make([]byte, mostJobBytes/4)
	most := mostUnsavedShares*unsavedShare(c.memory) + mostJobBytes + 2*len(c.ballast)
	c.start(late)
	peak := 0
	done := c.RunUntil(time.Minute, func() bool {
		peak = max(peak, late.host.store.Unsaved())
		return late.lists[0].length == len(c.history[0])
	})
	if !done || peak < mostJobBytes || peak > most {
		t.Fatalf("it caught up: %v, with up to %d bytes unsaved; at most %d may be", done, peak, most)
	}
}

func TestAQuietGroupIsNotHeldForABusyOnesCheckpoints(t *testing.T) {
	c := running(t, 3, 2)
	slow := c.node("c")
	c.Run(time.Duration(longestUnsaved+3*second) * tick)
	slow.syncTime = time.Hour
	for !slow.host.checkpointsBehind() {
		c.await("the busy group's writes", time.Second, c.burst(0, 10))
	}
	c.await("the quiet group's write", time.Second, c.burst(1, 1))
	c.await("the slow node to apply it", time.Second, func() bool { return slow.lists[1].length == len(c.history[1]) })
}

func TestALeaderWhoseReadHangsGivesWay(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	a.m.ComputeTime = time.Hour
	c.burst(0, 1)
	c.Run(tick)
	a.m.ComputeTime = sim.UsualComputeTime
	c.await("another leader", 3*time.Second, func() bool { l := c.leader(0); return l != nil && l.node != a })
	c.write(3)
}

func TestASnapshotHasWhatWasKeptInMemory(t *testing.T) {
	c := running(t, 4, 1)
	c.lazy = true
	c.write(1)
	c.place(0, "a", "b", "d")
	c.settle()
}
