package hostile

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// Each shard has one stranded commit that deleted 7 MiB of records. All rejoin at once.
func TestARejoinOfManyShardsWithLargeCommitsStaysWithinTheBudget(t *testing.T) {
	// This shows on real processes that a rejoin fits the budget: the worst node had 240 MiB of 256. Off, for its time and disk. Set it after a
	// change to what a rejoin holds in memory. See journal/bugs/59-recovery-passed-the-memory-budget.md.
	if os.Getenv("HOMEPORT_HEAVY_TESTS") == "" {
		t.Skip("it takes minutes and several GB of disk; set HOMEPORT_HEAVY_TESTS=1")
	}
	const manyShards, records, smallMiB = 64, 7, 256
	c := harness.Start(t, local.Options{Binary: harness.PlainBinary(t), Shards: manyShards, Memory: fmt.Sprint(smallMiB, "MiB")})
	east, west := c.Client().In(pb.East), c.Client().In(pb.West)
	commit := func(request *pb.CommitRequest) {
		harness.Eventually(t, "a commit", func() error {
			_, err := east.Do(t.Context(), &pb.Request{Body: &pb.Request_Commit{Commit: request.CloneVT()}})
			return err
		})
	}
	awaitInWest := func(what string, reached func(*pb.StatusResponse) bool) {
		harness.Eventually(t, what, func() error {
			status, err := west.Status(t.Context(), &pb.StatusRequest{})
			if err == nil && !reached(status) {
				err = fmt.Errorf("its state is %s, with %d tenants and %d open items", status.State, status.TenantsOwned, status.StrandedOpen)
			}
			return err
		})
	}

	deletes := map[uint32]*pb.CommitRequest{}
	for i := 0; len(deletes) < manyShards; i++ {
		tenant := fmt.Sprint("shop-", i)
		if shard := pb.ShardOf(tenant, manyShards); deletes[shard] == nil {
			_, err := east.CreateTenant(t.Context(), tenant, pb.East)
			c.Must(err)
			deletes[shard] = &pb.CommitRequest{Tenant: tenant, IdempotencyKey: new("clear")}
			for r := range records {
				key := fmt.Sprint(r)
				commit(&pb.CommitRequest{
					Tenant: tenant, IdempotencyKey: pb.NilIfEmpty(key), Ops: []*pb.Op{{Key: key, Value: largeDocument()}}, Both: r == records-1,
				})
				deletes[shard].Ops = append(deletes[shard].Ops, &pb.Op{Key: key})
			}
		}
	}
	c.Must(c.Cut())
	for _, request := range deletes {
		commit(request)
	}
	c.Must(c.Isolate("east"))
	awaitInWest("the takeover", func(s *pb.StatusResponse) bool { return s.TenantsOwned == manyShards })
	measured := &siege{Cluster: c}
	measured.peaks(t)
	c.Must(c.Heal())
	awaitInWest("the rejoin", func(s *pb.StatusResponse) bool { return s.StrandedOpen == manyShards })
	peaks := measured.peaks(t)
	t.Log("the peaks were", peaks)
	if slices.Max(peaks) > smallMiB*5/4 {
		t.Fatalf("a node with a budget of %d MiB held %d: the peaks were %v", smallMiB, slices.Max(peaks), peaks)
	}
}
