package api

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// wire carries an exchange's batches: a gRPC stream, or plain frames.
type wire interface {
	// receive returns io.EOF once the client has sent its last batch.
	receive(batch *codec.Frame) error
	// consumed is told when the batch that was last received has been answered or admitted.
	consumed(bytes int)
	// send takes the parcel over.
	send(*parcel) error
}

// exchange is one stream of batches. One goroutine receives and admits, others may read, and one
// goroutine sends; the backend's replies only join a queue. Over plain frames the first usually does it all: see attend.
type exchange struct {
	server         *Server
	wire           wire
	from           *conn.Connection
	turn           *gate.Turn // of the goroutine that receives
	ctx            context.Context
	end            context.CancelCauseFunc
	unfrozenPeriod *conn.UnfrozenPeriod // in which it began
	mailbox        *mailbox

	wake chan struct{} // the queue is due
	room chan struct{} // some answers have left

	// These belong to the goroutine that receives.
	readBatches, writeBatches periodCount
	// behindSince is when a turn first found the next message waiting, or zero if the last that looked did not.
	behindSince machine.Instant
	wroteAt     machine.Instant
	turnBegan   machine.Instant
	slowUntil   machine.Instant // until when it leaves to other goroutines the reads that may need the disk

	// sending is held while a message is taken from the queue and sent.
	sending sync.Mutex
	stuck   *time.Timer // runs meanwhile

	mu sync.Mutex
	// Bulky answers have a queue of their own, and the two take turns. So a tenant's small answer waits for
	// one page of another's at most.
	small, bulky []*parcel
	bulkyNext    bool
	lastBytes    int // of the last small parcel
	queued       int // answers in the queues
	open         int // requests whose answers have not been sent
	openChanges  int // those of them that were admitted, and may change something
	ofAdmin      bool
	working      int  // batches whose first reads have yet to be made
	attended     bool // the goroutine that receives is about to send what is queued; only it changes this
	roundEnding  bool // the backend is about to call endRound
	pinged       bool // a ping waits for its turn
	ponged       bool // a ping awaits its answer
	closing      bool // end once nothing is open
	ended        bool
	// leaving and leavingChanges are the parts of open and openChanges that are being sent.
	leaving, leavingChanges int
	departures
}

// exchange serves a stream until it ends. Its caller must then end the wire, which unblocks the calls on that.
func (s *Server) exchange(ctx context.Context, wire wire, from *conn.Connection, turn *gate.Turn) error {
	if s.thaw.Recent() && !clock.Sleep(ctx, conn.HangUpWait) {
		return ctx.Err()
	}
	s.meter.streams.Inc()
	defer s.meter.streams.Dec()
	e := &exchange{server: s, wire: wire, from: from, turn: turn, wake: make(chan struct{}, 1), room: make(chan struct{}, 1)}
	e.ctx, e.end = context.WithCancelCause(ctx)
	e.stuck = time.AfterFunc(limits.TransferTime, func() { e.end(errUnread) })
	e.stuck.Stop()
	e.alarm = time.NewTimer(sendGap)
	e.alarm.Stop()
	e.unfrozenPeriod, e.mailbox = s.thaw.Period(), &mailbox{}
	e.mailbox.exchange.Store(e)
	defer e.mailbox.exchange.Store(nil)
	defer context.AfterFunc(s.draining, e.close)()
	defer context.AfterFunc(e.unfrozenPeriod, func() { e.end(errFrozen) })()
	go e.receive()
	go e.send()
	e.reviewUntilEnded()
	e.dropAnswers()
	if err := context.Cause(e.ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// dropAnswers empties the queues of a stream that has ended. Its batches may still be at work.
func (e *exchange) dropAnswers() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ended = true
	for _, p := range slices.Concat(e.small, e.bulky) {
		p.handOver().Put(nil)
	}
	e.small, e.bulky = nil, nil
	e.queued = 0
}

// tokenReviewPeriod is how often a stream's token is checked though no batch comes.
const tokenReviewPeriod = time.Second

// reviewUntilEnded ends the stream if it rests on no valid token. It would otherwise keep its memory for as long as it kept quiet.
func (e *exchange) reviewUntilEnded() {
	for clock.Sleep(e.ctx, tokenReviewPeriod) {
		if hash, has := e.ctx.Value(tokenKey{}).(auth.Hash); has && e.server.config.Upstream != nil {
			e.server.config.Upstream.Reconsider(e.ctx, hash)
		}
		if shared := e.shared(); shared != nil {
			if refusal := shared.review(e.server.keyring); refusal != nil {
				e.end(refusal)
			}
		} else if _, refusal, mustEnd := e.caller(); mustEnd && refusal.GetCode() == pb.Code_CODE_UNAUTHENTICATED {
			e.end(refusal)
		}
	}
}

// close ends the stream once all its requests are answered. The server must be draining, or the client have sent its last.
func (e *exchange) close() {
	e.mu.Lock()
	e.closing = true
	e.mu.Unlock()
	signal(e.wake)
}

func (e *exchange) receive() {
	defer e.turn.End()
	var frame codec.Frame
	var encoded [][]byte
	// A connection's charge covers small buffers for one stream, and gRPC's may have hundreds.
	plain, alone := e.wire.(*frameWire)
	if alone {
		plain.ping = e.ping
	}
	for e.awaitRoom() {
		if err := e.wire.receive(&frame); errors.Is(err, io.EOF) && !alone {
			e.close()
			return
		} else if err != nil {
			e.end(err) // Over plain frames, EOF is how a hang-up looks. A gateway must then make no further attempt at what is open.
			return
		}
		if !e.from.Begin(e.turn) {
			e.end(net.ErrClosed)
			return
		}
		caller, refusal, mustEnd := e.caller()
		var malformed *pb.Error
		if !mustEnd {
			encoded, malformed = validate.Batch(encoded[:0], frame)
		}
		var admitted message
		switch {
		case mustEnd:
			e.end(refusal)
		case malformed != nil:
			e.end(malformed)
		case len(encoded) == 0:
			e.ping()
		case refusal != nil:
			e.refuseAll(encoded, refusal)
		case e.from.Overdue(e.from.LastArrival()):
			e.refuseAll(encoded, errBehind)
		default:
			admitted = e.admit(caller, encoded)
		}
		e.submit(admitted)
		e.wire.consumed(len(frame))
		if !alone || cap(frame) > readBufferBytes || cap(encoded) > readBufferBytes/32 {
			frame, encoded = nil, nil // before anything waits, since the connection is no longer charged for them
		}
		e.endTurn()
	}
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
		case <-time.After(lean.WatchDelay):
			if e.from.HasHungUp() { // Nothing reads meanwhile, so nothing else would notice.
				e.end(io.EOF)
			}
		}
	}
}

// ping is answered in a turn for reading, so that a node whose reads are stuck on its disk falls silent.
func (e *exchange) ping() {
	e.mu.Lock()
	already := e.pinged
	e.pinged = true
	e.mu.Unlock()
	if already {
		return
	}
	go func() {
		_, account := e.from.Account()
		turn := e.server.gate.NewTurn(e.ctx.Done())
		if !turn.Begin(gate.Reading, account) {
			return
		}
		defer turn.End()
		e.mu.Lock()
		e.pinged, e.ponged = false, true
		e.mu.Unlock()
		signal(e.wake)
	}()
}

// message is the requests that arrived together, by caller.
type message struct {
	// batches are admitted, and may start now.
	batches []*batch
	// reads are to be tried at once. They lie in the frame, and count as one of the stream's working batches.
	reads []callerGroup
}

// admit admits all the requests of a message but those that may be answered at once.
func (e *exchange) admit(holder *pb.Credential, encoded [][]byte) (m message) {
	e.mu.Lock()
	e.asked, e.overlapping = true, e.open > e.leaving
	e.open += len(encoded)
	e.working++ // so that the refusals leave together
	e.mu.Unlock()
	var groups []callerGroup
	shared := e.shared()
	if shared != nil {
		groups = e.byCaller(shared, encoded)
	} else {
		groups = []callerGroup{{holder, encoded}}
	}
	m.reads = groups[:0]
	for _, group := range groups {
		e.payFor(group.caller)
		var passes []pass
		reads := group.encoded[:0]
		for i, bytes := range group.encoded {
			if e.server.looksBrief(bytes) {
				reads = append(reads, bytes)
				continue
			}
			if passes == nil {
				passes = make([]pass, 0, len(group.encoded)-i)
			}
			passes = e.admitOne(passes, group.caller, bytes)
		}
		if len(passes) > 0 {
			m.batches = append(m.batches, e.newBatch(group.caller, passes))
		}
		if len(reads) > 0 {
			m.reads = append(m.reads, callerGroup{group.caller, reads})
		}
	}
	if len(m.reads) > 0 {
		return m
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.working--; len(m.batches) == 0 {
		e.hurry()
	}
	return m
}

// admitOne appends a request's pass, unless it refuses the request or has it wait for memory.
func (e *exchange) admitOne(passes []pass, caller *pb.Credential, encoded []byte) []pass {
	if id, bearer := validate.Envelope(encoded); len(bearer) > 0 && e.shared() == nil {
		e.refuse(id, errBearer) // Its sender expects it to be allowed no more than that token is.
		return passes
	}
	p, refusal := e.server.admitEncoded(caller, encoded)
	if refusal == nil {
		return append(passes, p)
	}
	if refusal != errNoMemory || !e.park(caller, p, encoded) {
		e.refuseAdmission(p, refusal)
	}
	return passes
}

func (e *exchange) refuseAdmission(p pass, refusal *pb.Error) {
	e.server.refuseUnadmitted(nil, &p, refusal, 0)
	e.refuse(p.id, refusal)
}

// rechecks reports whether nothing else would notice that a caller was revoked during a read.
func (e *exchange) rechecks(caller *pb.Credential) bool {
	return caller.Role == auth.Admin || e.shared() != nil
}

func (e *exchange) shared() *sharedStream {
	shared, _ := e.ctx.Value(tokenKey{}).(*sharedStream)
	return shared
}

// payFor has one of a gateway's callers pay for the rest of the stream's turn.
func (e *exchange) payFor(caller *pb.Credential) {
	if e.shared() != nil {
		e.turn.ChargeTo(quota.AccountOf(caller.Name, caller.Tenant))
	}
}

func (e *exchange) newBatch(caller *pb.Credential, passes []pass) *batch {
	b := e.server.newBatch(e.ctx.Done(), caller, passes, 1, e.mailbox.deliver)
	b.connection, b.unfrozenPeriod, b.served = e.from.Number, e.unfrozenPeriod, e.mailbox.served
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ofAdmin = caller.Role == auth.Admin
	b.recheck = e.rechecks(caller)
	e.working++
	for i := range passes {
		if passes[i].writes {
			e.openChanges++
		}
	}
	return b
}

// park has a large request wait for memory, and reports whether it may. The stream goes on meanwhile, since it has other
// tenants' requests too. A quota account that has no room even for a small request is flooding, and is refused at once.
func (e *exchange) park(caller *pb.Credential, refused pass, encoded []byte) bool {
	if len(encoded) <= lightBytes {
		return false
	}
	unpark, parked := e.from.Park(len(encoded))
	if !parked {
		return false
	}
	s, kept := e.server, slices.Clone(encoded)
	go func() {
		p, refusal := s.admitLater(e.ctx.Done(), refused, func() (pass, *pb.Error) {
			if refusal := s.keyring.Recheck(caller); refusal != nil {
				return refused, refusal
			}
			return s.admitEncoded(caller, kept)
		})
		if unpark(); refusal != nil {
			e.refuseAdmission(p, refusal)
			return
		}
		turn := s.gate.NewTurn(e.ctx.Done())
		if !turn.Begin(gate.Serving, p.held.Account) {
			s.memoryOf(&p).Release(p.held)
			return
		}
		defer turn.End()
		e.newBatch(caller, []pass{p}).submit(turn)
	}()
	return true
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
