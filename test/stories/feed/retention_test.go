package feed

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func reachIs(c *Cluster, least, most time.Duration) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		if reach := c.Status(region).LogReachSeconds; reach < least.Seconds() || reach > most.Seconds() {
			c.Fatalf("the logs of %s reach back %v s, and not from %v to %v", region.Name(), reach, least, most)
		}
	}
}

func TestByDefaultAConsumerMayPauseForLongButAPurgeDoesNotWait(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("gone", East)
	k := followAll(c)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(15 * time.Minute)
	reachIs(c, 14*time.Minute, c.Now())
	k.gets(West, "acme 1")

	c.Must(East, Put("gone", "a", `"zqxjkvw"`, ""))
	gone := &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "gone"}}}
	deletion := c.Ended(East, c.Begin(East, gone), "done")
	c.Run(limits.BriefRetention + 2*time.Minute)
	Equal(c, "that it is purged", c.Must(East, GetOperation(deletion.Id)).GetOperation().GetPurged(), true)
	Equal(c, "that a disk has its document", c.OnAnyDisk("zqxjkvw"), false)
	reachIs(c, 0, limits.BriefRetention+2*time.Minute)
}

func TestLongLogsAreTrimmedOnTimeThoughTheyKeepFewMilestones(t *testing.T) {
	const retention = 15 * time.Minute // of 90 ticks
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention = retention })
	c.Create("acme", East)
	var cursors []string
	k := followAll(c)
	for range 20 {
		cursors = append(cursors, k.q.Cursor)
		c.Must(East, Put("acme", "a", "1", ""))
		c.Run(time.Minute)
		k.drain(East)
	}
	reachIs(c, retention, retention+time.Minute)
	for i, want := range map[int]pb.Code{3: pb.Code_CODE_TRIMMED, 6: 0} {
		answer := c.Do(West, changes(&pb.ChangesRequest{Cursor: cursors[i], FailOnGap: true}))
		Equal(c, fmt.Sprint("the answer to a cursor of ", 20-i, " minutes ago"), answer.GetError().GetCode(), want)
	}
}

func TestLongLogsGiveTheirRoomUpBeforeAnyWriteIsRefused(t *testing.T) {
	const total = 64 << 20
	c := NewCluster(t, WithOneLog)
	c.FollowFiles(total)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(8 * time.Minute)
	reachIs(c, 7*time.Minute, c.Now())
	for free := int64(total / 4); c.Status(East).LogReachSeconds > 7*60; free -= total / 100 {
		c.FillDisks(East, total, free)
		c.Run(11 * time.Second)
		c.Must(East, Put("acme", "a", "2", ""))
		c.ClearDisks(East)
	}
}
