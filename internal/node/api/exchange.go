package api

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// wire carries an exchange's batches: a gRPC stream, or plain frames.
type wire interface {
	// receive returns io.EOF once the client has sent its last batch.
	receive(batch *codec.Frame) error
	// consumed is told when the batch that was last received has been admitted.
	consumed(bytes int)
	// send takes the parcel over.
	send(*parcel) error
}

// exchange is one stream of batches. One goroutine receives and admits, the server's workers read, and one
// goroutine sends; the backend's replies only join a queue. Over plain frames the first usually does it all: see attend.
type exchange struct {
	server  *Server
	wire    wire
	from    *connection
	ctx     context.Context
	end     context.CancelCauseFunc
	spell   *spell // in which it began
	mailbox *mailbox

	wake  chan struct{} // the queue has something
	flush chan struct{} // send it without waiting for the gap
	room  chan struct{} // some answers have left

	// These belong to the goroutine that receives.
	readBatches periodCount
	recentPings periodCount
	slowUntil   machine.Instant // until when it leaves all reads to the workers

	// sending is held while a message is taken from the queue and sent.
	sending sync.Mutex
	stuck   *time.Timer // runs meanwhile

	mu sync.Mutex
	// Bulky answers have a queue of their own, and the two take turns. So a tenant's small answer waits for
	// one page of another's at most.
	small, bulky []*parcel
	bulkyNext    bool
	queued       int // answers in the queues
	open         int // requests whose answers have not been sent
	working      int // batches with the workers
	lastSent     machine.Instant
	attended     bool // the goroutine that receives is about to send what is queued
	roundEnding  bool // the backend is about to call endRound
	pinged       bool // a ping is with the workers
	ponged       bool // a ping awaits its answer
	closing      bool // end once nothing is open
	ended        bool
}

// exchange serves a stream until it ends. Its caller must then end the wire, which unblocks the calls on that.
func (s *Server) exchange(ctx context.Context, wire wire, from *connection) error {
	if s.thaw.abandoned(ctx) {
		return ctx.Err()
	}
	s.meter.streams.Inc()
	defer s.meter.streams.Dec()
	e := &exchange{server: s, wire: wire, from: from, wake: make(chan struct{}, 1), flush: make(chan struct{}, 1), room: make(chan struct{}, 1)}
	e.ctx, e.end = context.WithCancelCause(ctx)
	e.stuck = time.AfterFunc(limits.TransferTime, func() { e.end(errUnread) })
	e.stuck.Stop()
	e.spell, e.mailbox = s.thaw.spell.Load(), &mailbox{memory: s.memory}
	e.mailbox.exchange.Store(e)
	defer e.mailbox.exchange.Store(nil)
	defer context.AfterFunc(s.draining, e.close)()
	defer context.AfterFunc(e.spell, func() { e.end(errFrozen) })()
	go e.receive()
	go e.send()
	<-e.ctx.Done()

	e.mu.Lock()
	defer e.mu.Unlock()
	e.ended = true
	for _, p := range slices.Concat(e.small, e.bulky) {
		p.handOver(s.memory).Put(nil)
	}
	e.small, e.bulky = nil, nil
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

// keptFrameBytes is the largest batch whose memory is kept for the next.
const keptFrameBytes = 16 << 10

func (e *exchange) receive() {
	var frame codec.Frame
	var encoded [][]byte
	if caller, refusal := e.server.caller(e.ctx); refusal == nil { // or a caller that is held back would just open another stream
		e.server.time.holdBack(e.ctx, quota.PayerOf(caller.Name, caller.Tenant), 0, e.server.now())
	}
	for e.awaitRoom() {
		if err := e.wire.receive(&frame); errors.Is(err, io.EOF) {
			e.close()
			return
		} else if err != nil {
			e.chargeUnfinished(len(frame))
			e.end(err)
			return
		}
		caller, refusal := e.server.caller(e.ctx)
		if refusal != nil {
			e.end(refusal)
			return
		}
		encoded, refusal = validate.Batch(encoded[:0], frame)
		wasted := paddingTime(frame, encoded)
		switch {
		case refusal != nil:
		case len(encoded) == 0:
			e.ping()
			wasted += e.pingTime(caller)
		default:
			wasted += e.admit(caller, encoded)
		}
		e.wire.consumed(len(frame))
		if cap(frame) > keptFrameBytes || cap(encoded) > keptFrameBytes/32 {
			frame, encoded = nil, nil // before anything waits, since the connection is no longer charged for them
		}
		if wasted > 0 {
			e.server.time.holdBack(e.ctx, quota.PayerOf(caller.Name, caller.Tenant), wasted, e.server.now())
		}
		if refusal != nil {
			e.end(refusal)
		}
	}
}

// chargeUnfinished charges a tenant for a batch that was cut short, as for padding. One whose connections are closed
// for the memory that they hold could otherwise open others at once, and fill those for nothing.
func (e *exchange) chargeUnfinished(bytes int) {
	if caller, refusal := e.server.caller(e.ctx); refusal == nil && caller.Tenant != "" {
		e.server.time.wasted.Charge(quota.PayerOf(caller.Name, caller.Tenant), time.Duration(bytes)*paddingByteTime, e.server.now())
	}
}

// paddingTime is the price of receiving the bytes of a batch that are in none of its requests.
func paddingTime(frame []byte, requests [][]byte) time.Duration {
	const framingBytes = 5 // of a request's tag and length, at most
	padding := len(frame)
	for _, request := range requests {
		padding -= framingBytes + len(request)
	}
	return time.Duration(max(padding, 0)) * paddingByteTime
}

// awaitRoom holds back a client that has too much under way, and reports whether the stream goes on.
func (e *exchange) awaitRoom() bool {
	for {
		e.mu.Lock()
		full := e.open >= limits.StreamRequests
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

// pings take turns like a credential, so that a node with a long queue of reads does not seem dead.
var pings = quota.PayerOf("", "pings")

// ping is answered by a worker, so that a node whose workers are stuck on its disk falls silent.
func (e *exchange) ping() {
	e.mu.Lock()
	already := e.pinged
	e.pinged = true
	e.mu.Unlock()
	if already {
		return
	}
	e.server.ordinary.add(pings, task{then: func() {
		e.mu.Lock()
		e.pinged, e.ponged = false, true
		e.mu.Unlock()
		signal(e.flush)
		signal(e.wake)
	}}, false)
}

// pingTime counts a ping and returns its price. An application's usual pings are free: its clients all ping when
// the node is slow, and to hold back their streams then would make the node seem dead.
func (e *exchange) pingTime(caller *pb.Credential) time.Duration {
	switch e.recentPings.add(e.server.now()); {
	case e.recentPings.count > usualPings:
		return surplusPingTime
	case caller.Tenant != "":
		return usualPingTime
	}
	return 0
}

// admit starts a batch's requests, and returns the time that went on those which it refused.
func (e *exchange) admit(holder *pb.Credential, encoded [][]byte) (wasted time.Duration) {
	e.mu.Lock()
	e.open += len(encoded)
	e.working++
	e.mu.Unlock()
	groups := []callerGroup{{holder, encoded}}
	shared, isShared := e.ctx.Value(tokenKey{}).(*sharedStream)
	if isShared {
		var refused int
		groups, refused = e.byCaller(shared, encoded)
		wasted = time.Duration(refused) * batchedRefusalTime
	}
	batches := make([]*batch, 0, 1)
	for _, group := range groups {
		passes, refusing := e.admitGroup(group)
		if wasted += refusing; len(passes) > 0 {
			b := e.server.newBatch(e.ctx.Done(), group.caller, passes, 1, e.mailbox.deliver)
			b.spell, b.served, b.recheck = e.spell, e.mailbox.served, isShared
			batches = append(batches, b)
		}
	}
	if len(batches) == 0 {
		e.worked()
		if wasted > 0 {
			wasted += loneRefusalTime // for the packets, which carried nothing else
		}
		return wasted
	}
	e.mu.Lock()
	e.working += len(batches) - 1
	e.mu.Unlock()
	e.submit(batches)
	return wasted
}

// admitGroup admits one caller's requests, and returns the time that went on those which it refused.
//
// To hold back an application's stream would stop all its tenants for one's flood. So an application answers
// only for requests that are forbidden or beyond the interface's limits, which it could have seen for itself.
func (e *exchange) admitGroup(group callerGroup) (passes []pass, wasted time.Duration) {
	caller, now := group.caller, e.server.now()
	passes = make([]pass, 0, len(group.encoded))
	for _, bytes := range group.encoded {
		var p pass
		request, refusal := e.server.decode(e.ctx, caller, bytes)
		if refusal == nil {
			p, refusal = e.server.admit(caller, request, len(bytes), now)
		}
		if refusal == nil {
			passes = append(passes, p)
			continue
		}
		e.refuse(request.Id, refusal)
		if caller.Tenant != "" || refusal.Code == pb.Code_CODE_FORBIDDEN || request.Body == nil {
			wasted += refusalTime(batchedRefusalTime, request, len(bytes))
		}
	}
	return passes, wasted
}

// submit starts the batches of one message. One with writes is not attended, since a large commit takes milliseconds to
// hand to the backend, and the answers to earlier writes should not wait for that.
func (e *exchange) submit(batches []*batch) {
	_, plain := e.wire.(*frameWire)
	arrived := batches[0].arrived
	onlyReads := !slices.ContainsFunc(batches, (*batch).hasWrites)
	if onlyReads {
		e.server.crowd.noteBatch(&e.readBatches, arrived)
	}
	if plain && onlyReads && arrived >= e.slowUntil {
		e.attend(batches)
		return
	}
	for _, b := range batches {
		b.submit(false)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
