package takeovers

import (
	"cmp"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestNoTenantIsCreatedAndNoQuotaChangedInACut(t *testing.T) {
	c := withOneTenant(t)
	c.Must(East, KeyedQuota("before", 1000))
	c.Cut()
	for _, region := range []pb.Region{East, West} {
		wantCutOff(c, region, Creation("shop", region), false)
		wantCutOff(c, region, KeyedQuota("during", 7), false)
	}
	c.Must(East, Creation("acme", East))
	wantCutOff(c, West, Creation("acme", East), false)
	c.Must(East, KeyedQuota("before", 1000))
	c.Must(East, Put("acme", "first", "1", ""))
	c.Reunite()
	c.WantQuota("acme", 1000)
	c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Put("shop", "a", "1", ""))
}

func TestACreationAndAQuotaOutlastATakeoverThatFollowsAtOnce(t *testing.T) {
	for name, request := range map[string]*pb.Request{
		"a creation": Creation("shop", East),
		"a quota":    KeyedQuota("key", 1000),
	} {
		t.Run(name, func(t *testing.T) {
			c := withOneTenant(t)
			answer := answerAndDie(c, request)
			want := cmp.Or(answer.GetTenant(), answer.GetCreateTenant().GetTenant())
			got := c.Tenant(West, want.Name)
			Equal(c, "the tenant's creation", got.GetCreation(), want.Creation)
			Equal(c, "its quota", got.GetMaxBytes(), want.GetMaxBytes())
		})
	}
}

// createAsTheLinkFails leaves East with a tenant, shop, that West has never heard of.
func createAsTheLinkFails(t *testing.T) *Cluster {
	c := withOneTenant(t)
	c.Sever()
	leader, _ := c.LeaderOf(East, "shop")
	answers, await := c.SendAll(leader, CreationUnder("key", "shop", East), Put("shop", "behind", "1", ""))
	await()
	Equal(c, "that the creation's outcome is unknown", answers[0].GetError().GetOutcomeUnknown(), true)
	Equal(c, "that the write behind it was refused", answers[1].GetError() != nil, true)
	Equal(c, "the tenant's seq", c.Tenant(East, "shop").Seq, 0)
	return c
}

func TestANewTenantTakesNoWriteUntilItsCreationIsSafe(t *testing.T) {
	for name, makeSafe := range map[string]func(*Cluster){
		"the link heals": (*Cluster).Reunite,
		"its region takes over": func(c *Cluster) {
			c.Kill(West)
			c.Run(15 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := createAsTheLinkFails(t)
			wantCutOff(c, East, Put("shop", "a", "1", ""), false)
			wantCutOff(c, East, CreationUnder("key", "shop", East), true)
			makeSafe(c)
			Equal(c, "the first write's seq", c.Must(East, Put("shop", "a", "1", "")).GetCommit().Seq, 1)
			c.Must(East, CreationUnder("key", "shop", East))
		})
	}
}

func TestACreationThatNobodyWasToldOfIsSimplyRepeated(t *testing.T) {
	c := createAsTheLinkFails(t)
	c.Strand("acme")
	c.Must(West, CreationUnder("key", "shop", East))
	c.Must(West, Put("shop", "a", "1", ""))
	c.BringBack(East)
	Equal(c, "the record", c.Document("shop", "a"), "1")
	status := c.Status(East)
	Equal(c, "the open items", status.StrandedOpen+status.CreationsOpen, 0)
}

func TestASurvivorsTenantTakesItsFirstWriteDuringTheRejoin(t *testing.T) {
	c := withABacklog(t)
	c.Must(West, Creation("shop", East))
	c.Must(West, SetQuota("shop", new(uint64(1000))))
	beginToRejoin(c)
	c.Must(West, Put("shop", "a", "1", ""))
}

// The first attempt is never acknowledged, so its retry is the change, and the rejoin must leave that in force.
func TestTheRetryOfAQuotaThatWasNeverSafeStands(t *testing.T) {
	c := withOneTenant(t)
	c.Sever()
	Equal(c, "that the outcome is unknown", c.Do(East, KeyedQuota("first", 100)).GetError().GetOutcomeUnknown(), true)
	wantCutOff(c, East, KeyedQuota("first", 100), true)
	c.Strand("acme")
	c.Must(West, KeyedQuota("other", 7))
	Equal(c, "the quota", c.Must(West, KeyedQuota("first", 100)).GetTenant().GetMaxBytes(), 100)
	c.BringBack(East)
	c.WantQuota("acme", 100)
}

func TestTheRetryOfAnAcknowledgedQuotaUndoesNoLaterOneBeforeTheRejoin(t *testing.T) {
	c := withOneTenant(t)
	answerAndDie(c, KeyedQuota("first", 100))
	c.Must(West, KeyedQuota("later", 7))
	Equal(c, "the quota after the retry", c.Must(West, KeyedQuota("first", 100)).GetTenant().GetMaxBytes(), 7)
}

func TestAQuotasKeyIsNotUsedAgainForAnotherValue(t *testing.T) {
	c := withOneTenant(t)
	c.Must(East, KeyedQuota("key", 1000))
	lifted := KeyedQuota("key", 0)
	lifted.GetSetQuota().MaxBytes = nil
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, West, KeyedQuota("key", 7))
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, East, lifted)
	c.Strand("acme")
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, West, KeyedQuota("key", 7))
	Equal(c, "the quota", c.Must(West, KeyedQuota("key", 1000)).GetTenant().GetMaxBytes(), 1000)
}

func TestAQuotasKeyOutlastsTheUpgrade(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("acme", East)
	c.Must(East, KeyedQuota("first", 100))
	c.Upgrade()
	c.Converge()
	c.Must(East, KeyedQuota("later", 7))
	Equal(c, "the quota after a repeat", c.Must(East, KeyedQuota("first", 100)).GetTenant().GetMaxBytes(), 7)
}

func TestATenantThatWasStrandedBeforeTheUpgradeIsReplayedAfterIt(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("acme", East)
	c.Strand("acme", Creation("shop", East), SetQuota("shop", new(uint64(1000))), Put("shop", "a", "1", ""))
	c.BringBack(East)
	c.Upgrade()
	c.Converge()
	Equal(c, "what could not be replayed", c.ReplayAll(West), "")
	Equal(c, "the record", c.Document("shop", "a"), "1")
	c.WantQuota("shop", 1000)
}

// Safe is no promise against an operator, who may have the deposed region take over in turn.
func TestATenantThatARivalTakeoverUndoesIsReplayedWhole(t *testing.T) {
	c := NewCluster(t, WithOneLog, TwoSites)
	c.Attend()
	c.Create("acme", East)
	c.Kill(East)
	c.Run(5 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.Must(West, Creation("shop", West))
	c.Must(West, SetQuota("shop", new(uint64(1000))))
	c.Must(West, Put("shop", "a", "1", ""))
	c.Kill(West)
	c.StartRegion(East)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.BringBack(West)
	Equal(c, "the items", len(c.Ledger(East)), 2)
	Equal(c, "what could not be replayed", c.ReplayAll(East), "")
	Equal(c, "the record", c.Document("shop", "a"), "1")
	c.WantQuota("shop", 1000)
}

func TestWhatWasSafeInAnOutageStaysSoThroughACutJustAfterIt(t *testing.T) {
	c := withOneTenant(t)
	c.Freeze(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Creation("shop", West))
	safe := Safely(Put("acme", "a", "1", "key"))
	c.Must(West, safe)
	c.Thaw(East)
	c.Eventually("East is reinstated", func() bool { return !c.Status(West).Deposed.Valid() })
	c.Cut()
	leader, _ := c.LeaderOf(West, "shop")
	c.RestartNode(West, leader)
	c.Run(3 * time.Second)
	c.Must(West, Put("shop", "a", "1", ""))
	c.Must(West, safe)
}

// lookalikeOf returns another max_bytes that gives a key's request the same number.
func lookalikeOf(key string, maxBytes uint64) uint64 {
	bits := func(n uint64) uint64 {
		return xxh3.HashStringSeed(key, uint64(keyspace.QuotaOf(&n))) & rules.QuotaValueBits
	}
	other, want := maxBytes+1, bits(maxBytes)
	for bits(other) != want {
		other++
	}
	return other
}

func TestNoOtherValuePassesForAQuotasRepeat(t *testing.T) {
	c := withOneTenant(t)
	misuse := KeyedQuota("key", lookalikeOf("key", 1000))
	c.Must(East, KeyedQuota("key", 1000))
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, East, misuse)
	c.Strand("acme")
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, West, misuse)
	c.Must(West, KeyedQuota("key", 1000))
}

func TestAQuotasKeyOutlastsTheUpgradeFromThePreviousLevel(t *testing.T) {
	c := NewCluster(t, WithOneLog, AtPreviousLevel)
	c.Create("acme", East)
	c.Must(East, KeyedQuota("first", 100))
	c.Upgrade()
	c.Converge()
	c.Must(East, KeyedQuota("later", 7))
	Equal(c, "the quota after a repeat", c.Must(East, KeyedQuota("first", 100)).GetTenant().GetMaxBytes(), 7)
}

func TestNoOtherValuePassesForTheRepeatOfAQuotaThatWasMadeAgain(t *testing.T) {
	InWays(t, []Way{ByARival, ByOldDisks}, func(t *testing.T) {
		c := withOneTenant(t)
		c.Strand("acme", KeyedQuota("replaced", 7), KeyedQuota("last", 1000))
		c.BringBack(East)
		for key, maxBytes := range map[string]uint64{"replaced": 7, "last": 1000} {
			c.Must(West, KeyedQuota(key, maxBytes))
			c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, West, KeyedQuota(key, lookalikeOf(key, maxBytes)))
		}
	})
}
