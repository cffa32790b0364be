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
	reachIs(c, 20*time.Minute, c.Now())
}

// purge deletes a tenant, and waits until no file has it.
func purge(c *Cluster, tenant string) {
	c.Helper()
	deletion := c.Ended(East, beginDeletion(c, East, tenant), "done")
	c.Run(limits.BriefRetention + time.Minute)
	c.Eventually("it is purged", func() bool { return c.Must(East, GetOperation(deletion.Id)).GetOperation().GetPurged() })
}

func TestAPurgeCostsTheNeighboursNoneOfTheirFeed(t *testing.T) {
	const secret, retention = "zqxjkvw", 20 * time.Minute
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention, config.UndoStepEntries = retention, 2 })
	c.Create("acme", East)
	c.Create("gone", East)
	c.Create("next", West)
	k, late := followAll(c), followAll(c)
	index := &pb.PutIndexRequest{Tenant: "gone", Name: "by-word", Definition: &pb.IndexDefinition{Fields: []string{"/word"}}}
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("gone", secret, `{"word":"`+secret+`"}`, secret))
	c.Must(East, &pb.Request{Body: &pb.Request_PutIndex{PutIndex: index}})
	c.Converge()
	c.Strand("acme", Put("gone", "stranded", `"`+secret+`"`, ""))
	c.BringBack(East)
	c.Must(West, Put("acme", "a", "2", ""))
	purge(c, "gone")
	Equal(c, "that a disk has its document", c.OnAnyDisk(secret), false)

	createAgain(c, "gone")
	purge(c, "next")
	for _, region := range []pb.Region{East, West} {
		k := k.clone()
		k.gets(region, "acme 1, acme 2, deleted gone, reset gone 0, gone 1, deleted next")
		k.equalsStore(region)
	}
	for _, entry := range c.Must(East, ReadLog(0, "")).GetReadLog().Items {
		if entry.Kind == "write" {
			Equal(c, fmt.Sprint("that ", entry, " is erased"), entry.Erased, len(entry.Ops) == 0)
		}
	}

	c.Run(retention + 2*time.Minute)
	late.q.FailOnGap = true
	c.Expect(pb.Code_CODE_TRIMMED, East, changes(late.q))
}

func TestARegionOnOldDisksIsSentNoBlankedWrite(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("gone", East)
	c.Converge()
	old := c.Disks(West)
	c.Must(East, Put("gone", "a", `"zqxjkvw"`, ""))
	c.Must(East, Put("acme", "a", "1", ""))
	k := followAll(c)
	c.Must(East, Put("acme", "a", "2", ""))
	purge(c, "gone")
	c.RestartWith(West, old)
	c.Attend()
	c.Converge()
	Equal(c, "that West was re-seeded", len(c.Takeovers(East)) > 0, true)
	k.gets(West, "acme 2, deleted gone")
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
