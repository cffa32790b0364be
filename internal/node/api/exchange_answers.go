package api

import (
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/mem"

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

func (e *exchange) refuse(id uint64, refusal *pb.Error) {
	response := refusal.Response()
	response.Id = id
	e.enqueue(answer{Response: response, size: response.SizeVT()})
}

func (e *exchange) enqueue(a answer) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ended {
		e.server.memory.Release(a.held)
		return
	}
	queue := &e.small
	if a.size >= bulkyAnswer {
		queue = &e.bulky
	}
	if len(*queue) == 0 || a.size >= messageBytes || len((*queue)[len(*queue)-1].encoded) >= messageBytes {
		*queue = append(*queue, newParcel(e.from.raw))
	}
	(*queue)[len(*queue)-1].add(a)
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
	if e.queued > 0 {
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
	case e.ponged || e.open == e.queued || len(e.small) > 1 || len(e.bulky) > 0:
		return 0
	case e.working > 0:
		return sendGap
	}
	return sendGap - time.Since(last)
}

// sendMessage sends the head of the queue. It returns io.EOF once the stream has nothing more to do.
func (e *exchange) sendMessage() error {
	buffer, answers := e.take()
	if buffer != nil {
		// A credential revoked while its requests waited gets no answers to them.
		if _, refusal := e.server.caller(e.ctx); refusal != nil {
			buffer.Free()
			return statusOf(refusal)
		}
		if err := e.stream.SendMsg(buffer); err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open -= answers
	signal(e.room)
	if e.ended || e.closing && e.open == 0 {
		return io.EOF
	}
	return nil
}

// take returns the next message, which is empty for the answer to a ping, and nil if none is due.
func (e *exchange) take() (_ mem.Buffer, answers int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	select {
	case <-e.flush:
	default:
	}
	ponged, queue := e.ponged, &e.small
	if len(e.small) == 0 || e.bulkyNext && len(e.bulky) > 0 {
		queue = &e.bulky
	}
	e.ponged, e.bulkyNext = false, queue == &e.small
	switch {
	case len(*queue) > 0:
	case ponged:
		return mem.SliceBuffer{}, 0
	default:
		return nil, 0
	}
	p := (*queue)[0]
	*queue, e.queued = slices.Delete(*queue, 0, 1), e.queued-p.answers
	if e.queued > 0 {
		signal(e.flush)
		signal(e.wake)
	}
	answers = p.answers
	return p.handOver(e.server.memory), answers
}
