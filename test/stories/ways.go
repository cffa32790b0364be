package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Way is how East comes to have acknowledged something that West lacks when it takes over.
//
// A cut is enough for a write. From level 4 it is not for a creation or a quota, which wait until no automatic failover
// can undo them. An operator's takeover still can, in two ways.
type Way string

const (
	// ByACut is the way of every story that names no other.
	ByACut Way = ""
	// ByACutBeforeTheUpgrade runs at the oldest level, whose cuts refuse no creation or quota.
	ByACutBeforeTheUpgrade Way = "cut_before_the_upgrade"
	// ByAFailingLink is for a story that needs no acknowledgement, and uses CutOff. InEachWay leaves it out.
	ByAFailingLink Way = "failing_link"
	// ByARival has East take over from a frozen West first. West never hears of that, and its own takeover wins.
	ByARival Way = "rival"
	// ByOldDisks has West receive everything, and then go back to disks from before.
	ByOldDisks Way = "old_disks"
)

func (w Way) isCut() bool { return w == ByACut || w == ByACutBeforeTheUpgrade }

var ways = []Way{ByACutBeforeTheUpgrade, ByARival, ByOldDisks}

// InEachWay tells a story that undoes a creation or a quota once for each Way that can. The way holds for every
// cluster of that subtest, whichever helper makes it.
func InEachWay(t *testing.T, story func(*testing.T)) { InWays(t, ways, story) }

// InWays is InEachWay for a story that only some ways can tell.
func InWays(t *testing.T, some []Way, story func(*testing.T)) {
	t.Parallel()
	for _, way := range some {
		t.Run(string(way), story)
	}
}

// WayOf returns the way in which a test is being told.
func WayOf(t testing.TB) Way {
	for name := range strings.SplitSeq(t.Name(), "/") {
		if way := Way(name); way == ByAFailingLink || slices.Contains(ways, way) {
			return way
		}
	}
	return ByACut
}

// parting is what Part has begun, and ForgetInWest has yet to end.
type parting struct {
	parted bool
	// westBefore has West's disks from when it began.
	westBefore []*memfs.FS
}

// Part begins a time whose writes West will lack. A repeat changes nothing.
func (c *Cluster) Part() {
	c.Helper()
	way := WayOf(c.TB)
	switch {
	case way.isCut():
		c.Cut()
	case c.parted:
	case way == ByARival:
		c.Cut()
		c.Freeze(West)
		c.takeOverOnAWord(East)
	case way == ByOldDisks:
		c.Attend()
		c.Run(time.Second)
		c.westBefore = c.Disks(West)
	}
	c.parted = true
}

// CutOff leaves the link cut, and a region with a creation or a quota that the other lacks.
func (c *Cluster) CutOff(region pb.Region, request *pb.Request) {
	c.Helper()
	if WayOf(c.TB) == ByACutBeforeTheUpgrade {
		c.Cut()
		c.Must(region, request)
		return
	}
	c.Sever()
	Equal(c, "that the outcome is unknown", c.Do(region, request).GetError().GetOutcomeUnknown(), true)
	c.Cut()
}

// TakeOverInWest has West take a tenant over without what East has done since Part. East must be dead or isolated.
func (c *Cluster) TakeOverInWest(tenant string) {
	c.Helper()
	c.DeposeEast()
	c.AwaitOwner(tenant, West)
}

// DeposeEast has an operator order that takeover. After a cut it does nothing, since no order is needed.
func (c *Cluster) DeposeEast() {
	c.Helper()
	c.ForgetInWest()
	switch WayOf(c.TB) {
	case ByARival:
		c.takeOverOnAWord(West)
	case ByOldDisks:
		c.TakeOverWithTheDisksThatAreLeft(West)
		c.awaitTakeover(West)
	}
}

// OrderTakeoverInWest is DeposeEast for a cluster that needs an order after a cut too.
func (c *Cluster) OrderTakeoverInWest() {
	c.Helper()
	if WayOf(c.TB).isCut() {
		c.Must(West, ConfirmDown(East))
	}
	c.DeposeEast()
}

// ForgetInWest leaves West running, without what East has done since Part.
func (c *Cluster) ForgetInWest() {
	switch WayOf(c.TB) {
	case ByARival:
		c.Thaw(West)
	case ByOldDisks:
		c.RestartWith(West, c.westBefore)
	}
	c.parting = parting{}
}

// takeOverOnAWord restarts the witness, if there is one, so that the word is true whatever that has voted for.
func (c *Cluster) takeOverOnAWord(survivor pb.Region) {
	c.Helper()
	order := ConfirmDown(survivor.Other())
	if c.Witness != nil {
		c.Witness.Kill()
		order = ConfirmWitnessStoppedToo(survivor.Other())
	}
	c.Run(3 * time.Second)
	c.Must(survivor, order)
	c.awaitTakeover(survivor)
	if c.Witness != nil {
		c.BootWitnessAgain()
	}
}

func (c *Cluster) awaitTakeover(survivor pb.Region) {
	c.Helper()
	c.Eventually(survivor.Name()+" has taken every shard over", func() bool {
		status := c.Status(survivor)
		waits := func(s *pb.ShardStatus) bool { return s.Ruler != survivor || s.TenantsOwned < s.Tenants }
		return status.State == "serving" && status.Deposed == survivor.Other() && !slices.ContainsFunc(status.Shards, waits)
	})
}
