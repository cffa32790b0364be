package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// One replica in West falls behind before a write is stranded and filed. The shard's leader then dies.
// The third replica has the item, and answers the survey.
func TestOnlyALeaderCanCallTheLedgerComplete(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]bool{"control": false, "a replica is behind": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			_, followers := c.leaderOf(west, "acme")
			status := func() *pb.StatusResponse {
				return c.doAt(followers[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
			}
			c.cut()
			c.must(east, put("acme", "a", "1", ""))
			c.kill(east)
			if c.heal(); behind {
				c.starve(followers[0], machine.TopicRaft, machine.TopicSnapshot)
			}
			c.Run(15 * time.Second)
			c.start(east)
			c.Run(30 * time.Second)
			equal(c, "the open writes", status().StrandedOpen, 1)

			leader, _ := c.leaderOf(west, "acme")
			leader.crash()
			c.heal()
			for range 10 {
				if s := status(); s.StrandedOpen == 0 && s.StrandedComplete {
					t.Fatal("one write is open, and the status says that none is, and that this is complete")
				}
			}
		})
	}
}
