package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// noise returns a document that compresses to no less than size.
func noise(seed, size int) string {
	document := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(document)
	return fmt.Sprintf(`"%x"`, document)
}

// orphanReseed has West die while it re-seeds East's shard of acme, some time after that began, and
// East take over in turn. It returns the tokens of a write from before East was deposed, and of one from after.
func (c *cluster) orphanReseed(after time.Duration) (early, late string) {
	c.create("acme", east)
	early = c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	c.converge()
	c.isolate(east)
	c.awaitOwner("acme", west)
	for i := range 30 { // so that the snapshot has many pieces
		late = c.must(west, put("acme", fmt.Sprint(i), noise(i, 100_000), "")).GetCommit().Token
	}
	c.Run(5 * time.Second)

	asked := false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		asked = asked || topic == machine.TopicSeed
	}
	c.heal()
	c.RunUntil(time.Minute, func() bool { return asked })
	c.Run(after)
	c.kill(west)
	c.Run(10 * time.Second)
	failover := c.must(east, confirmDown(west)).GetOperation()
	c.Run(10 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "2", ""))
	failover = c.must(east, &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: failover.Id}}}).GetOperation()
	equal(c, "that the failover says what it waits for", strings.Contains(failover.Detail, "homeport recover"), true)
	equal(c, "that the status says so too", c.waitsFor(east, pb.WaitTakeoverHeldBack), true)
	return early, late
}

func (c *cluster) vouchForDisks(region pb.Region) {
	c.must(region, vouch("disks"))
	c.Run(time.Second)
	if !slices.ContainsFunc(c.takeovers(region), func(t *pb.Takeover) bool { return len(t.LossWindows) > 0 }) {
		c.Fatalf("%s reports no loss window", region.Name())
	}
}

func tinyBudget(config *core.Config) {
	config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000
}

const beforeTheSnapshot, amidTheSnapshot = 0, 400 * time.Millisecond

func TestAVouchLetsAnOrphanedReseedGoOnWithItsRecords(t *testing.T) {
	for _, after := range []time.Duration{beforeTheSnapshot, amidTheSnapshot} {
		t.Run(after.String(), func(t *testing.T) {
			c := newCluster(t, tinyBudget)
			early, late := c.orphanReseed(after)
			c.vouchForDisks(east)
			c.must(east, get("acme", "a", early))
			c.expect(pb.Code_CODE_NOT_FOUND, east, get("acme", "0", ""))
			next := c.must(east, put("acme", "b", "1", "")).GetCommit()
			equal(c, "epoch and seq", [2]uint64{next.Epoch, next.Seq}, [2]uint64{32_003, 2})

			c.restartWith(west, nil)
			c.converge()
			for _, region := range []pb.Region{east, west} {
				c.must(region, get("acme", "a", early))
				c.expect(pb.Code_CODE_NOT_FOUND, region, get("acme", "0", ""))
				c.expect(pb.Code_CODE_LOST, region, get("acme", "a", late))
			}
		})
	}
}

func TestASurvivorThatWasGivenUpTooSoonKeepsItsWrites(t *testing.T) {
	for _, after := range []time.Duration{beforeTheSnapshot, amidTheSnapshot} {
		t.Run(after.String(), func(t *testing.T) {
			c := newCluster(t, tinyBudget)
			early, late := c.orphanReseed(after)
			c.vouchForDisks(east)
			c.must(east, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "acme", Home: east}}})
			meanwhile := c.must(east, put("acme", "b", "1", "")).GetCommit().Token

			c.start(west)
			c.converge()
			for _, region := range []pb.Region{east, west} {
				c.must(region, get("acme", "a", early))
				c.must(region, get("acme", "29", late))
				equal(c, "the ledger's token", c.ledger(region)[0].Token, meanwhile)
			}
		})
	}
}

// East rejoins, but is cut off before West hears of that, and stays away past the log's budget.
func TestAReseedAfterAnUnheardRejoinUsesNoOffsetAgain(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = time.Hour, 1000 })
	c.create("acme", east)
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.eventually("east has rejoined", func() bool { return c.tenant(east, "acme").GetOwner() == west })
	c.isolate(east)
	_, others := c.leaderOf(east, "acme")
	for _, n := range others { // On proved disks, which begins an incarnation and needs nobody's word.
		n.crash()
		c.startNode(east, n, n.disk)
	}
	c.Run(5 * time.Second)
	page := c.must(east, readLog(0, "")).GetReadLog()
	c.overspend(west, "acme")
	c.Run(20 * time.Second)
	c.heal()
	c.converge()
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	c.must(east, put("acme", "a", "1", ""))

	final := c.must(east, readLog(0, "")).GetReadLog().Items
	for i, entry := range page.Items {
		if i >= len(final) || final[i].Kind != entry.Kind {
			t.Fatalf("a reader was given %v, and the log is now %v", page.Items, final)
		}
	}
}
