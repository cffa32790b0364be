package core_test

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func setQuota(tenant string, maxBytes *uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_SetQuota{SetQuota: &pb.SetQuotaRequest{Tenant: tenant, MaxBytes: maxBytes}}}
}

// holds demands that both regions come to show this size and quota.
func (c *cluster) holds(name string, records, bytes, maxBytes uint64) {
	c.Helper()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		t := c.tenant(region, name)
		equal(c, "records, bytes and quota in "+region.Name(), [3]uint64{t.Records, t.Bytes, t.GetMaxBytes()}, [3]uint64{records, bytes, maxBytes})
	}
}

func TestAQuotaRefusesOnlyGrowth(t *testing.T) {
	const exceeded = pb.Code_CODE_QUOTA_EXCEEDED
	c := newCluster(t)
	c.create("acme", east)
	c.must(west, setQuota("acme", new(uint64(10))))
	c.must(east, put("acme", "a", "1234", ""))
	c.must(east, put("acme", "b", "1234", "fills it"))
	c.expect(exceeded, east, put("acme", "c", "1", ""))
	c.expect(exceeded, west, put("acme", "a", "12345", ""))
	c.must(east, put("acme", "a", "4321", ""))
	c.must(east, put("acme", "b", "1234", "fills it"))
	c.holds("acme", 2, 10, 10)

	swap := put("acme", "c", "123456789", "")
	swap.GetCommit().Ops = append(swap.GetCommit().Ops, &pb.Op{Key: "a"}, &pb.Op{Key: "a"}, &pb.Op{Key: "c", Value: []byte("123")})
	c.must(east, swap)
	c.holds("acme", 2, 9, 10)

	c.must(east, setQuota("acme", new(uint64(0))))
	c.must(east, put("acme", "b", "1", ""))
	c.must(east, put("acme", "c", "", ""))
	c.must(east, put("acme", "never", "", ""))
	c.expect(exceeded, east, put("acme", "c", "1", ""))
	c.holds("acme", 1, 2, 0)
}

func TestAQuotaHoldsThroughAMoveAndOverridesTheDefault(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.DefaultMaxBytes = 3 })
	c.create("acme", east)
	c.expect(pb.Code_CODE_QUOTA_EXCEEDED, east, put("acme", "a", "123", ""))
	c.must(east, setQuota("acme", new(uint64(5))))
	c.must(east, put("acme", "a", "123", ""))
	c.must(east, &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: west, Tenants: []string{"acme"}}}})
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_QUOTA_EXCEEDED, west, put("acme", "b", "1", ""))
	c.must(west, put("acme", "a", "1234", ""))
	c.holds("acme", 1, 5, 5)
	c.must(east, setQuota("acme", nil))
	c.holds("acme", 1, 5, 3)
}

func TestATakeoverUndoesSizesAndQuotasWithTheirEntries(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.must(east, setQuota("acme", new(uint64(4)))) // It is not answered until West has it, so the cut cannot take it.
	c.cut()
	c.must(east, setQuota("acme", new(uint64(100))))
	c.must(east, put("acme", "b", "123456789", ""))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_QUOTA_EXCEEDED, west, put("acme", "c", "12", ""))
	c.must(west, setQuota("acme", new(uint64(5))))
	c.heal()
	c.start(east)
	c.holds("acme", 1, 2, 5)
	equal(c, "undone quotas", c.takeovers(west)[0].UndoneQuotas, 1)

	// A tenant may replay its own writes. Were replays exempt, it could strand puts and deletes in turn, and replay only the puts.
	replay := resolve(c.ledger(west)[0].Id, false)
	c.expect(pb.Code_CODE_QUOTA_EXCEEDED, west, replay)
	c.must(west, setQuota("acme", new(uint64(12))))
	c.must(west, replay)
	c.holds("acme", 2, 12, 12)
}

// The shard's new leader has yet to find its peer shard, but that is no cut.
func TestAQuotaSetDuringAnElectionSurvivesATakeover(t *testing.T) {
	c := newCluster(t)
	leader, _, _ := c.withAFollower()
	leader.kill()
	c.must(east, setQuota("acme", new(uint64(7))))
	c.sever()
	c.kill(east)
	c.awaitOwner("acme", west)
	equal(c, "the quota", c.tenant(west, "acme").GetMaxBytes(), 7)
}

// The first change is made at once, and waits for West, since the cut is not yet known. Its node then sends it to the leader again.
func TestARepeatedChangeOfQuotaDoesNotUndoALaterOne(t *testing.T) {
	c := newCluster(t)
	leader, follower, _ := c.withAFollower()
	c.sever()
	_, awaitFirst := c.sendAll(follower, setQuota("acme", new(uint64(100))))
	c.eventually("the first is in force", func() bool { return c.tenant(east, "acme").GetMaxBytes() == 100 })
	_, awaitSecond := c.sendAll(leader, setQuota("acme", new(uint64(1000))))
	c.eventually("the second is in force", func() bool { return c.tenant(east, "acme").GetMaxBytes() == 1000 })
	awaitFirst()
	awaitSecond()
	c.heal()
	c.holds("acme", 1, 2, 1000)
}

func keyedQuota(key string, maxBytes uint64) *pb.Request {
	request := setQuota("acme", &maxBytes)
	request.GetSetQuota().IdempotencyKey = key
	return request
}

func TestAChangeOfQuotaIsMadeOnceAcrossATakeover(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, keyedQuota("delivered", 100))
	c.must(east, setQuota("acme", new(uint64(1000))))
	c.cut()
	c.must(east, keyedQuota("stranded", 5))
	c.kill(east)
	c.awaitOwner("acme", west)
	equal(c, "the quota after a repeat", c.must(west, keyedQuota("delivered", 100)).GetTenant().GetMaxBytes(), 1000)
	equal(c, "the quota after the retry of a stranded change", c.must(west, keyedQuota("stranded", 5)).GetTenant().GetMaxBytes(), 5)
	c.bringBack(east)
	c.holds("acme", 0, 0, 5)
}
