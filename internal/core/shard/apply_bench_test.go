package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// BenchmarkApply times the state machine alone, on plain puts of 300 bytes with idempotency keys: as their owner judges
// them, and as the other region receives them. It has no Raft and no disk.
func BenchmarkApply(b *testing.B) {
	const puts, records, together = 8192, 1500, 32
	var commits, batches []replica.Entry
	east := startLone(b, pb.East, 1<<30)
	create := &shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "acme", Home: pb.East}}}
	east.do(create)
	creation := &shardpb.Command{Body: &shardpb.Command_Batch{Batch: east.ReadBatch(1, 1<<20)}}
	next := east.ShardState().Outbox.End + 1
	for i := range puts {
		op := &pb.Op{Key: fmt.Sprint("order-", i%records), Value: []byte(strings.Repeat("1", 300))}
		request := &pb.CommitRequest{
			Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(fmt.Sprint("key-", i)), Ops: []*pb.Op{op},
		}
		commits = append(commits, replica.Entry{Data: east.Compress(request).encoded})
		east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: request}})
	}
	for next <= east.ShardState().Outbox.End {
		batch := east.ReadBatch(next, 10<<10)
		command := &shardpb.Command{Body: &shardpb.Command_Batch{Batch: batch}}
		batches = append(batches, replica.Entry{Data: codec.Encode(command)})
		next += uint64(len(batch.Entries))
	}
	run := func(b *testing.B, region pb.Region, first *shardpb.Command, entries []replica.Entry, atOnce int) {
		l := startLone(b, region, 1<<30)
		l.do(first)
		l.checkpoint()
		for b.Loop() {
			l.Group.Store().DropUnsaved()
			if err := l.Load(); err != nil {
				b.Fatal(err)
			}
			l.Loaded()
			l.Work.BloomFilter = &cache.BloomFilter{}
			for some := range slices.Chunk(entries, atOnce) {
				batch := l.Group.Store().Batch()
				if err := l.Apply(batch, slices.Values(some)); err != nil {
					b.Fatal(err)
				}
				l.Applied(batch)
			}
		}
		if _, tenant := l.Tenants.Load().Cached("acme"); tenant.Seq != puts {
			b.Fatalf("%d puts were made", tenant.Seq)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*puts), "ns/put")
	}
	b.Run("outbox", func(b *testing.B) { run(b, pb.East, create, commits, together) })
	b.Run("inbox", func(b *testing.B) { run(b, pb.West, creation, batches, 1) })
}
