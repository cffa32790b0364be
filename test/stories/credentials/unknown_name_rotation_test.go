package credentials

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The name is made in West during a cut, and its secret leaks. An operator rotates it in East, which has not heard of it.
func TestARotationOfANameThatTheRegionLacksIsProvisional(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Sever()
	c.Must(West, PutCredential("shop", "leaked"))
	rotation := c.Do(East, PutCredential("shop", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && !rotation.GetDone().GetProvisional() && c.Nodes[West][0].Verdict("leaked") == "honoured" {
		t.Fatal("the rotation was not called provisional, and the old secret is still honoured")
	}
}

// Each region makes the name in a cut. Only one secret survives, and only its maker may be told that it is final.
// The calendars decide which is the later, so it is told with either region's ahead.
func TestOfTwoPutsInACutOnlyTheOneThatPrevailsBecomesFinal(t *testing.T) {
	secrets := map[pb.Region]string{West: "first", East: "second"}
	for _, ahead := range []pb.Region{East, West} {
		t.Run(ahead.Name(), func(t *testing.T) {
			c := WithCredentials(t, 3)
			for _, n := range c.EveryNode() { // each starts with a wrong one
				n.Machine.WallError += c.Nodes[East][0].Machine.Wall().Sub(n.Machine.Wall())
			}
			for _, n := range c.Nodes[ahead] {
				n.Machine.WallError += time.Minute
			}
			putIn := func(region pb.Region) *pb.Response { return c.Do(region, PutCredential("shop", secrets[region])) }
			Equal(c, "that a new name over the link is provisional", c.Must(East, PutCredential("other", "new")).GetDone().GetProvisional(), false)
			c.Sever()
			Equal(c, "that West's is provisional", putIn(West).GetDone().GetProvisional(), true)
			c.Run(time.Second)
			Equal(c, "that East's is provisional", putIn(East).GetDone().GetProvisional(), true)
			c.Heal()
			c.Run(5 * time.Second)
			repeat := putIn(ahead).GetDone()
			Equal(c, "that the repeat of the later is final", repeat != nil && !repeat.Provisional, true)
			Equal(c, "that the repeat of the earlier is refused", putIn(ahead.Other()).GetError() != nil, true)
			c.ExpectVerdict(c.EveryNode(), secrets[ahead], "honoured")
		})
	}
}
