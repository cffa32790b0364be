package mirror

import (
	"slices"

	"tidewell.dev/homeport/internal/core/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In a cut a far write must be answered within a second, and must not be applied after that. So it
// expires within a second, which is too soon for a megabyte on a slow link or a new connection.
//
// A large write therefore crosses in two steps. First goes its body, by the bulk lane, and the receiver
// only stores it. A body does nothing by itself, so it needs no expiry, and giving it up is always a
// clean refusal. Then goes a small order that names the body, and that expires like any far write.
// Throughout, the sender probes the receiver, and waits for as long as the probes are answered.

const (
	// crossingBytes bounds the large writes that one node has under way to another. The rest wait their turn.
	crossingBytes = 8 << 20
	// storedBodyBytes bounds the bodies that a node keeps for their orders, and bodyLasts how long it does.
	storedBodyBytes = 3 * crossingBytes
	bodyLasts       = 2 * limits.FarWriteWait
)

// largeWrite is a far write that crosses in two steps.
type largeWrite struct {
	FarWrite
	to   *peer
	size int
	done func(*mirrorpb.FarAnswer) // nil once it has been called
	// uploadBy is when it is given up if its body has not crossed, even on a link that answers.
	uploadBy          machine.Instant
	uploaded, ordered bool // the body has been sent; the order has been sent
}

// sendLarge calls done once: with the answer, which is empty if nothing was applied, or with nil if that is unknown.
func (p *peer) sendLarge(w FarWrite, size int, done func(*mirrorpb.FarAnswer)) {
	p.large = append(p.large, &largeWrite{FarWrite: w, to: p, size: size, done: done, uploadBy: w.Deadline.Add(limits.TimeForSize(size))})
	p.startUploads()
}

func (p *peer) startUploads() {
	bytes := 0
	for _, w := range p.large {
		if bytes += w.size; bytes > crossingBytes {
			return
		}
		if !w.uploaded {
			w.upload()
		}
	}
}

func (w *largeWrite) upload() {
	mr := w.to.mirror
	body := &mirrorpb.FarBody{Id: mr.m.Random() | 1, Request: w.Request}
	w.uploaded = true
	mr.uploads.Ask(w.to.address, body, w.uploadBy, func(receipt *mirrorpb.FarBodyReceipt) {
		// A node that wakes from a pause may see the receipt before its timers. Its client has long
		// been told that the outcome is unknown, so the order must not go now.
		if w.done != nil && receipt.GetStored() && !w.overdue() {
			w.order(body.Id)
		} else {
			w.giveUp()
		}
	})
}

func (w *largeWrite) order(body uint64) {
	mr := w.to.mirror
	w.ordered, w.Deadline = true, mr.m.Now().Add(limits.FarWriteWait)
	question := w.to.question(w.FarWrite)
	question.Request, question.Body = nil, body
	mr.far.Ask(w.to.address, question, w.Deadline.Add(limits.TimeForSize(w.size)), w.finish)
}

func (w *largeWrite) giveUp() {
	if w.ordered {
		w.finish(nil)
	} else {
		w.finish(&mirrorpb.FarAnswer{})
	}
}

func (w *largeWrite) finish(answer *mirrorpb.FarAnswer) {
	if done, p := w.done, w.to; done != nil {
		p.large = slices.DeleteFunc(p.large, func(other *largeWrite) bool { return other == w })
		w.done, w.Request = nil, nil // its timers keep it for a while
		p.mirror.m.Soon(p.startUploads)
		done(answer)
	}
}

// overdue reports whether the write should be given up: the peer has stopped answering, or the body is
// taking too long. None is given up before its deadline, since until then its order may be carried out.
func (w *largeWrite) overdue() bool {
	now := w.to.mirror.m.Now()
	silent := now.Sub(w.to.reachedAt) >= limits.FarWriteWait
	return silent && now >= w.Deadline || !w.ordered && now >= w.uploadBy
}

// watchLarge runs at every pulse.
func (p *peer) watchLarge() {
	if len(p.large) > 0 {
		p.probe()
	}
	for _, w := range slices.Clone(p.large) {
		if w.overdue() {
			w.giveUp()
		}
	}
}

// bodies are the large writes that have arrived, and whose orders have not.
type bodies struct {
	m     machine.Machine
	byID  map[uint64]*pb.Request
	bytes int
}

func (b *bodies) store(_ machine.Sender, body *mirrorpb.FarBody, answer func(*mirrorpb.FarBodyReceipt)) {
	id, size := body.Id, body.Request.SizeVT()
	stored := b.byID[id] == nil && b.bytes+size <= storedBodyBytes
	if stored {
		b.byID[id], b.bytes = body.Request, b.bytes+size
		b.m.After(bodyLasts, func() { b.take(id) })
	}
	answer(&mirrorpb.FarBodyReceipt{Stored: stored})
}

// take removes a body and returns it, or nil if there is none.
func (b *bodies) take(id uint64) *pb.Request {
	request := b.byID[id]
	delete(b.byID, id)
	b.bytes -= request.SizeVT()
	return request
}
