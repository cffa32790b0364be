package core_test

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East is restored from copies, though `vouch-after` says that no disk ever is. West has run throughout.
func TestAFalseStandingWordUndoesNothingThatBothRegionsHad(t *testing.T) {
	for name, sites := range map[string]func(*core.Config){"a witness": manualFailover, "two sites": twoSites} {
		for story, westCanTell := range map[string]bool{"West can tell": true, "West cannot tell": false} {
			t.Run(name+"/"+story, func(t *testing.T) {
				restoreDespiteTheStandingWord(newCluster(t, sites, standingWord), westCanTell)
			})
		}
	}
}

func restoreDespiteTheStandingWord(c *cluster, westCanTell bool) {
	c.create("acme", east)
	old := c.disks(east)
	shared := c.must(east, inBoth("acme", "shared")).GetCommit()
	c.converge()
	c.cut()
	if !westCanTell {
		old = c.disks(east)
	}
	lost := c.must(east, put("acme", "lost", "1", "")).GetCommit()
	c.restartWith(east, old)
	c.heal()
	c.recover()
	c.converge()

	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > lost.Epoch, true)
	for _, region := range []pb.Region{east, west} {
		c.must(region, get("acme", "shared", shared.Token))
		c.expect(pb.Code_CODE_LOST, region, get("acme", "lost", lost.Token))
		if westCanTell {
			equal(c, "that a loss is listed", len(c.losses(region)) > 0, true)
		}
	}
}
