package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East is restored from copies, though `vouch-after` says that no disk ever is. West has run throughout.
func TestAFalseStandingWordUndoesNothingThatBothRegionsHad(t *testing.T) {
	for name, sites := range map[string]func(*core.Config){"a witness": ManualFailover, "two sites": TwoSites} {
		for story, westCanTell := range map[string]bool{"West can tell": true, "West cannot tell": false} {
			t.Run(name+"/"+story, func(t *testing.T) {
				restoreDespiteTheStandingWord(NewCluster(t, sites, StandingWord), westCanTell)
			})
		}
	}
}

func restoreDespiteTheStandingWord(c *Cluster, westCanTell bool) {
	c.Create("acme", East)
	old := c.Disks(East)
	shared := c.Must(East, InBoth("acme", "shared")).GetCommit()
	c.Converge()
	c.Cut()
	if !westCanTell {
		old = c.Disks(East)
	}
	lost := c.Must(East, Put("acme", "lost", "1", "")).GetCommit()
	c.RestartWith(East, old)
	c.Heal()
	c.Recover()
	c.Converge()

	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > lost.Epoch, true)
	for _, region := range []pb.Region{East, West} {
		c.Must(region, Get("acme", "shared", shared.Token))
		c.Expect(pb.Code_CODE_LOST, region, Get("acme", "lost", lost.Token))
		Equal(c, "that a loss is listed", len(c.Losses(region)) > 0, true)
	}
}

// A shard of East returns, in a cut, on disks from before it handed a tenant to West.
func TestAFalseStandingWordMakesNoSecondWriter(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, StandingWord))
	putBack := c.CopyDisks(East)
	c.Must(East, Move(West, c.TenantName))
	c.AwaitOwner(c.TenantName, West)
	c.Converge()
	c.Cut()
	putBack()
	for range 12 {
		c.Run(5 * time.Second)
		c.Must(West, Put(c.TenantName, "x", "1", ""))
		Equal(c.Cluster, "East's acknowledgement", c.Do(East, Put(c.TenantName, "x", "2", "")).GetCommit(), nil)
	}
	Equal(c.Cluster, "that the wait is listed", c.WaitsFor(East, pb.WaitShardUnconfirmed), true)

	c.Heal()
	c.Converge()
	c.EpochOfAWrite(East, c.TenantName)
}
