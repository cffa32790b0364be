package copies

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// eachUntoldReturn has East acknowledge a write on other machines, in a cut, of which no witness can then tell.
// The story is to start East's former machines.
func eachUntoldReturn(t *testing.T, story func(c *Cluster, lost *pb.CommitResponse)) {
	t.Parallel()
	for name, site := range map[string]struct {
		configure func(*core.Config)
		silence   func(*Cluster)
	}{
		"two sites":                 {TwoSites, func(*Cluster) {}},
		"the witness is dead":       {ManualFailover, func(c *Cluster) { c.Witness.Kill() }},
		"the witness has forgotten": {ManualFailover, func(c *Cluster) { c.BootWitnessAgain() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, site.configure)
			lost := runElsewhereInACut(c)
			site.silence(c)
			story(c, lost)
			c.DemandEveryTenantWritable()
			Equal(c, "that a possible loss is listed", len(c.Losses(West)) > 0, true)
		})
	}
}

func TestFormerMachinesUseNoEpochAgain(t *testing.T) {
	eachUntoldReturn(t, func(c *Cluster, lost *pb.CommitResponse) {
		c.Heal()
		c.StartRegion(East)
		Equal(c, "that the first write has a higher epoch", c.EpochOfAWrite(East, "acme") > lost.Epoch, true)
	})
}

// By their second start, the witness has heard the former machines.
func TestFormerMachinesWaitForTheirEpochBumpThroughAnotherRestart(t *testing.T) {
	eachUntoldReturn(t, func(c *Cluster, lost *pb.CommitResponse) {
		c.StartRegion(East)
		demandNoLease(c, 10*time.Second, c.Nodes[East])
		c.StopFor(0, c.Crash, East)
		demandNoLease(c, 10*time.Second, c.Nodes[East])
		Equal(c, "that the status names the wait", c.WaitsFor(East, pb.WaitRegionUnconfirmed), true)
		c.Heal()
		Equal(c, "that the first write has a higher epoch", c.EpochOfAWrite(East, "acme") > lost.Epoch, true)
	})
}

func TestFormerMachinesThatAreRecoveredAloneUseNoEpochAgain(t *testing.T) {
	eachUntoldReturn(t, func(c *Cluster, lost *pb.CommitResponse) {
		c.Crash(West)
		c.Heal()
		c.StartRegion(East)
		c.Recover()
		Equal(c, "that the first write has a higher epoch", c.EpochOfAWrite(East, "acme") > lost.Epoch, true)
		c.StartRegion(West)
	})
}

// The successor may still run with the third voter, and grant its own lease.
// West has not heard East for too long to rule that out.
func TestBetweenTwoSitesTwoFormerMachinesWaitForTheWord(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	lost := runElsewhereInACut(c)
	c.Heal()
	former := c.Nodes[East][:2]
	for _, n := range former {
		c.StartNode(East, n, n.Disk)
	}
	demandNoLease(c, 20*time.Second, former)
	c.Recover()
	Equal(c, "that the first write has a higher epoch", c.EpochOfAWrite(East, "acme") > lost.Epoch, true)
}

// By their calendars the two were down for a minute. The node that stayed up knows that the region was not.
func TestASurvivorWhoseProcessesRestartOnOtherCalendarsNeedsNobody(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	c.AwaitWitness()
	c.Kill(West)
	c.EpochOfAWrite(East, "zenith")
	c.Calendar = c.Calendar.Add(time.Minute)
	restarted := c.Nodes[East][:2]
	for _, n := range restarted {
		n.Crash()
	}
	c.Run(3850 * time.Millisecond)
	for _, n := range restarted {
		c.StartNode(East, n, n.Disk)
	}
	c.Run(10 * time.Second)
	c.EpochOfAWrite(East, "acme")
	Equal(c, "the possible losses", len(c.Losses(East)), 0)
}

// The restart cannot be judged until the word ends the wait for the witness.
func TestOneWordEndsTheWaitOfADoubtedRestart(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	c.AwaitWitness()
	c.Kill(West)
	c.EpochOfAWrite(East, "zenith")
	c.Witness.Kill()
	c.StopFor(10*time.Second, c.Crash, East)
	c.Run(5 * time.Second)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, "acme")
	c.Eventually("a possible loss is listed", func() bool { return len(c.Losses(East)) > 0 })
}

func TestBetweenTwoSitesAnyMachineMayRebootDuringABriefRestart(t *testing.T) {
	t.Parallel()
	for rebooted := range 3 {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			c := NewClusterWithATenantEach(t, TwoSites)
			c.Nodes[East][rebooted].Kill()
			c.StopFor(2*time.Second, c.Crash, East)
			c.DemandEveryTenantWritable()
			Equal(c, "the possible losses", len(c.Losses(East)), 0)
		})
	}
}

// The first process waits 3 s for the second before it goes on, which is no time for a successor.
func TestTheWaitForALatecomerIsNoDowntime(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 4200 * time.Millisecond} {
		t.Run(down.String(), func(t *testing.T) { restartTwoAndListNoLoss(t, [2]int{0, 1}, down, 6*time.Second) })
	}
}

// Two of three voters have met after 3.5 s, and the third comes while they still wait for it. Any may then lead.
func TestALatecomerThatIsStillAwaitedAddsNoDowntime(t *testing.T) {
	t.Parallel()
	for _, order := range [][2]int{{0, 1}, {1, 0}, {0, 2}, {2, 0}, {1, 2}, {2, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			WithSeeds(t, 12, func(t *testing.T) {
				restartTwoAndListNoLoss(t, order, 3500*time.Millisecond, 2*time.Second)
			})
		})
	}
}

func restartTwoAndListNoLoss(t *testing.T, order [2]int, down, apart time.Duration) {
	c := NewClusterWithATenantEach(t, TwoSites)
	restarted := []*Node{c.Nodes[East][order[0]], c.Nodes[East][order[1]]}
	for _, n := range restarted {
		n.Crash()
	}
	c.Run(down)
	for _, n := range restarted {
		c.StartNode(East, n, n.Disk)
		c.Run(apart)
	}
	c.DemandEveryTenantWritable()
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), 1)
	Equal(c, "the possible losses", len(c.Losses(East)), 0)
}

// To go on without it would begin a history, which the standing word cannot confirm between two sites.
func TestBetweenTwoSitesTheStandingWordAwaitsALatecomerInACut(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites, func(config *core.Config) { config.VouchAfter = time.Second })
	c.Cut()
	c.Crash(East)
	for _, n := range c.Nodes[East][:2] {
		c.StartNode(East, n, n.Disk)
	}
	c.Run(3 * time.Second)
	late := c.Nodes[East][2]
	c.StartNode(East, late, late.Disk)
	c.Run(3 * time.Second)
	c.Heal()
	c.DemandEveryTenantWritable()
}
