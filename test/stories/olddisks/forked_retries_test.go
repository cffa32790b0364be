package olddisks

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A write is lost by a recovery on old disks, and its client makes it again once the tenant has moved. The disks that
// have the first attempt are then kept. The side that gives way wrote the tenant in both logs, so the first item of
// the retry's own log comes long after the two sides parted.
func TestARetryOnTheSideOfAForkThatGivesWayIsSupersededByItsFirstAttempt(t *testing.T) {
	t.Parallel()
	for _, home := range []pb.Region{East, West} {
		t.Run("from "+home.Name(), func(t *testing.T) {
			order := func() *pb.Request { return Put("acme", "order", "1", "order-1") }
			c := NewCluster(t)
			c.Create("acme", home)
			c.Converge()
			oldEast, oldWest := c.Disks(East), c.Disks(West)
			c.Must(home, order())
			last := c.Must(home, InBoth("acme", "shared")).GetCommit()
			c.Converge()
			laterWest := c.Disks(West)

			c.Kill(East)
			c.RestartWith(West, oldWest)
			c.RestartWith(East, oldEast)
			c.Recover()
			c.Converge()
			c.Must(home, Put("acme", "other", "1", ""))
			c.Must(home, Move(home.Other(), "acme"))
			c.AwaitOwner("acme", home.Other())
			c.Must(home.Other(), order())
			c.Converge()

			c.Kill(East)
			c.RestartWith(West, laterWest)
			c.StartRegion(East)
			c.RecoverKeeping(West)

			Equal(c, "the ledger", c.Outline(), "open unknown, superseded")
			c.Must(West, Force(c.ItemsFor("order")[0].Id))
			Equal(c, "the tenant's last write", c.Tenant(West, "acme").Seq, last.Seq)
		})
	}
}
