package router

import (
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestALargeWriteThatFindsNoMemoryGoesBackToWaitAtItsSender(t *testing.T) {
	for size, waits := range map[int]bool{limits.SmallWriteBytes / 2: false, 2 * limits.SmallWriteBytes: true} {
		m := sim.NewWorld(1).Start("east-0", machine.Peer{Site: machine.East}, 0)
		d := &dispatcher{m: m, passedMemory: quota.NewMemory(leastPassedBytes)}
		d.passedMemory.Charge(quota.Holding{Account: quota.AccountOf("flood", "flood"), Bytes: leastPassedBytes})
		commit := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(strings.Repeat("k", size))}
		j := clientJob(0, "shop", &pb.Request{Body: &pb.Request_Commit{Commit: commit}}, nil)
		var answer *routerpb.Answer
		j.source, j.reply = remoteRegion, func(a *routerpb.Answer) { answer = a }
		j.began = m.Now()
		d.receive(j)
		if answer.GetResponse().GetError().GetCode() != pb.Code_CODE_OVERLOADED || answer.GetDeclined() != waits {
			t.Errorf("a write of %d bytes got %v", size, answer)
		}
	}
}
