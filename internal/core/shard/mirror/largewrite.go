package mirror

import (
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An attempt expires within a second (remotewrite.go), which is too soon for a megabyte on a slow link or a new connection.
//
// A large write therefore crosses in two steps. First goes its body, by the bulk lane, and the receiver
// only stores it. A body does nothing by itself, so it needs no expiry, and giving it up is always a
// clean refusal. Then goes a small order that names the body, and that expires like any remote write.

const (
	// storedBodyBytes bounds the bodies that a node keeps for their orders, and bodyLasts how long it does.
	storedBodyBytes = 32 << 20
	bodyLasts       = 2 * limits.RemoteWriteWait
)

func (a *attempt) upload() {
	mr, bootID := a.to.mirror, a.to.clock.BootID
	body := &mirrorpb.RemoteBody{Id: mr.m.Random() | 1, Request: a.Request, Actor: a.Actor}
	until := func() machine.Instant {
		if a.to.clock.BootID != bootID {
			return 0
		}
		return min(a.Deadline, a.answerBy())
	}
	mr.uploads.AskUntil(a.to.address, body, until, func(ack *mirrorpb.RemoteBodyAck) {
		// A node that wakes from a pause may see the ack before its timers. Its client has long
		// been told that the outcome is unknown, so the order must not go now.
		if ack.GetStored() && mr.m.Now() < until() {
			a.ask(&mirrorpb.RemoteWrite{Body: body.Id})
		} else {
			a.end(RemoteOutcome{Queued: ack != nil && !ack.Stored})
		}
	})
}

// bodies are the large writes that have arrived, and whose orders have not.
type bodies struct {
	m      machine.Machine
	byID   map[uint64]storedBody
	memory *quota.Memory
}

type storedBody struct {
	request *pb.Request
	held    quota.Holding
}

func (b *bodies) store(_ machine.Sender, body *mirrorpb.RemoteBody, answer func(*mirrorpb.RemoteBodyAck)) {
	id, request := body.Id, body.Request
	stored := request != nil && b.byID[id].request == nil
	if stored {
		held := quota.Holding{Account: quota.AccountFor(body.Actor, request), Bytes: request.SizeVT() + quota.ListWeight(len(request.GetCommit().GetOps()), 0)}
		if stored = b.memory.Reserve(held); stored {
			b.byID[id] = storedBody{request, held}
			b.m.After(bodyLasts, func() { b.take(id) })
		}
	}
	answer(&mirrorpb.RemoteBodyAck{Stored: stored})
}

// take removes a body and returns it, or nil if there is none.
func (b *bodies) take(id uint64) *pb.Request {
	body := b.byID[id]
	delete(b.byID, id)
	b.memory.Release(body.held)
	return body.request
}
