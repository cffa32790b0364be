package core_test

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The link is cut, so that only East's own disks can have the write.
func TestAWriteSurvivesAPowerLossAtTheMomentOfItsAnswer(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	for i := range 5 {
		c.cut()
		c.slowDisks(east)
		token := c.must(east, put("acme", "a", fmt.Sprint(i), "")).GetCommit().Token
		c.restartWith(east, c.disks(east))
		c.heal()
		c.converge()
		equal(c, "the record", string(c.must(west, get("acme", "a", token)).GetGet().Value), fmt.Sprint(i))
	}
}

// It cannot tell that its disks are not old ones, which would show less than it has shown.
func TestARegionThatRestartsDuringACutAnswersNothing(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	old := c.disks(east)
	c.must(east, put("acme", "a", "1", ""))
	c.converge()
	c.cut()
	c.restartWith(east, old)
	c.Run(10 * time.Second)
	for range c.nodes[east] {
		c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
	}
}

// These disks lack only what never crossed the link, so they pass for sound, and offsets are used again.
func TestOldDisksNeverGiveOneTokenToTwoWrites(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	old := c.disks(east)
	lost := c.must(east, put("acme", "a", "1", "")).GetCommit()
	c.restartWith(east, old)
	c.heal()
	c.converge()
	if next := c.must(east, put("acme", "a", "2", "")).GetCommit(); next.Token == lost.Token || next.Etag == lost.Etag {
		t.Fatalf("%v follows %v", next, lost)
	}
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.expect(pb.Code_CODE_LOST, region, get("acme", "a", lost.Token))
	}
}
