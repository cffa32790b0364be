package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The link fails just as a discard is sent, and West dies. The discard must either be refused or stand.
func TestADiscardIsAcknowledgedOnlyOnceBothRegionsHaveIt(t *testing.T) {
	t.Parallel()
	for name, crosses := range map[string]bool{"control": true, "stranded": false} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Strand("acme", Put("acme", "refund", "100", ""))
			c.BringBack(East)
			id := c.Ledger(West)[0].Id
			if !crosses {
				c.Sever()
			}
			if c.Do(West, Resolve(id, true)).GetError() != nil {
				return
			}
			c.Run(time.Second)
			c.Kill(West)
			c.AwaitOwner("acme", East)
			c.BringBack(West)
			item, takeover := c.Ledger(East)[0], c.Takeovers(East)[1]
			c.ReplayAll(East)
			if got := c.Document("acme", "refund"); got != "" {
				t.Fatalf("the discard was acknowledged, and a replay of all has made the write.\nThe item was %v\nThe takeover: %v", item, takeover)
			}
		})
	}
}

// East files its stranded writes before it sends them to West, which decides on them.
func TestAnItemOnItsWayToTheOwnerIsNotSaidNotToExist(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	var writes []*pb.Request
	for i := range 8 {
		writes = append(writes, LargePut("acme", i, ""))
	}
	c.Strand("acme", writes...)
	c.Heal()
	c.NarrowLink(1 << 20)
	c.StartRegion(East)
	var page *pb.ListStrandedResponse
	c.Eventually("East lists its stranded writes", func() bool {
		page = c.Do(East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}}).GetListStranded()
		return len(page.GetItems()) > 0
	})
	last := page.Items[len(page.Items)-1]
	c.Eventually("the replay is made", func() bool {
		e := c.Do(East, Resolve(last.Id, false)).GetError()
		if e.GetCode() == pb.Code_CODE_NOT_FOUND {
			t.Fatalf("East listed the item of seq %d, and answers its replay: %v", last.Seq, e)
		}
		return e == nil
	})
}

// journal/details/the-ledger.md: with another home "it may be somebody else's tenant, so the writes wait until the creation is replayed by force".
func TestForceDoesNotPutAWriteIntoATenantWithAnotherHome(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		name := c.StrandTenant()
		c.Must(West, Creation(name, West))
		c.BringBack(East)
		Equal(c, "the ledger", c.Outline(), "open tenant, open earlier, open earlier, open earlier")
		if c.Do(West, Force(c.Ledger(West)[1].Id)).GetError() == nil {
			t.Fatalf("the other tenant now has a=%s, and the items are: %s", c.Document(name, "a"), c.Outline())
		}
	})
}

// reseedWithoutAnItem strands a put of "x" and then a put of another key, or of "x" again, whose item then refers to the first for
// what it overwrote. West loses the first item on its three replicas, and re-seeds an empty East without it. East is given its tenant back.
func reseedWithoutAnItem(t *testing.T, secondKey string) (c *Cluster, second string) {
	c = StockedOnATinyBudget(t)
	c.Strand("acme", Put("acme", "x", Scrambled("x"), ""), Put("acme", secondKey, "2", ""))
	c.BringBack(East)
	second = c.Ledger(West)[1].Id
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.PutFiller(West, 30)
	c.Checkpoint()
	c.Kill(East)
	c.SpoilEverywhere("x", West)
	for range 3 {
		c.Do(West, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(70 * time.Second)
	c.RestartWith(East, nil)
	c.Run(2 * time.Minute)
	c.Kill(West)
	c.Run(10 * time.Second)
	c.Do(East, ConfirmDown(West))
	c.AwaitOwner("acme", East)
	return c, second
}

func TestAnItemIsListedAndDiscardedThoughTheOneThatItOverwroteIsLost(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"control, another record": "y", "the same record": "x"} {
		t.Run(name, func(t *testing.T) {
			c, second := reseedWithoutAnItem(t, key)
			list := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}}
			if refusal := c.Do(East, list).GetError(); refusal != nil {
				t.Errorf("East, which has no damage, cannot list its ledger: %v", refusal)
			}
			for range 3 { // A caller that gets no answer tries again.
				c.SendAll(c.Next(East), Resolve(second, true))
				c.Run(3 * time.Second)
			}
			for _, n := range c.Nodes[East] {
				if n.Machine.Dead() {
					t.Errorf("the discard of the intact item has ended the process of %s", n.Name)
				}
			}
		})
	}
}

// The discard is saved in West alone, so its outcome is unknown. It takes effect once East has filed it.
func TestAStrandedDiscardIsMadeAgain(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "refund", "100", ""))
	c.BringBack(East)
	c.Cut()
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, Resolve(c.Ledger(West)[0].Id, true))
	c.Kill(West)
	c.AwaitOwner("acme", East)
	c.BringBack(West)
	Equal(c, "the ledger", c.Outline(), "discarded")
	Equal(c, "who discarded it", c.Ledger(East)[0].ResolvedBy, "test")
}

func TestAStrandedQuotaIsMadeAgainUnlessThereWasALaterOne(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for later, want := range map[bool]uint64{false: 20, true: 30} {
			t.Run(fmt.Sprint("a later one: ", later), func(t *testing.T) {
				c := NewCluster(t)
				c.Create("acme", East)
				if c.Strand("acme", SetQuota("acme", new(uint64(10))), SetQuota("acme", new(uint64(20)))); later {
					c.Must(West, SetQuota("acme", new(uint64(30))))
				}
				c.BringBack(East)
				for _, region := range []pb.Region{East, West} {
					Equal(c, "the quota", c.Tenant(region, "acme").GetMaxBytes(), want)
					Equal(c, "who is named", fmt.Sprint(c.Takeovers(region)[0].UndoneSettingsOf), "[acme]")
				}
			})
		}
	})
}

func TestAnItemThatWouldPassAQuotaSaysSo(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1234567890", ""))
	c.BringBack(East)
	c.Must(West, SetQuota("acme", new(uint64(5))))
	Equal(c, "the ledger", c.Outline(), "open quota")
	c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, West, Force(c.Ledger(West)[0].Id))
	c.Must(West, SetQuota("acme", nil))
	Equal(c, "the ledger", c.Outline(), "open")
}

// West has an item of an earlier takeover, and discards it while East is deposed. East then takes over without having heard of that.
func TestADiscardIsNotAcknowledgedWhileADeposedRegionCouldStillReplayItsWrite(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "refund", "100", ""))
	c.BringBack(East)
	id := c.Ledger(West)[0].Id
	c.Isolate(East)
	c.Eventually("East is deposed again", func() bool { return c.Status(West).Deposed == East })
	c.Run(5 * time.Second)
	acknowledged := c.Do(West, Resolve(id, true)).GetError() == nil
	Equal(c, "the item in West", c.Ledger(West)[0].State, pb.StrandedState_STRANDED_STATE_DISCARDED)

	c.Kill(West)
	c.Witness.Kill()
	c.Heal()
	c.Run(30 * time.Second)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	c.AwaitOwner("acme", East)
	if replayed := c.Do(East, Resolve(id, false)).GetError() == nil; acknowledged && replayed {
		t.Fatal("the discard was acknowledged, and a replay without force has made the write")
	}
}

// A takeover names only the first few tenants of a shard whose settings it undid. The others get theirs back all the same.
func TestStrandedQuotasAreMadeAgainForMoreTenantsThanATakeoverNames(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
		var quotas []*pb.Request
		for i := range limits.NamedTenants + 5 {
			c.Create(fmt.Sprint("shop-", i), East)
			quotas = append(quotas, SetQuota(fmt.Sprint("shop-", i), new(uint64(10))))
		}
		c.Strand("shop-0", quotas...)
		c.BringBack(East)
		for i := range quotas {
			Equal(c, "the quota", c.Tenant(East, fmt.Sprint("shop-", i)).GetMaxBytes(), 10)
		}
	})
}

// West takes over in turn before East has heard of its stranded discard. So West finds that itself, as it goes through its ledger.
func TestAStrandedDiscardThatIsFoundInTheLedgerKeepsItsActor(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "refund", "100", ""))
	c.BringBack(East)
	c.Cut()
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, Resolve(c.Ledger(West)[0].Id, true))
	for _, n := range c.Nodes[West] {
		n.Crash()
	}
	c.AwaitOwner("acme", East)
	c.Heal()
	c.StartRegion(West)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	undone := func() bool {
		for s := range c.Nodes[West][0].Core.Replicas {
			if a := s.ShardState(); s.ID == pb.ShardOf("acme", 2) && len(a.GetOutbox().GetStrandings()) > 0 && a.Phase == ownership.Phase_PHASE_SOUND {
				return true
			}
		}
		return false
	}
	if !c.RunUntil(time.Minute, undone) {
		t.Fatal("West never undid the discard")
	}
	c.Kill(East)
	c.Run(10 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.Eventually("West has taken over", func() bool { return c.Do(West, Put("acme", "other", "1", "")).GetError() == nil })
	c.BringBack(East)
	c.Eventually("the discard is made again", func() bool { return c.Outline() == "discarded" })
	Equal(c, "who discarded it", c.Ledger(West)[0].ResolvedBy, "test")
}
