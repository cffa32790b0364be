package mirroring

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// orphanReseed has West die while it re-seeds East's shard of acme, some time after that began, and
// East take over in turn. It returns the tokens of a write from before East was deposed, and of one from after.
func orphanReseed(c *Cluster, after time.Duration) (early, late string) {
	c.Create("acme", East)
	early = c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	c.Converge()
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	for i := range 30 { // so that the snapshot has many pieces
		late = c.Must(West, Put("acme", fmt.Sprint(i), Noise(i, 100_000), "")).GetCommit().Token
	}
	c.Run(5 * time.Second)

	asked := false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		asked = asked || topic == machine.TopicSeed
	}
	c.Heal()
	c.RunUntil(time.Minute, func() bool { return asked })
	c.Run(after)
	c.Kill(West)
	c.Run(10 * time.Second)
	failover := c.Must(East, ConfirmDown(West)).GetOperation()
	c.Run(10 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "2", ""))
	failover = c.Must(East, &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: failover.Id}}}).GetOperation()
	Equal(c, "that the failover says what it waits for", strings.Contains(failover.Detail, "homeport recover"), true)
	Equal(c, "that the status says so too", c.WaitsFor(East, pb.WaitTakeoverHeldBack), true)
	return early, late
}

const beforeTheSnapshot, amidTheSnapshot = 0, 400 * time.Millisecond

func TestAVouchLetsAnOrphanedReseedGoOnWithItsRecords(t *testing.T) {
	for _, after := range []time.Duration{beforeTheSnapshot, amidTheSnapshot} {
		t.Run(after.String(), func(t *testing.T) {
			c := NewCluster(t, TinyBudget)
			early, late := orphanReseed(c, after)
			c.VouchForDisks(East)
			c.Must(East, Get("acme", "a", early))
			c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "0", ""))
			next := c.Must(East, Put("acme", "b", "1", "")).GetCommit()
			Equal(c, "epoch and seq", [2]uint64{next.Epoch, next.Seq}, [2]uint64{32_003, 2})

			c.RestartWith(West, nil)
			c.Converge()
			for _, region := range []pb.Region{East, West} {
				c.Must(region, Get("acme", "a", early))
				c.Expect(pb.Code_CODE_NOT_FOUND, region, Get("acme", "0", ""))
				c.Expect(pb.Code_CODE_LOST, region, Get("acme", "a", late))
			}
		})
	}
}

func TestASurvivorThatWasGivenUpTooSoonKeepsItsWrites(t *testing.T) {
	for _, after := range []time.Duration{beforeTheSnapshot, amidTheSnapshot} {
		t.Run(after.String(), func(t *testing.T) {
			c := NewCluster(t, TinyBudget)
			early, late := orphanReseed(c, after)
			c.VouchForDisks(East)
			c.Must(East, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "acme", Home: East}}})
			meanwhile := c.Must(East, Put("acme", "b", "1", "")).GetCommit().Token

			c.StartRegion(West)
			c.Converge()
			for _, region := range []pb.Region{East, West} {
				c.Must(region, Get("acme", "a", early))
				c.Must(region, Get("acme", "29", late))
				Equal(c, "the ledger's token", c.Ledger(region)[0].Token, meanwhile)
			}
		})
	}
}

// East rejoins, but is cut off before West hears of that, and stays away past the log's budget.
func TestAReseedAfterAnUnheardRejoinUsesNoOffsetAgain(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = time.Hour, 1000 })
	c.Create("acme", East)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Eventually("east has rejoined", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	c.Isolate(East)
	_, others := c.LeaderOf(East, "acme")
	for _, n := range others { // On proved disks, which begins an incarnation and needs nobody's word.
		n.Crash()
		c.StartNode(East, n, n.Disk)
	}
	c.Run(5 * time.Second)
	page := c.Must(East, ReadLog(0, "")).GetReadLog()
	c.Overspend(West, "acme")
	c.Run(20 * time.Second)
	c.Heal()
	c.Converge()
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))

	final := c.Must(East, ReadLog(0, "")).GetReadLog().Items
	for i, entry := range page.Items {
		if i >= len(final) || final[i].Kind != entry.Kind {
			t.Fatalf("a reader was given %v, and the log is now %v", page.Items, final)
		}
	}
}
