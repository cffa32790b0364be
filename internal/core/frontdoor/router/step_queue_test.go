package router

import (
	"testing"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAPassedJobIsChargedForAsLongAsItIsInAQueue(t *testing.T) {
	for _, queue := range []string{"the loop's", "the reads'"} {
		m := sim.NewWorld(1).Start("east-0", machine.Peer{Site: machine.East}, 0)
		d := &dispatcher{m: m, reads: &readQueue{m: m}, stepQueue: stepQueue{m: m, started: leastPerTurn}, passedMemory: quota.NewMemory(leastPassedBytes)}
		line := call.NewLine(m, machine.TopicCall, func(machine.Sender, *routerpb.Question, func(*routerpb.Answer)) {})
		j := clientJob(0, "shop", &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme"}}}, nil)
		j.source, j.asker, j.reply = nearNode, asker{line: line}, func(*routerpb.Answer) {}
		j.began = m.Now()
		if d.receive(j); queue == "the reads'" {
			d.stepQueue.waiting.Pop(j.account)
			(&reader{reads: d.reads}).queueRead(j, nil)
		}
		queued := func() bool { return !d.stepQueue.waiting.Empty() || !d.reads.waiting.Empty() }
		if !queued() || d.passedMemory.Held() == 0 {
			t.Errorf("it should be in %s queue and hold memory; it holds %d bytes", queue, d.passedMemory.Held())
		}
		if d.expire(j); queued() || d.passedMemory.Held() != 0 {
			t.Errorf("it has expired, and should have left %s queue and hold nothing; it holds %d bytes", queue, d.passedMemory.Held())
		}
	}
}
