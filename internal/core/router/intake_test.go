package router

import (
	"testing"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/core/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAPassedJobThatExpiresInTheQueueIsChargedUntilItLeaves(t *testing.T) {
	m := sim.NewWorld(1).Start("east-0", machine.Peer{Site: machine.East}, 0)
	busy := intake{m: m, started: leastPerTurn, waiting: quota.Queue[func()]{Usage: &quota.Usage{}}}
	r := &Router{m: m, intake: busy, passedMemory: quota.NewMemory(leastPassedBytes)}
	j := clientJob(0, "shop", &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme"}}}, nil)
	j.source, j.reply = nearNode, func(*routerpb.Answer) {}
	r.receive(j)
	if r.expire(j); r.passedMemory.Held() == 0 {
		t.Error("it is still in the queue, and holds no memory")
	}
	if r.intake.drain(); r.passedMemory.Held() != 0 {
		t.Errorf("it has left, and holds %d bytes", r.passedMemory.Held())
	}
}
