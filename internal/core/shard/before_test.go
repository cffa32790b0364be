package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DeletesOf returns one commit that deletes the records named 0 to n-1.
func deletesOf(n int) *pb.CommitRequest {
	commit := &pb.CommitRequest{Tenant: "acme"}
	for i := range n {
		commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint(i)})
	}
	return commit
}

func (l *lone) deleteAll(n int) (result Result) {
	done := false
	l.ProposeCommit(l.Compress(deletesOf(n)), func(r Result) { result, done = r, true })
	l.world.RunUntil(time.Second, func() bool { return done })
	return result
}

func TestTheLimitOnWhatIsOverwrittenHoldsForRecordsOnDiskInEitherRegion(t *testing.T) {
	const records = limits.OverwrittenBytes/limits.RecordBytes + 1
	east, west := peerShards(t)
	large := `"` + strings.Repeat("x", limits.RecordBytes-2) + `"`
	east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), large })
	east.put("later", `"small"`)
	east.deliver(west, east.ShardState().Outbox.End)
	west.takeOver()
	for _, l := range []*lone{east, west} {
		l.checkpoint()
		if err := l.Load(); err != nil {
			t.Fatal(err)
		}
		l.Loaded()
		if most := l.MayRead(&pb.Request{Body: &pb.Request_Commit{Commit: deletesOf(records)}}); most != limits.OverwrittenBytes {
			t.Errorf("%v tells admission that the deletes may read %d bytes", l.Region, most)
		}
		if r := l.deleteAll(records); r.Response.GetError().GetCode() != pb.Code_CODE_TOO_LARGE {
			t.Errorf("%v answered %v", l.Region, r.Response)
		}
	}
}

func TestAnAddIsWeighedByAPutThatIsNotYetApplied(t *testing.T) {
	east, _ := peerShards(t)
	add := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "a", Add: &pb.Add{Path: "/n", By: 1}}}}
	put := &pb.CommitRequest{Tenant: "acme", Epoch: 99, Ops: []*pb.Op{putOp("a", largestDocument)}}
	east.ProposeCommit(east.Compress(put), func(Result) {})
	if need := east.NeedOf(add); need.Made < limits.RecordBytes || need.Memory < need.Made {
		t.Errorf("behind the put it needs %+v", need)
	}
	east.world.Run(time.Second)
	if need := east.NeedOf(add); need.Made > 100 {
		t.Errorf("once the put is refused it needs %+v", need)
	}
}

func TestAReplayAmongLargeRecordsFollowsANotice(t *testing.T) {
	east, _ := peerShards(t)
	east.put("a", largestDocument)
	east.put("b", largestDocument)
	before := east.AppliedIndex()
	east.replayStepOf(1)
	if entries := east.AppliedIndex() - before; entries != 2 {
		t.Errorf("a step took %d entries", entries)
	}
}

func TestAnAddIsWeighedByAReplayThatIsNotYetApplied(t *testing.T) {
	add := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "a", Add: &pb.Add{Path: "/n", By: 1}}}}
	one := &pb.ResolveRequest{Id: ledger.IDSpelling.EncodeToString(ledger.Prefix("acme", 1, 1))}
	for _, replay := range []*shardpb.Command{
		{Body: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Request: one}}},
		{Body: &shardpb.Command_ReplayClean{ReplayClean: &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}}}},
	} {
		east, _ := peerShards(t)
		east.Propose(replay, func(Result) {})
		if need := east.NeedOf(add); need.Made < limits.RecordBytes {
			t.Errorf("behind %v it needs %+v", replay, need)
		}
		east.world.Run(time.Second)
		if need := east.NeedOf(add); need.Made > 100 {
			t.Errorf("after %v it needs %+v", replay, need)
		}
	}
}
