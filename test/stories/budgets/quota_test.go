package budgets

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAQuotaRefusesOnlyGrowth(t *testing.T) {
	const exceeded = pb.Code_CODE_QUOTA_EXCEEDED
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(West, SetQuota("acme", new(uint64(10))))
	c.Must(East, Put("acme", "a", "1234", ""))
	c.Must(East, Put("acme", "b", "1234", "fills it"))
	c.Expect(exceeded, East, Put("acme", "c", "1", ""))
	c.Expect(exceeded, West, Put("acme", "a", "12345", ""))
	c.Must(East, Put("acme", "a", "4321", ""))
	c.Must(East, Put("acme", "b", "1234", "fills it"))
	c.Holds("acme", 2, 10, 10)

	swap := Put("acme", "c", "123456789", "")
	swap.GetCommit().Ops = append(swap.GetCommit().Ops, &pb.Op{Key: "a"}, &pb.Op{Key: "a"}, &pb.Op{Key: "c", Value: []byte("123")})
	c.Must(East, swap)
	c.Holds("acme", 2, 9, 10)

	c.Must(East, SetQuota("acme", new(uint64(0))))
	c.Must(East, Put("acme", "b", "1", ""))
	c.Must(East, Put("acme", "c", "", ""))
	c.Must(East, Put("acme", "never", "", ""))
	c.Expect(exceeded, East, Put("acme", "c", "1", ""))
	c.Holds("acme", 1, 2, 0)
}

func TestAQuotaHoldsThroughAMoveAndOverridesTheDefault(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.DefaultMaxBytes = 3 })
	c.Create("acme", East)
	c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, East, Put("acme", "a", "123", ""))
	c.Must(East, SetQuota("acme", new(uint64(5))))
	c.Must(East, Put("acme", "a", "123", ""))
	c.Must(East, &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: West, Tenants: []string{"acme"}}}})
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, West, Put("acme", "b", "1", ""))
	c.Must(West, Put("acme", "a", "1234", ""))
	c.Holds("acme", 1, 5, 5)
	c.Must(East, SetQuota("acme", nil))
	c.Holds("acme", 1, 5, 3)
}

func TestATakeoverUndoesSizesAndQuotasWithTheirEntries(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		c.Create("acme", East)
		c.Must(East, Put("acme", "a", "1", ""))
		c.Must(East, SetQuota("acme", new(uint64(4)))) // It is not answered until West has it, so the cut cannot take it.
		c.Part()
		c.Must(East, SetQuota("acme", new(uint64(100))))
		c.Must(East, Put("acme", "b", "123456789", ""))
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, West, Put("acme", "c", "12", ""))
		c.Must(West, SetQuota("acme", new(uint64(5))))
		c.Heal()
		c.StartRegion(East)
		c.Holds("acme", 1, 2, 5)
		Equal(c, "undone quotas", c.Takeovers(West)[0].UndoneQuotas, 1)

		// A tenant may replay its own writes. Were replays exempt, it could strand puts and deletes in turn, and replay only the puts.
		replay := Resolve(c.Ledger(West)[0].Id, false)
		c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, West, replay)
		c.Must(West, SetQuota("acme", new(uint64(12))))
		c.Must(West, replay)
		c.Holds("acme", 2, 12, 12)
	})
}

// The shard's new leader has yet to find its peer shard, but that is no cut.
func TestAQuotaSetDuringAnElectionSurvivesATakeover(t *testing.T) {
	c := NewCluster(t)
	leader, _, _ := c.WithAFollower()
	leader.Kill()
	c.Must(East, SetQuota("acme", new(uint64(7))))
	c.Sever()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	Equal(c, "the quota", c.Tenant(West, "acme").GetMaxBytes(), 7)
}

// The first change is made at once, and waits for West, since the cut is not yet known. Its node then sends it to the leader again.
func TestARepeatedChangeOfQuotaDoesNotUndoALaterOne(t *testing.T) {
	c := NewCluster(t)
	leader, follower, _ := c.WithAFollower()
	c.Sever()
	_, awaitFirst := c.SendAll(follower, SetQuota("acme", new(uint64(100))))
	c.Eventually("the first is in force", func() bool { return c.Tenant(East, "acme").GetMaxBytes() == 100 })
	_, awaitSecond := c.SendAll(leader, SetQuota("acme", new(uint64(1000))))
	c.Eventually("the second is in force", func() bool { return c.Tenant(East, "acme").GetMaxBytes() == 1000 })
	awaitFirst()
	awaitSecond()
	c.Heal()
	c.Holds("acme", 1, 2, 1000)
}

func TestAChangeOfQuotaIsMadeOnceAcrossATakeover(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		c.Create("acme", East)
		c.Must(East, KeyedQuota("delivered", 100))
		c.Must(East, SetQuota("acme", new(uint64(1000))))
		c.Part()
		c.Must(East, KeyedQuota("stranded", 5))
		c.Kill(East)
		c.TakeOverInWest("acme")
		Equal(c, "the quota after a repeat", c.Must(West, KeyedQuota("delivered", 100)).GetTenant().GetMaxBytes(), 1000)
		Equal(c, "the quota after the retry of a stranded change", c.Must(West, KeyedQuota("stranded", 5)).GetTenant().GetMaxBytes(), 5)
		c.BringBack(East)
		c.Holds("acme", 0, 0, 5)
	})
}
