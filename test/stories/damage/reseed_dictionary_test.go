package damage

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East has lost its disks, and the only sound copies in West are on a node that is down.
func TestAReseedGoesOnWithoutALostDictionaryAndTakesItWhenItIsFound(t *testing.T) {
	c := Stocked(t)
	c.ShareDictionary("old")
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	holder := c.Nodes[West][2]
	holder.Kill()
	for _, n := range c.Nodes[West][:2] {
		c.SpoilText(n, "oldwarehouse")
	}
	c.RestartWith(East, nil)
	c.Run(3 * time.Minute)
	c.Converge()
	c.FailBack("acme")

	c.ReadsEverywhere(East, "e", Scrambled("e"))
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme", "old7", ""))
	merge := Put("acme", "old7", `{"paid":true}`, "")
	merge.GetCommit().Ops[0].Merge = true
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, merge)
	c.Must(East, Put("acme", "old8", Shaped("old", 1000), ""))
	Equal(c, "that an alarm names it", c.HasAlarm(East, "a dictionary of tenant acme"), true)

	c.StartNode(West, holder, holder.Disk)
	c.Run(3 * time.Minute)
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "old7", Shaped("old", 7))
		c.ReadsEverywhere(region, "old8", Shaped("old", 1000))
		Equal(c, "that the alarm stays", c.HasAlarm(region, "a dictionary of tenant acme"), false)
	}
}
