package shard

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestNothingOfABatchShowsUntilTheLoopCommitsIt(t *testing.T) {
	east, _ := peerShards(t)
	shown := func() string {
		_, epoch, _ := east.Owner("new")
		return fmt.Sprint(east.ShardState().Outbox.End, east.Report().Tenants, epoch, east.get("a"))
	}
	before, pending := shown(), 2
	done := func(Result) { pending-- }
	east.M.(*sim.Machine).ComputeTime = 100 * time.Millisecond
	east.Propose(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "new", Home: pb.East}}}, done)
	east.ProposeCommit(east.Compress(&pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "a", Value: []byte("2")}}}), done)

	east.world.RunUntil(time.Second, func() bool { return east.Work.Finished != nil })
	if now := shown(); east.Work.Finished == nil || now != before {
		t.Errorf("a worker has applied the batch, and the shard shows %q instead of %q", now, before)
	}
	east.world.RunUntil(time.Second, func() bool { return pending == 0 })
	if _, epoch, _ := east.Owner("new"); epoch == 0 || east.get("a") != "2" {
		t.Errorf("once it is committed, the shard shows %q", shown())
	}
}
