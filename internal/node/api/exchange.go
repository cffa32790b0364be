package api

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// exchange is one Exchange stream. One goroutine receives and admits, the server's workers submit,
// and one goroutine sends; the backend's replies only join a queue.
type exchange struct {
	server *Server
	stream grpc.ServerStream
	ctx    context.Context
	end    context.CancelCauseFunc
	spell  *spell // in which it began

	wake  chan struct{} // the queue has something
	flush chan struct{} // send it without waiting for the gap
	room  chan struct{} // some answers have left

	mu      sync.Mutex
	queue   []parcel
	queued  int  // answers in the queue
	unsent  int  // bytes in the queue or being sent
	open    int  // requests whose answers have not been sent
	working int  // batches with the workers
	pinged  bool // a ping is with the workers
	ponged  bool // a ping awaits its answer
	closing bool // end once nothing is open
	ended   bool
}

func (s *Server) exchange(_ any, stream grpc.ServerStream) error {
	if s.thaw.abandoned(stream.Context()) {
		return stream.Context().Err()
	}
	s.meter.streams.Inc()
	defer s.meter.streams.Dec()
	e := &exchange{server: s, stream: stream, wake: make(chan struct{}, 1), flush: make(chan struct{}, 1), room: make(chan struct{}, 1)}
	e.ctx, e.end = context.WithCancelCause(stream.Context())
	e.spell = s.thaw.spell.Load()
	defer context.AfterFunc(s.draining, e.close)()
	defer context.AfterFunc(e.spell, func() { e.end(statusOf(errFrozen())) })()
	// Only this function's return unblocks a call on the stream, so it makes none itself.
	go e.receive()
	go e.send()
	<-e.ctx.Done()

	e.mu.Lock()
	defer e.mu.Unlock()
	e.ended = true
	s.unsent.Add(-int64(e.unsent))
	if err := context.Cause(e.ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// close ends the stream once all its requests are answered.
func (e *exchange) close() {
	e.mu.Lock()
	e.closing = true
	e.mu.Unlock()
	signal(e.wake)
}

func (e *exchange) receive() {
	var frame codec.Frame
	var encoded [][]byte
	for e.awaitRoom() {
		if cap(frame) > socketBufferBytes {
			frame, encoded = nil, nil
		}
		if err := e.stream.RecvMsg(&frame); errors.Is(err, io.EOF) {
			e.close()
			return
		} else if err != nil {
			e.end(err)
			return
		}
		caller, refusal := e.server.caller(e.ctx)
		if refusal == nil {
			encoded, refusal = validate.Batch(encoded[:0], frame)
		}
		switch {
		case refusal != nil:
			e.end(statusOf(refusal))
		case len(encoded) == 0:
			e.ping()
		default:
			e.admit(caller, encoded)
		}
	}
}

// awaitRoom holds back a client that has too much under way, and reports whether the stream goes on.
func (e *exchange) awaitRoom() bool {
	for {
		e.mu.Lock()
		full := e.open >= limits.StreamRequests || e.unsent >= limits.StreamUnsentBytes
		e.mu.Unlock()
		if !full {
			return e.ctx.Err() == nil
		}
		select {
		case <-e.room:
		case <-e.ctx.Done():
			return false
		}
	}
}

// ping is answered by a worker, so that a node whose workers are stuck on its disk falls silent.
func (e *exchange) ping() {
	e.mu.Lock()
	already := e.pinged
	e.pinged = true
	e.mu.Unlock()
	if already {
		return
	}
	e.server.batches <- func() {
		e.mu.Lock()
		e.pinged, e.ponged = false, true
		e.mu.Unlock()
		signal(e.flush)
		signal(e.wake)
	}
}

// admit hands a batch's admitted requests to a worker. A client may use any ids, even the same one
// twice, so the backend sees each request's index instead.
func (e *exchange) admit(caller *pb.Credential, encoded [][]byte) {
	e.mu.Lock()
	e.open += len(encoded)
	e.working++
	e.mu.Unlock()
	type admitted struct {
		pass
		id uint64
	}
	now := time.Now()
	requests, passes := make([]*pb.Request, 0, len(encoded)), make([]admitted, 0, len(encoded))
	for _, bytes := range encoded {
		var p pass
		request, refusal := validate.Decode(bytes)
		if refusal != nil {
			e.server.meter.unknown.count(refusal.Code)
		} else {
			p, refusal = e.server.admit(caller, request, now)
		}
		if refusal != nil {
			e.refuse(request.Id, refusal)
			continue
		}
		passes = append(passes, admitted{p, request.Id})
		request.Id = uint64(len(requests))
		requests = append(requests, request)
	}
	if len(requests) == 0 {
		e.worked()
		return
	}
	e.server.batches <- func() {
		e.submit(caller, requests, func(response *pb.Response) {
			p := &passes[response.Id]
			e.reply(p.id, &p.pass, response)
		})
		for i := range passes {
			e.server.submitted(&passes[i].pass)
		}
		e.worked()
	}
}

// submit starts requests, unless they may have waited through a freeze.
func (e *exchange) submit(caller *pb.Credential, requests []*pb.Request, reply func(*pb.Response)) {
	if !e.server.thaw.over(e.spell) {
		e.server.config.Backend.Submit(caller.Name, requests, reply)
		return
	}
	for _, request := range requests {
		refusal := errFrozen().Response()
		refusal.Id = request.Id
		reply(refusal)
	}
}

func errFrozen() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node was frozen, and cannot tell which requests are still wanted; open a new stream")
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
