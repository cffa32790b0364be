package api

import (
	"sync"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A read is first tried where it arrives, in the turn that received it. Nearly all are answered there. Such a read
// holds nothing and waits for nothing, so it needs no pass, no memory of its quota account and no task. It is judged by
// the same rules as any request (Server.permit, validate.Request), and its connection is charged for its answer.
//
// Reads are admitted after all, and then take their turns as tasks (reads.go), whenever someone could be worse off:
//
//   - while other reads wait at the gate, memory is short, or the stream's answers pile up;
//   - once a read has turned out slow or bulky;
//   - once the turn has had its time, if the stream's next messages have waited for too long (exchange.nextTurn).
//
// A read that is refused, that needs the disk, or that the replica here cannot answer yet, is also admitted.
// So no refusal is made here.

// Reader is a Backend with replicas of its own.
type Reader interface {
	// Read makes gets and lists one after another, on the caller's goroutine, until take returns false. It gives take
	// the response to each, which lasts only until that returns, or nil if the read must wait. It keeps no request.
	Read(requests []*pb.Request, take func(*pb.Response) (more bool))
	// Post is Submit for reads that must wait.
	Post(actor string, requests []*pb.Request, reply func(*pb.Response))
}

const (
	// runLength is how many reads are decoded before the first is made, so that the backend can look ahead.
	runLength = 32
	// mostReadBytes bounds a read that is tried at once.
	mostReadBytes = 2 << 10
	// mostQueuedBytes is how much of answers may wait on a stream that goes on reading at once.
	mostQueuedBytes = lightParcelBytes / 2
	// The clock is read after so many small gets, and after any other read.
	getsPerLook = 8
)

// isBrief reports whether a request may be tried at once. Even one long page would hold up the others for milliseconds.
func isBrief(request *pb.Request) bool {
	return request.ReadsRecords() && request.RecordsAsked() <= limits.DefaultPageItems
}

// looksBrief reports whether an encoded request is worth decoding to be tried at once.
func (s *Server) looksBrief(encoded []byte) bool {
	return s.reader != nil && len(encoded) <= mostReadBytes && validate.MayReadRecords(encoded)
}

// beginAtOnce reports whether reads may be tried in a turn. If so, endAtOnce must follow.
func (s *Server) beginAtOnce(turn *gate.Turn) bool {
	if s.draining.Err() != nil || !s.memory.Ample() || !turn.TryReading() {
		return false
	}
	open := s.store.TryRLock()
	if !open {
		turn.StopReading()
	}
	return open
}

func (s *Server) endAtOnce(turn *gate.Turn) {
	s.store.RUnlock()
	turn.StopReading()
}

// mayTry reports whether a request is brief, and would be admitted if there were memory for it.
func (s *Server) mayTry(caller *pb.Credential, request *pb.Request) bool {
	return isBrief(request) && !s.isTraced(request) && s.permit(caller, request) == nil && validate.Request(request) == nil
}

// attempt is one caller's reads of one message, as they are tried. It is pooled and not each stream's, so that it stays
// in the processor's cache.
type attempt struct {
	trying
	take func(*pb.Response) bool // its method, which would be allocated for each run

	// The run that is being read. The first taken of its requests have been dealt with.
	rooms    [runLength]validate.Room
	requests []*pb.Request
	encoded  [][]byte
	taken    int
}

// trying is the part of an attempt that each use begins afresh.
type trying struct {
	stream  *exchange
	caller  *pb.Credential
	recheck bool // as in a batch

	arrived, now machine.Instant
	bytesLeft    int
	counts       counts
	usedUp       bool     // the turn has had its time, or has made enough to send
	rest         [][]byte // which are yet to be decoded
	// The requests that are left for admission. Those that wait have been tried.
	waiting, untried [][]byte
	hog              hog
	needsDisk        bool // one of them does
}

// hog is a quota account whose read has turned out slow or bulky, if found is set.
type hog struct {
	found   bool
	account quota.Account
	bulky   int64 // the size of its answer, if that was
}

var attempts = sync.Pool{New: func() any {
	a := &attempt{}
	a.take = a.takeResponse
	return a
}}

// readAtOnce answers what it can of one caller's reads, which arrived at some time. It returns a batch of the others,
// or nil.
func (e *exchange) readAtOnce(group callerGroup, arrived machine.Instant) *batch {
	a := attempts.Get().(*attempt)
	defer attempts.Put(a)
	a.trying = trying{stream: e, caller: group.caller, recheck: e.rechecks(group.caller), arrived: arrived}
	a.rest = group.encoded
	if arrived >= e.slowUntil || e.server.readsPromptly() {
		a.readForATurn()
	}
	for a.hasMore() && a.usedUp && !a.hog.found && e.nextTurn() {
		e.payFor(group.caller)
		a.readForATurn()
	}
	b := a.admitOthers()
	clear(a.encoded[:cap(a.encoded)]) // They lie in the frame.
	a.trying, a.requests, a.encoded, a.taken = trying{}, a.requests[:0], a.encoded[:0], 0
	return b
}

func (a *attempt) hasMore() bool { return a.taken < len(a.requests) || len(a.rest) > 0 }

func (a *attempt) hasRoom() bool { return a.now.Sub(a.stream.turnBegan) < turnTime && a.bytesLeft > 0 }

func (a *attempt) readForATurn() {
	e, s := a.stream, a.stream.server
	a.now, a.bytesLeft, a.usedUp = s.now(), mostQueuedBytes-e.queuedBytes(), false
	if !a.hasRoom() || s.thaw.Over(e.unfrozenPeriod) || !s.beginAtOnce(e.turn) {
		return
	}
	defer s.endAtOnce(e.turn)
	for a.hasMore() && !a.usedUp && !a.hog.found {
		if a.taken == len(a.requests) {
			a.decodeRun()
		}
		s.tryReads(a.requests[a.taken:], a.take)
		a.counts.flush(a.now.Sub(a.arrived))
	}
}

// decodeRun takes the next run of the rest.
func (a *attempt) decodeRun() {
	run := a.rest[:min(len(a.rest), runLength)]
	a.rest = a.rest[len(run):]
	size := 0
	for _, bytes := range run {
		size += len(bytes)
	}
	// The requests' strings lie in a copy that is never overwritten, so no backend can be hurt by keeping one.
	kept := make([]byte, 0, size)
	a.requests, a.encoded, a.taken = a.requests[:0], a.encoded[:0], 0
	for i, bytes := range run {
		kept = append(kept, bytes...)
		if request := a.rooms[i].Decode(kept[len(kept)-len(bytes):]); a.mayTry(request) {
			a.requests, a.encoded = append(a.requests, request), append(a.encoded, bytes)
		} else {
			a.untried = append(a.untried, bytes)
		}
	}
}

// mayTry takes nil for a request that could not be decoded.
func (a *attempt) mayTry(request *pb.Request) bool {
	if request == nil || request.Bearer != "" && a.stream.shared() == nil {
		return false
	}
	return a.stream.server.mayTry(a.caller, request)
}

// takeResponse deals with that of the run's next request, and reports whether to go on.
func (a *attempt) takeResponse(response *pb.Response) bool {
	s, request, encoded := a.stream.server, a.requests[a.taken], a.encoded[a.taken]
	a.taken++
	size := 0
	switch {
	case response == nil:
		a.waiting = append(a.waiting, encoded)
	case response == reads.AwaitsDisk:
		a.untried, a.needsDisk = append(a.untried, encoded), true
	case a.recheck && s.keyring.Recheck(a.caller) != nil:
		a.untried = append(a.untried, encoded)
	default:
		size = a.answer(request, response, len(encoded))
	}
	a.bytesLeft -= size
	before, timedAlone := a.now, request.GetGet() == nil || size > smallAnswer
	if timedAlone || a.taken%getsPerLook == 0 || a.taken == len(a.requests) {
		a.now = s.now()
	}
	if size >= bulkyAnswer {
		a.hog = hog{true, accountOf(a.caller, request), int64(size)}
	} else if a.now.Sub(before) > slowRead && timedAlone {
		a.hog = hog{true, accountOf(a.caller, request), 0}
	}
	a.usedUp = !a.hasRoom()
	return !a.usedUp && !a.hog.found
}

// answer returns the size of the response.
func (a *attempt) answer(request *pb.Request, response *pb.Response, encodedBytes int) int {
	e := a.stream
	response.Id = request.Id
	size := response.SizeVT()
	if size >= bulkyAnswer {
		e.answerAsAdmitted(a.caller, request, encodedBytes, response)
		return size
	}
	by := journeyOf(&pass{hasToken: hasToken(request)}, response, e.server.config.Region)
	if tally, code := e.server.meter.tallyOf(request), response.GetError().GetCode(); !a.counts.add(tally, code, by) {
		tally.observe(code, by, a.now.Sub(a.arrived))
	}
	e.enqueue(answer{Response: response, size: size})
	return size
}

// answerAsAdmitted has a read's quota account pay for an answer that has been made.
func (e *exchange) answerAsAdmitted(caller *pb.Credential, request *pb.Request, encodedBytes int, response *pb.Response) {
	p, refusal := e.server.admit(caller, request, encodedBytes)
	if refusal != nil {
		e.refuseAdmission(p, refusal)
		return
	}
	p.request, response.Id = nil, 0
	b := e.newBatch(caller, []pass{p})
	b.answer(response)
	b.served()
}

// admitOthers returns a batch of the reads that were not answered, or nil.
func (a *attempt) admitOthers() *batch {
	e, untried := a.stream, [...][][]byte{a.untried, a.encoded[a.taken:], a.rest}
	count := len(a.waiting) + len(untried[0]) + len(untried[1]) + len(untried[2])
	if count == 0 {
		return nil
	}
	passes := make([]pass, 0, count)
	for _, bytes := range a.waiting {
		passes = e.admitOne(passes, a.caller, bytes)
	}
	for i := range passes {
		passes[i].tried = true
	}
	for _, some := range untried {
		for _, bytes := range some {
			passes = e.admitOne(passes, a.caller, bytes)
		}
	}
	if len(passes) == 0 {
		return nil
	}
	b := e.newBatch(a.caller, passes)
	b.hog = a.hog
	b.needsDisk = a.needsDisk
	return b
}
