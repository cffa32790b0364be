package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestStrandedWritesAreFiledUndoneAndResolved(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", `"saved"`, ""))
	c.converge()
	c.cut()
	token := c.must(east, put("acme", "a", `"first"`, "")).GetCommit().Token
	c.must(east, put("acme", "a", "", ""))
	c.must(east, put("acme", "b", `"retried early"`, "early"))
	c.must(east, put("acme", "c", `"retried late"`, "late"))
	c.must(east, put("acme", "d", `"unwanted"`, ""))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_STRANDED, west, get("acme", "a", token))
	retried := c.must(west, put("acme", "b", `"retried early"`, "early")).GetCommit()
	equal(c, "epoch and seq after the takeover", [2]uint64{retried.Epoch, retried.Seq}, [2]uint64{2, 2})

	c.heal()
	c.start(east)
	c.converge()
	c.expect(pb.Code_CODE_STRANDED, east, get("acme", "a", token))
	equal(c, "the record in east", string(c.must(east, get("acme", "a", "")).GetGet().Value), `"saved"`)
	c.must(east, put("acme", "c", `"retried late"`, "late"))
	items := c.ledger(west)
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, resolve(items[1].Id, false))
	for range 2 {
		c.must(east, resolve(items[0].Id, false))
		c.must(west, resolve(items[1].Id, false))
		c.must(west, resolve(items[4].Id, true))
	}
	c.expect(pb.Code_CODE_CONFLICT, west, resolve(items[4].Id, false))
	c.converge()

	var story string
	for _, item := range c.ledger(east) {
		op := item.Ops[0]
		story += fmt.Sprintf("%d %s [%s] [%s] [%s] %v\n", item.Seq, op.Key, op.Before, op.Value, op.Current, item.State)
	}
	equal(c, "the ledger", story, `2 a ["saved"] ["first"] [] STRANDED_STATE_REPLAYED
3 a ["first"] [] [] STRANDED_STATE_REPLAYED
4 b [] ["retried early"] ["retried early"] STRANDED_STATE_SUPERSEDED
5 c [] ["retried late"] ["retried late"] STRANDED_STATE_SUPERSEDED
6 d [] ["unwanted"] [] STRANDED_STATE_DISCARDED
`)
	equal(c, "stranded writes", c.takeovers(east)[0].StrandedWrites, 5)
	equal(c, "the ledger by state", c.ledgerByState(east), [4]int{0, 2, 1, 2})

	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	stale := put("acme", "a", "1", "")
	stale.GetCommit().Epoch = 1
	for _, region := range []pb.Region{east, west} {
		equal(c, "the current epoch", c.expect(pb.Code_CODE_STALE_EPOCH, region, stale).GetError().Epoch, epochsPerBump+3) // East had lost power
	}
	equal(c, "the next seq", c.must(east, put("acme", "a", "1", "")).GetCommit().Seq, 6)

	c.converge()
	c.restartWith(east, nil)
	c.converge()
	equal(c, "the ledger by state, after a re-seed", c.ledgerByState(east), [4]int{0, 2, 1, 2})
}

// ledgerByState counts the open, replayed, discarded and superseded items.
func (c *cluster) ledgerByState(region pb.Region) (counts [4]int) {
	for i := range counts {
		list := &pb.ListStrandedRequest{Kind: pb.KindAny, State: pb.StrandedState_STRANDED_STATE_OPEN + pb.StrandedState(i)}
		counts[i] = len(c.must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded().Items)
	}
	return counts
}

func TestARetryFindsItsItemOnReplicasThatDidNotFileIt(t *testing.T) {
	for _, how := range []string{"restarted", "re-seeded"} {
		t.Run(how, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.cut()
			c.must(east, put("acme", "a", "1", "once"))
			c.kill(east)
			c.awaitOwner("acme", west)
			c.heal()
			c.start(east)
			c.converge()

			for i := range 40 { // so that the store holds the item, and no log replays its filing
				c.must(west, put("acme", "large", noise(i, 250_000), ""))
			}
			c.converge()

			disks := c.disks(east)
			if how == "re-seeded" {
				disks = nil
			}
			c.restartWith(east, disks)
			c.converge()
			c.must(west, &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: east}}})
			c.awaitOwner("acme", east)
			c.must(east, put("acme", "a", "1", "once"))
			equal(c, "the item", c.ledger(east)[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
		})
	}
}

func TestRivalTakeoversEndWithOneOwnerAndHigherEpochs(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.create("bolt", west)
	c.cut()
	for _, region := range []pb.Region{east, west} {
		c.must(region, confirmDown(region.Other()))
	}
	c.awaitOwner("acme", west)
	c.awaitOwner("bolt", east)
	for _, region := range []pb.Region{east, west} {
		c.must(region, put("acme", "a", `"`+region.Name()+`"`, ""))
	}
	c.heal()
	c.converge()
	equal(c, "the record", string(c.must(west, get("acme", "a", "")).GetGet().Value), `"east"`)
	equal(c, "the epoch", c.tenant(west, "acme").Epoch, 3)
	equal(c, "the ledger's write", string(c.ledger(west)[0].Ops[0].Value), `"west"`)
}

func TestARegionThatLostItsDisksIsReseeded(t *testing.T) {
	for _, disks := range []string{"empty", "old"} {
		t.Run(disks, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			old := c.disks(east)
			if disks == "empty" {
				old = nil
			}
			saved := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
			c.converge()
			c.cut()
			lost := c.must(east, put("acme", "a", "2", "")).GetCommit().Token
			c.restartWith(east, old)
			c.heal()
			c.converge()
			for _, region := range []pb.Region{east, west} {
				equal(c, "the record", string(c.must(region, get("acme", "a", saved)).GetGet().Value), "1")
				c.expect(pb.Code_CODE_LOST, region, get("acme", "a", lost))
				if len(c.takeovers(region)[0].LossWindows) == 0 {
					t.Fatalf("%s reports no loss window", region.Name())
				}
			}
			written := c.must(east, put("acme", "a", "3", "")).GetCommit()
			equal(c, "epoch and seq", [2]uint64{written.Epoch, written.Seq}, [2]uint64{epochsPerBump + 2, 2})
		})
	}
}

func TestARegionThatStayedAwayPastTheBudgetIsSalvagedAndReseeded(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000 })
	c.create("acme", east)
	c.cut()
	token := c.must(east, put("acme", "a", `"stranded"`, "")).GetCommit().Token
	c.kill(east)
	c.awaitOwner("acme", west)
	for i := range 20 {
		c.must(west, put("acme", fmt.Sprint(i), fmt.Sprintf(`"%*d"`, 100_000, i), ""))
	}
	c.Run(5 * time.Second)
	c.expect(pb.Code_CODE_TRIMMED, west, &pb.Request{Body: &pb.Request_ReadLog{
		ReadLog: &pb.ReadLogRequest{Origin: west, Shard: pb.ShardOf("acme", 2), After: new(uint64(10))},
	}})
	c.heal()
	c.start(east)
	c.converge()
	equal(c, "the ledger's length", len(c.ledger(east)), 1)
	equal(c, "the ledger's token", c.ledger(east)[0].Token, token)
	equal(c, "loss windows", len(c.takeovers(east)[0].LossWindows), 0)
	c.expect(pb.Code_CODE_STRANDED, east, get("acme", "a", token))
}

// East's shards rejoin while its directory stays silent. To reinstate it would be to take over again at once, and for ever.
func TestARegionIsReinstatedOnlyOnceItsDirectoryAnswers(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		return topic == machine.TopicGrant && e.UnmarshalVT(body) == nil && e.GetPing() == nil && e.GetPong() == nil
	})
	c.awaitOwner("acme", west)
	c.Run(30 * time.Second)
	equal(c, "the deposed region", c.status(west).Deposed, east)
	equal(c, "takeovers", len(c.takeovers(west)), 1)
	c.heal()
	c.converge()
}
