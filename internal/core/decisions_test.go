package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The link fails just as a discard is sent, and West dies. The discard must either be refused or stand.
func TestADiscardIsAcknowledgedOnlyOnceBothRegionsHaveIt(t *testing.T) {
	t.Parallel()
	for name, crosses := range map[string]bool{"control": true, "stranded": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.strand("acme", put("acme", "refund", "100", ""))
			c.bringBack(east)
			id := c.ledger(west)[0].Id
			if !crosses {
				c.sever()
			}
			if c.do(west, resolve(id, true)).GetError() != nil {
				return
			}
			c.Run(time.Second)
			c.kill(west)
			c.awaitOwner("acme", east)
			c.bringBack(west)
			item, takeover := c.ledger(east)[0], c.takeovers(east)[1]
			c.replayAll(east)
			if got := c.document("acme", "refund"); got != "" {
				t.Fatalf("the discard was acknowledged, and a replay of all has made the write.\nThe item was %v\nThe takeover: %v", item, takeover)
			}
		})
	}
}

// East files its stranded writes before it sends them to West, which decides on them.
func TestAnItemOnItsWayToTheOwnerIsNotSaidNotToExist(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	var writes []*pb.Request
	for i := range 8 {
		writes = append(writes, largePut("acme", i, ""))
	}
	c.strand("acme", writes...)
	c.heal()
	c.narrowLink(1 << 20)
	c.start(east)
	var page *pb.ListStrandedResponse
	c.eventually("East lists its stranded writes", func() bool {
		page = c.do(east, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}}).GetListStranded()
		return len(page.GetItems()) > 0
	})
	last := page.Items[len(page.Items)-1]
	c.eventually("the replay is made", func() bool {
		e := c.do(east, resolve(last.Id, false)).GetError()
		if e.GetCode() == pb.Code_CODE_NOT_FOUND {
			t.Fatalf("East listed the item of seq %d, and answers its replay: %v", last.Seq, e)
		}
		return e == nil
	})
}

// docs/api.md: with another home "it may be somebody else's tenant, so the writes wait until the creation is replayed by force".
func TestForceDoesNotPutAWriteIntoATenantWithAnotherHome(t *testing.T) {
	c := newCluster(t)
	name := c.strandTenant()
	c.must(west, creation(name, west))
	c.bringBack(east)
	equal(c, "the ledger", c.outline(), "open tenant, open earlier, open earlier, open earlier")
	if c.do(west, force(c.ledger(west)[1].Id)).GetError() == nil {
		t.Fatalf("the other tenant now has a=%s, and the items are: %s", c.document(name, "a"), c.outline())
	}
}

// reseedWithoutAnItem strands a put of "x" and then a put of another key, or of "x" again, whose item then refers to the first for
// what it overwrote. West loses the first item on its three replicas, and re-seeds an empty East without it. East is given its tenant back.
func reseedWithoutAnItem(t *testing.T, secondKey string) (c *cluster, second string) {
	c = stockedOnATinyBudget(t)
	c.strand("acme", put("acme", "x", scrambled("x"), ""), put("acme", secondKey, "2", ""))
	c.bringBack(east)
	second = c.ledger(west)[1].Id
	c.putFiller(west, 100)
	c.checkpoint()
	c.putFiller(west, 30)
	c.checkpoint()
	c.kill(east)
	c.spoilEverywhere("x", west)
	for range 3 {
		c.do(west, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(70 * time.Second)
	c.restartWith(east, nil)
	c.Run(2 * time.Minute)
	c.kill(west)
	c.Run(10 * time.Second)
	c.do(east, confirmDown(west))
	c.awaitOwner("acme", east)
	return c, second
}

func TestAnItemIsListedAndDiscardedThoughTheOneThatItOverwroteIsLost(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"control, another record": "y", "the same record": "x"} {
		t.Run(name, func(t *testing.T) {
			c, second := reseedWithoutAnItem(t, key)
			list := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}}
			if refusal := c.do(east, list).GetError(); refusal != nil {
				t.Errorf("East, which has no damage, cannot list its ledger: %v", refusal)
			}
			for range 3 { // A caller that gets no answer tries again.
				c.sendAll(c.next(east), resolve(second, true))
				c.Run(3 * time.Second)
			}
			for _, n := range c.nodes[east] {
				if n.machine.Dead() {
					t.Errorf("the discard of the intact item has ended the process of %s", n.name)
				}
			}
		})
	}
}

// The discard is saved in West alone, so its outcome is unknown. It takes effect once East has filed it.
func TestAStrandedDiscardIsMadeAgain(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "refund", "100", ""))
	c.bringBack(east)
	c.cut()
	c.expect(pb.Code_CODE_UNAVAILABLE, west, resolve(c.ledger(west)[0].Id, true))
	c.kill(west)
	c.awaitOwner("acme", east)
	c.bringBack(west)
	equal(c, "the ledger", c.outline(), "discarded")
	equal(c, "who discarded it", c.ledger(east)[0].ResolvedBy, "test")
}

func TestAStrandedQuotaIsMadeAgainUnlessThereWasALaterOne(t *testing.T) {
	for later, want := range map[bool]uint64{false: 20, true: 30} {
		t.Run(fmt.Sprint("a later one: ", later), func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			if c.strand("acme", setQuota("acme", new(uint64(10))), setQuota("acme", new(uint64(20)))); later {
				c.must(west, setQuota("acme", new(uint64(30))))
			}
			c.bringBack(east)
			for _, region := range []pb.Region{east, west} {
				equal(c, "the quota", c.tenant(region, "acme").GetMaxBytes(), want)
				equal(c, "who is named", fmt.Sprint(c.takeovers(region)[0].UndoneSettingsOf), "[acme]")
			}
		})
	}
}

func TestAnItemThatWouldPassAQuotaSaysSo(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "a", "1234567890", ""))
	c.bringBack(east)
	c.must(west, setQuota("acme", new(uint64(5))))
	equal(c, "the ledger", c.outline(), "open quota")
	c.expect(pb.Code_CODE_QUOTA_EXCEEDED, west, force(c.ledger(west)[0].Id))
	c.must(west, setQuota("acme", nil))
	equal(c, "the ledger", c.outline(), "open")
}

// West has an item of an earlier takeover, and discards it while East is deposed. East then takes over without having heard of that.
func TestADiscardIsNotAcknowledgedWhileADeposedRegionCouldStillReplayItsWrite(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "refund", "100", ""))
	c.bringBack(east)
	id := c.ledger(west)[0].Id
	c.isolate(east)
	c.eventually("East is deposed again", func() bool { return c.status(west).Deposed == east })
	c.Run(5 * time.Second)
	acknowledged := c.do(west, resolve(id, true)).GetError() == nil
	equal(c, "the item in West", c.ledger(west)[0].State, pb.StrandedState_STRANDED_STATE_DISCARDED)

	c.kill(west)
	c.witness.Kill()
	c.heal()
	c.Run(30 * time.Second)
	c.must(east, confirmWitnessStoppedToo(west))
	c.awaitOwner("acme", east)
	if replayed := c.do(east, resolve(id, false)).GetError() == nil; acknowledged && replayed {
		t.Fatal("the discard was acknowledged, and a replay without force has made the write")
	}
}

// A takeover names only the first few tenants of a shard whose settings it undid. The others get theirs back all the same.
func TestStrandedQuotasAreMadeAgainForMoreTenantsThanATakeoverNames(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	var quotas []*pb.Request
	for i := range limits.NamedTenants + 5 {
		c.create(fmt.Sprint("shop-", i), east)
		quotas = append(quotas, setQuota(fmt.Sprint("shop-", i), new(uint64(10))))
	}
	c.strand("shop-0", quotas...)
	c.bringBack(east)
	for i := range quotas {
		equal(c, "the quota", c.tenant(east, fmt.Sprint("shop-", i)).GetMaxBytes(), 10)
	}
}

// West takes over in turn before East has heard of its stranded discard. So West finds that itself, as it goes through its ledger.
func TestAStrandedDiscardThatIsFoundInTheLedgerKeepsItsActor(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "refund", "100", ""))
	c.bringBack(east)
	c.cut()
	c.expect(pb.Code_CODE_UNAVAILABLE, west, resolve(c.ledger(west)[0].Id, true))
	for _, n := range c.nodes[west] {
		n.crash()
	}
	c.awaitOwner("acme", east)
	c.heal()
	c.start(west)
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	undone := func() bool {
		for s := range c.nodes[west][0].core.Replicas {
			if a := s.ShardState(); s.ID == pb.ShardOf("acme", 2) && len(a.GetOutbox().GetStrandings()) > 0 && a.Phase == ownership.Phase_PHASE_SOUND {
				return true
			}
		}
		return false
	}
	if !c.RunUntil(time.Minute, undone) {
		t.Fatal("West never undid the discard")
	}
	c.kill(east)
	c.Run(10 * time.Second)
	c.must(west, confirmDown(east))
	c.eventually("West has taken over", func() bool { return c.do(west, put("acme", "other", "1", "")).GetError() == nil })
	c.bringBack(east)
	c.eventually("the discard is made again", func() bool { return c.outline() == "discarded" })
	equal(c, "who discarded it", c.ledger(west)[0].ResolvedBy, "test")
}
