package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/selfcheck"
	"tidewell.dev/homeport/internal/system/usage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// BenchmarkListing reports the processor time to list an item, in pages of 1,000. They are one tenant's orders, which
// all conflict, and of which the stock is enough for half.
func BenchmarkListing(b *testing.B) {
	const orders = 5000
	selfcheck.Suspend(b)
	east, west := startLone(b, pb.East, 1<<30), startLone(b, pb.West, 1<<30)
	east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "acme", Home: pb.East}}})
	east.make(putOp("stock", fmt.Sprintf(`{"n":%d}`, orders)))
	east.deliverAll(west)
	for i := range orders {
		east.make(addOp("stock", "/n", -1), putOp(fmt.Sprint("order:", i), `{"status":"open"}`))
	}
	west.takeOver()
	west.make(putOp("stock", fmt.Sprintf(`{"n":%d}`, orders/2)))
	east.rejoin(west)
	west.TrialBytes = 64 << 20

	began := usage.CPU()
	for b.Loop() {
		conflicts := map[pb.StrandedConflict]int{}
		for q, more := (&pb.ListStrandedRequest{Limit: 1000}), true; more; more = q.Cursor != "" {
			page, _ := west.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: q}})
			for _, item := range page.GetListStranded().Items {
				conflicts[item.Conflict]++
			}
			q.Cursor = page.GetListStranded().Next
		}
		if conflicts[pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN] != orders/2 || conflicts[pb.StrandedConflict_STRANDED_CONFLICT_GUARD] != orders/2 {
			b.Fatalf("the conflicts are %v", conflicts)
		}
	}
	b.ReportMetric(float64(usage.CPU()-began)/float64(b.N*orders), "ns/item")
}
