package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// BenchmarkIndexBuild times the steps of one replica, which its shard's writes wait behind.
func BenchmarkIndexBuild(b *testing.B) {
	const records = 100_000
	east := startLone(b, pb.East, 1<<30)
	east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "acme", Home: pb.East}}})
	r := rand.New(rand.NewPCG(1, 2))
	for first := 0; first < records; first += 500 {
		commit := &pb.CommitRequest{Tenant: "acme"}
		for i := first; i < first+500; i++ {
			document := fmt.Appendf(nil, `{"no":%d,"lines":[`, i)
			for range 2 + r.IntN(8) {
				document = fmt.Appendf(document, `{"article":"SKU-%05d","quantity":%d,"price":%d,"warehouse":"W1"},`, r.IntN(90_000), r.IntN(40), r.IntN(9999))
			}
			commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprintf("order:%016x", r.Uint64()), Value: append(document, `{}],"status":"open"}`...)})
		}
		east.do(commitOf(commit))
	}
	var steps []time.Duration
	for b.Loop() {
		east.setIndex("x", &pb.IndexDefinition{Fields: []string{"/status", "/no"}})
		for east.state.IndexFrom != nil {
			began := time.Now()
			east.do(east.IndexStep(0))
			steps = append(steps, time.Since(began))
		}
		b.StopTimer()
		east.setIndex("x", nil)
		for east.state.IndexFrom != nil {
			east.do(east.IndexStep(0))
		}
		b.StartTimer()
	}
	slices.Sort(steps)
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*records), "ns/record")
	b.ReportMetric(float64(steps[len(steps)/2].Microseconds()), "µs/step")
	b.ReportMetric(float64(steps[len(steps)*99/100].Microseconds()), "µs/step-p99")
}
