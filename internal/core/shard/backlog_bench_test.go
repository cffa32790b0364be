package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/selfcheck"
	"tidewell.dev/homeport/internal/system/usage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// BenchmarkBacklog reports the processor time that one replica takes for a write of a cut, at each stage of its fate, with its
// Raft log and its checkpoints. Half of the writes are received late. The others are stranded, undone, filed and replayed.
// A profile has each stage under the label "stage".
func BenchmarkBacklog(b *testing.B) {
	const tenants, records, writes = 400, 1000, 400_000
	selfcheck.Suspend(b)
	for b.Loop() {
		east, west := startLone(b, pb.East, 512<<20), startLone(b, pb.West, 512<<20)
		stage := func(name string, events int, l *lone, work func()) {
			began := usage.CPU()
			pprof.Do(b.Context(), pprof.Labels("stage", name), func(context.Context) {
				work()
				l.checkpoint()
			})
			b.ReportMetric(float64(usage.CPU()-began)/float64(events), "ns/"+name)
		}
		for i := range tenants {
			east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: fmt.Sprint("tenant-", i), Home: pb.East}}})
		}
		stage("write", writes, east, func() { east.writeAtRandom(writes, tenants, records) })
		stage("receive", writes/2, west, func() { east.drain(west, east.ShardState().Outbox.End-writes/2) })
		west.takeOver()
		reconcile := &shardpb.Reconcile{PeerShard: west.ShardState().CloneVT(), Echo: east.ShardState().Incarnation}
		east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: reconcile}})
		stage("undo", writes/2, east, func() {
			for east.ShardState().Phase == ownership.Phase_PHASE_UNDOING {
				east.do(UndoStep(0))
			}
		})
		stage("file", writes/2, west, func() { east.drain(west, east.ShardState().Outbox.End) })
		if filed := west.State().StrandedOpen; filed < writes/2-1000 || filed != east.State().StrandedOpen {
			b.Fatalf("%d writes were filed", filed)
		}
		west.drain(east, west.ShardState().Outbox.End)
		stage("summarize", writes/2, west, west.summarizeAll)
		stage("replay", writes/2, west, west.replayAll)
		stage("mirror-replay", writes/2, east, func() { west.drain(east, west.ShardState().Outbox.End) })
		if open := east.State().StrandedOpen; open > 0 {
			b.Fatalf("%d writes are still open", open)
		}
	}
}

func (l *lone) writeAtRandom(writes, tenants, records int) {
	random, applied := rand.New(rand.NewPCG(1, 1)), 0
	for i := range writes {
		op := &pb.Op{Key: fmt.Sprintf("order-%09d", random.IntN(records)), Value: fmt.Append(nil, `"`, random.Perm(60), `"`)}
		commit := &pb.CommitRequest{
			Tenant: fmt.Sprint("tenant-", random.IntN(tenants)), IdempotencyKey: pb.NilIfEmpty(fmt.Sprint(random.Uint64())), Ops: []*pb.Op{op},
		}
		l.ProposeCommit(l.Compress(commit), func(Result) { applied++ })
		if i%32 == 31 || i == writes-1 {
			l.world.RunUntil(time.Second, func() bool { return applied > i })
		}
	}
}

// drain gives the peer shard the outbox through about an offset, in batches of the link's size.
func (l *lone) drain(to *lone, through uint64) {
	for to.ShardState().Inbox.End < through {
		if e := to.receive(l.ReadBatch(to.ShardState().Inbox.End+1, 16<<10)); e != nil {
			l.t.Fatal(e)
		}
	}
}

func (l *lone) summarizeAll() {
	l.TrialBytes = 64 << 20
	for q, more := new(pb.SummarizeStrandedRequest), true; more; more = q.Cursor != "" {
		page, _ := l.Read(&pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: q}})
		q.Cursor = page.GetSummarizeStranded().Next
	}
}

func (l *lone) replayAll() {
	replay := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}, Actor: "admin", Items: 64}
	for more := true; more; more = replay.Step.From != nil {
		command := &shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: replay}}
		replay.Step.From = l.do(command).GetReplayedStep().Next
	}
}
