package takeovers

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestStrandedWritesAreFiledUndoneAndResolved(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", `"saved"`, ""))
	c.Converge()
	c.Cut()
	token := c.Must(East, Put("acme", "a", `"first"`, "")).GetCommit().Token
	c.Must(East, Put("acme", "a", "", ""))
	c.Must(East, Put("acme", "b", `"retried early"`, "early"))
	c.Must(East, Put("acme", "c", `"retried late"`, "late"))
	c.Must(East, Put("acme", "d", `"unwanted"`, ""))
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_STRANDED, West, Get("acme", "a", token))
	retried := c.Must(West, Put("acme", "b", `"retried early"`, "early")).GetCommit()
	Equal(c, "epoch and seq after the takeover", [2]uint64{retried.Epoch, retried.Seq}, [2]uint64{2, 2})

	c.Heal()
	c.StartRegion(East)
	c.Converge()
	c.Expect(pb.Code_CODE_STRANDED, East, Get("acme", "a", token))
	Equal(c, "the record in east", string(c.Must(East, Get("acme", "a", "")).GetGet().Value), `"saved"`)
	c.Must(East, Put("acme", "c", `"retried late"`, "late"))
	items := c.Ledger(West)
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Resolve(items[1].Id, false))
	for range 2 {
		c.Must(East, Resolve(items[0].Id, false))
		c.Must(West, Resolve(items[1].Id, false))
		c.Must(West, Resolve(items[4].Id, true))
	}
	c.Expect(pb.Code_CODE_CONFLICT, West, Resolve(items[4].Id, false))
	c.Converge()

	var story string
	for _, item := range c.Ledger(East) {
		op := item.Ops[0]
		story += fmt.Sprintf("%d %s [%s] [%s] [%s] %v\n", item.Seq, op.Key, op.Before, op.Value, op.Current, item.State)
	}
	Equal(c, "the ledger", story, `2 a ["saved"] ["first"] [] STRANDED_STATE_REPLAYED
3 a ["first"] [] [] STRANDED_STATE_REPLAYED
4 b [] ["retried early"] ["retried early"] STRANDED_STATE_SUPERSEDED
5 c [] ["retried late"] ["retried late"] STRANDED_STATE_SUPERSEDED
6 d [] ["unwanted"] [] STRANDED_STATE_DISCARDED
`)
	Equal(c, "stranded writes", c.Takeovers(East)[0].StrandedWrites, 5)
	Equal(c, "the ledger by state", ledgerByState(c, East), [4]int{0, 2, 1, 2})

	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	stale := Put("acme", "a", "1", "")
	stale.GetCommit().Epoch = 1
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the current epoch", c.Expect(pb.Code_CODE_STALE_EPOCH, region, stale).GetError().Epoch, EpochsPerBump+3) // East had lost power
	}
	Equal(c, "the next seq", c.Must(East, Put("acme", "a", "1", "")).GetCommit().Seq, 6)

	c.Converge()
	c.RestartWith(East, nil)
	c.Converge()
	Equal(c, "the ledger by state, after a re-seed", ledgerByState(c, East), [4]int{0, 2, 1, 2})
}

// ledgerByState counts the open, replayed, discarded and superseded items.
func ledgerByState(c *Cluster, region pb.Region) (counts [4]int) {
	for i := range counts {
		list := &pb.ListStrandedRequest{Kind: pb.KindAny, State: pb.StrandedState_STRANDED_STATE_OPEN + pb.StrandedState(i)}
		counts[i] = len(c.Must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded().Items)
	}
	return counts
}

func TestARetryFindsItsItemOnReplicasThatDidNotFileIt(t *testing.T) {
	for _, how := range []string{"restarted", "re-seeded"} {
		t.Run(how, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Cut()
			c.Must(East, Put("acme", "a", "1", "once"))
			c.Kill(East)
			c.AwaitOwner("acme", West)
			c.Heal()
			c.StartRegion(East)
			c.Converge()

			for i := range 40 { // so that the store holds the item, and no log replays its filing
				c.Must(West, Put("acme", "large", Noise(i, 250_000), ""))
			}
			c.Converge()

			disks := c.Disks(East)
			if how == "re-seeded" {
				disks = nil
			}
			c.RestartWith(East, disks)
			c.Converge()
			c.Must(West, &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: East}}})
			c.AwaitOwner("acme", East)
			c.Must(East, Put("acme", "a", "1", "once"))
			Equal(c, "the item", c.Ledger(East)[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
		})
	}
}

func TestRivalTakeoversEndWithOneOwnerAndHigherEpochs(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Cut()
	for _, region := range []pb.Region{East, West} {
		c.Must(region, ConfirmDown(region.Other()))
	}
	c.AwaitOwner("acme", West)
	c.AwaitOwner("bolt", East)
	for _, region := range []pb.Region{East, West} {
		c.Must(region, Put("acme", "a", `"`+region.Name()+`"`, ""))
	}
	c.Heal()
	c.Converge()
	Equal(c, "the record", string(c.Must(West, Get("acme", "a", "")).GetGet().Value), `"east"`)
	Equal(c, "the epoch", c.Tenant(West, "acme").Epoch, 3)
	Equal(c, "the ledger's write", string(c.Ledger(West)[0].Ops[0].Value), `"west"`)
}

func TestARegionThatLostItsDisksIsReseeded(t *testing.T) {
	for _, disks := range []string{"empty", "old"} {
		t.Run(disks, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			old := c.Disks(East)
			if disks == "empty" {
				old = nil
			}
			saved := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
			c.Converge()
			c.Cut()
			lost := c.Must(East, Put("acme", "a", "2", "")).GetCommit().Token
			c.RestartWith(East, old)
			c.Heal()
			c.Converge()
			for _, region := range []pb.Region{East, West} {
				Equal(c, "the record", string(c.Must(region, Get("acme", "a", saved)).GetGet().Value), "1")
				c.Expect(pb.Code_CODE_LOST, region, Get("acme", "a", lost))
				if len(c.Takeovers(region)[0].LossWindows) == 0 {
					t.Fatalf("%s reports no loss window", region.Name())
				}
			}
			written := c.Must(East, Put("acme", "a", "3", "")).GetCommit()
			Equal(c, "epoch and seq", [2]uint64{written.Epoch, written.Seq}, [2]uint64{EpochsPerBump + 2, 2})
		})
	}
}

func TestARegionThatStayedAwayPastTheBudgetIsSalvagedAndReseeded(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000 })
	c.Create("acme", East)
	c.Cut()
	token := c.Must(East, Put("acme", "a", `"stranded"`, "")).GetCommit().Token
	c.Kill(East)
	c.AwaitOwner("acme", West)
	for i := range 20 {
		c.Must(West, Put("acme", fmt.Sprint(i), fmt.Sprintf(`"%*d"`, 100_000, i), ""))
	}
	c.Run(5 * time.Second)
	c.Expect(pb.Code_CODE_TRIMMED, West, &pb.Request{Body: &pb.Request_ReadLog{
		ReadLog: &pb.ReadLogRequest{Origin: West, Shard: pb.ShardOf("acme", 2), After: new(uint64(10))},
	}})
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	Equal(c, "the ledger's length", len(c.Ledger(East)), 1)
	Equal(c, "the ledger's token", c.Ledger(East)[0].Token, token)
	Equal(c, "loss windows", len(c.Takeovers(East)[0].LossWindows), 0)
	c.Expect(pb.Code_CODE_STRANDED, East, Get("acme", "a", token))
}

// East's shards rejoin while its directory stays silent. To reinstate it would be to take over again at once, and for ever.
func TestARegionIsReinstatedOnlyOnceItsDirectoryAnswers(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		return topic == machine.TopicGrant && e.UnmarshalVT(body) == nil && e.GetPing() == nil && e.GetPong() == nil
	})
	c.AwaitOwner("acme", West)
	c.Run(30 * time.Second)
	Equal(c, "the deposed region", c.Status(West).Deposed, East)
	Equal(c, "takeovers", len(c.Takeovers(West)), 1)
	c.Heal()
	c.Converge()
}
