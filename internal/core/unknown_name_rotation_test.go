package core_test

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The name is made in West during a cut, and its secret leaks. An operator rotates it in East, which has not heard of it.
func TestARotationOfANameThatTheRegionLacksIsProvisional(t *testing.T) {
	c := withCredentials(t, 3)
	c.sever()
	c.must(west, putCredential("shop", "leaked"))
	rotation := c.do(east, putCredential("shop", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && !rotation.GetDone().GetProvisional() && c.nodes[west][0].verdict("leaked") == "honoured" {
		t.Fatal("the rotation was not called provisional, and the old secret is still honoured")
	}
}

// Each region makes the name in a cut. Only one secret survives, and only its maker may be told that it is final.
// The calendars decide which is the later, so it is told with either region's ahead.
func TestOfTwoPutsInACutOnlyTheOneThatPrevailsBecomesFinal(t *testing.T) {
	secrets := map[pb.Region]string{west: "first", east: "second"}
	for _, ahead := range []pb.Region{east, west} {
		t.Run(ahead.Name(), func(t *testing.T) {
			c := withCredentials(t, 3)
			for _, n := range c.everyNode() { // each starts with a wrong one
				n.machine.WallError += c.nodes[east][0].machine.Wall().Sub(n.machine.Wall())
			}
			for _, n := range c.nodes[ahead] {
				n.machine.WallError += time.Minute
			}
			putIn := func(region pb.Region) *pb.Response { return c.do(region, putCredential("shop", secrets[region])) }
			equal(c, "that a new name over the link is provisional", c.must(east, putCredential("other", "new")).GetDone().GetProvisional(), false)
			c.sever()
			equal(c, "that West's is provisional", putIn(west).GetDone().GetProvisional(), true)
			c.Run(time.Second)
			equal(c, "that East's is provisional", putIn(east).GetDone().GetProvisional(), true)
			c.heal()
			c.Run(5 * time.Second)
			repeat := putIn(ahead).GetDone()
			equal(c, "that the repeat of the later is final", repeat != nil && !repeat.Provisional, true)
			equal(c, "that the repeat of the earlier is refused", putIn(ahead.Other()).GetError() != nil, true)
			c.expectVerdict(c.everyNode(), secrets[ahead], "honoured")
		})
	}
}
