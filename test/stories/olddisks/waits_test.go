package olddisks

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The shard's new history has no grant until its predecessor's has run out. A word counts before then, so it is asked for.
func TestTheStatusAsksForTheWordThatAShardWaitsFor(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, ManualFailover))
	c.Kill(West)
	c.Run(5 * time.Second)
	c.PowerCycle(c.Machines[East][:2])
	c.Run(2 * time.Second)
	Equal(c.Cluster, "that the status names the wait", c.WaitsFor(East, pb.WaitShardUnconfirmed), true)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, c.TenantName)
}
