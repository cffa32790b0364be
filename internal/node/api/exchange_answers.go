package api

import (
	"io"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// When answers leave an Exchange stream. Those that a batch has at once, such as local reads, leave
// together as soon as it is done: one packet in, one packet out. Those that come later ride with the
// next such packet, or leave when sendGap has passed since the last.
const (
	sendGap = time.Millisecond
	// A message takes no further answer once it has this much, well under gRPC's usual limit.
	messageBytes = 1 << 20
)

func (e *exchange) reply(id uint64, p *pass, response *pb.Response) {
	e.mu.Lock()
	defer e.mu.Unlock()
	response, size := e.server.answered(p, response, e.unsent)
	e.enqueue(id, response, size)
}

func (e *exchange) refuse(id uint64, refusal *pb.Error) {
	response := refusal.Response()
	size := response.SizeVT()
	e.server.unsent.Add(int64(size))
	e.mu.Lock()
	defer e.mu.Unlock()
	e.enqueue(id, response, size)
}

// enqueue is called with the lock held.
func (e *exchange) enqueue(id uint64, response *pb.Response, size int) {
	if e.ended {
		e.server.unsent.Add(-int64(size))
		return
	}
	response.Id = id
	e.unsent += size
	if len(e.queue) == 0 || e.queue[len(e.queue)-1].size >= messageBytes {
		e.queue = append(e.queue, newParcel())
	}
	e.queue[len(e.queue)-1].add(response, size)
	e.queued++
	if e.queued == 1 {
		signal(e.wake)
	}
}

// worked notes that a batch has been submitted.
func (e *exchange) worked() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.working--
	if len(e.queue) > 0 {
		signal(e.flush)
	}
}

func (e *exchange) send() {
	gap := time.NewTimer(sendGap)
	stuck := time.AfterFunc(limits.TransferTime, func() {
		e.end(statusOf(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the client stopped reading its answers")))
	})
	stuck.Stop()
	var last time.Time
	for {
		select {
		case <-e.wake:
		case <-e.ctx.Done():
			return
		}
		if wait := e.patience(last); wait > 0 {
			gap.Reset(wait)
			select {
			case <-gap.C:
			case <-e.flush:
				gap.Stop()
			}
		}
		stuck.Reset(limits.TransferTime)
		err := e.sendMessage()
		stuck.Stop()
		last = time.Now()
		if err != nil {
			e.end(err)
			return
		}
	}
}

// patience returns how long to wait for more answers to join those in the queue.
func (e *exchange) patience(last time.Time) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case e.ponged || e.open == e.queued || e.unsent >= messageBytes:
		return 0
	case e.working > 0:
		return sendGap
	}
	return sendGap - time.Since(last)
}

// sendMessage sends the head of the queue. It returns io.EOF once the stream has nothing more to do.
func (e *exchange) sendMessage() error {
	p, due := e.take()
	if due {
		// A credential revoked while its requests waited gets no answers to them.
		if _, refusal := e.server.caller(e.ctx); refusal != nil {
			return statusOf(refusal)
		}
		if err := e.stream.SendMsg(p.buffer()); err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ended {
		return io.EOF
	}
	e.open -= p.answers
	e.unsent -= p.size
	e.server.unsent.Add(-int64(p.size))
	signal(e.room)
	if e.closing && e.open == 0 {
		return io.EOF
	}
	return nil
}

func (e *exchange) take() (p parcel, due bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	select {
	case <-e.flush:
	default:
	}
	due, e.ponged = e.ponged, false
	if len(e.queue) == 0 {
		return parcel{encoded: new([]byte)}, due
	}
	p = e.queue[0]
	e.queue, e.queued = slices.Delete(e.queue, 0, 1), e.queued-p.answers
	if e.queued > 0 {
		signal(e.flush)
		signal(e.wake)
	}
	return p, true
}
