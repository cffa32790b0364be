package damage

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func deletionOf(tenant string) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: tenant}}}
}

// purge deletes a tenant, and searches the files for a document of it as soon as the operation says purged.
func purge(c *Cluster, tenant, document string) {
	c.Helper()
	o := c.Begin(West, deletionOf(tenant))
	c.Run(2 * time.Minute)
	c.Eventually("the operation says purged", func() bool {
		return c.Do(West, GetOperation(o.Id)).GetOperation().GetPurged()
	})
	Equal(c, "whether a file has the document", c.OnAnyDisk(document), false)
}

// reseedBesideALeaver has East go without acme's record "a", and perhaps the leaver's too. It returns East's sound disks.
func reseedBesideALeaver(t *testing.T, losesBoth bool) (*Cluster, []*memfs.FS) {
	c := NewCluster(t, TinyBudget, func(c *core.Config) { c.Shards, c.LogRetention = 1, 10*time.Second })
	c.Create("acme", East)
	c.Create("leaver", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.Must(East, Put("leaver", "z", Scrambled("z"), ""))
	c.PutFiller(East, 100)
	c.Checkpoint()
	c.Isolate(East)
	sound := c.Disks(East)
	c.SpoilEverywhere("a", East)
	if losesBoth {
		c.SpoilEverywhere("z", East, West)
		c.Do(West, Get("leaver", "z", ""))
	}
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	return c, sound
}

func TestAnOldBankThatHasNothingMakesWayForAPurge(t *testing.T) {
	c, _ := reseedBesideALeaver(t, false)
	purge(c, "leaver", Scrambled("z"))
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme", "a", ""))
}

func TestARecoveredRecordGoesWithItsTenantThoughAnotherStandInStays(t *testing.T) {
	c, sound := reseedBesideALeaver(t, true)
	c.Checkpoint()
	holder := c.Nodes[East][0]
	holder.Crash()
	recoverRecord(c, holder, sound[0], "z")
	c.Spoil(holder, "a") // It is in the same file.
	c.Run(5 * time.Second)
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.Nodes[East][1].Kill()
	c.StartNode(East, holder, holder.Disk)
	c.Run(3 * time.Minute)
	c.StartNode(East, c.Nodes[East][1], c.Nodes[East][1].Disk)
	c.Eventually("the record is back", func() bool { return c.Do(East, Get("leaver", "z", "")).GetGet() != nil })
	purge(c, "leaver", Scrambled("z"))
}

func TestAPurgeWaitsForTheNodeWhoseOldBankMayHaveARecord(t *testing.T) {
	c, sound := reseedBesideALeaver(t, false)
	c.Checkpoint()
	holder := c.Nodes[East][0]
	holder.Crash()
	recoverRecord(c, holder, sound[0], "a")
	c.Begin(West, deletionOf("leaver"))
	c.Run(3 * time.Minute)
	c.Spoil(holder, "z")
	c.SpoilLogs("z", East)
	Equal(c, "whether the other nodes keep their old banks", c.OnAnyDisk(Scrambled("z")), true)
	c.StartNode(East, holder, holder.Disk)
	c.Eventually("the next pass replaces the stand-in", func() bool { return c.InForce(East, "acme", "a") })
	c.AwaitRecordInBothRegions("a")
}
