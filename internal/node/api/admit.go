package api

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// pass is what an admitted request holds until it is answered.
type pass struct {
	request *pb.Request // until it is given to the backend
	id      uint64      // as the caller chose it
	tally   *tally
	trace   requestTrace
	// gone, if it is set, is closed when this request's caller has gone, whatever the rest of its batch does.
	gone     <-chan struct{}
	held     quota.Holding
	operator bool // it holds the memory that is kept for operators
	follows  bool // it holds the memory that is kept for consumers' requests (follower.go)
	writes   bool
	both     bool // a commit that may wait for both regions
	hasToken bool // a get at or after a token
	long     bool // a list that asks for a long page
	tried    bool // a read that the backend could not answer at once
	cold     bool // a read that needs the disk, or may
}

// In an overload most answers are refusals, so these are made once. Nothing may change them.
var (
	errNoMemory = pb.Errorf(pb.Code_CODE_OVERLOADED, "this node holds as much for this tenant and token as it can; read your answers, wait a second and send less")
	// A replay or a discard that is repeated writes nothing, and gets the same answer.
	errNoMemoryForItem = pb.Unknownf(pb.Code_CODE_OVERLOADED, "this node has no room for the item in its answer; read your answers, wait a second and repeat the request")
	errNoTime          = pb.Errorf(pb.Code_CODE_OVERLOADED, "this node has more work for this tenant and token than it can do; wait a second and send less")
	errBehind          = pb.Errorf(pb.Code_CODE_OVERLOADED, "this gateway has fallen behind; wait a second and send less, or give it more processor time")
	errGone            = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the call ended before its work began")
	errStopping        = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node is stopping; try another")
	errFrozen          = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node was frozen, and cannot tell which requests are still wanted; try again, on a new stream or connection")
)

// now is read for every request, so it is Go's clock and not that of the leases, which costs a system call on some processors.
func (s *Server) now() machine.Instant { return machine.Instant(time.Since(s.started)) }

// authenticate returns the token in an Authorization header, and whose it is.
func (s *Server) authenticate(ctx context.Context, from *conn.Connection, authorization string) (auth.Hash, *pb.Credential, *pb.Error) {
	defer from.HadItsChance()
	token, refusal := auth.Bearer(authorization)
	if refusal != nil {
		s.meter.unknown.count(refusal.Code)
		return auth.Hash{}, nil, refusal
	}
	hash, caller, refusal := s.identify(ctx, from, token)
	if refusal == nil {
		from.Shown.Store(caller)
	}
	if refusal == nil && from.UsedBy(caller.Name) {
		// The rest of the request must not be served in the strangers' slot, and at their cost.
		if from.Pause(); !from.Resume() {
			return hash, nil, errGone
		}
	}
	return hash, caller, refusal
}

// revocationOf refuses a connection whose last token is no longer valid. Requests that need no token would otherwise keep it open for
// good, among the connections of callers that have one.
func (s *Server) revocationOf(from *conn.Connection) *pb.Error {
	if shown := from.Shown.Load(); shown != nil {
		if refusal := s.keyring.Recheck(shown); refusal.GetCode() == pb.Code_CODE_UNAUTHENTICATED {
			return refusal
		}
	}
	return nil
}

// identify gives up the connection's turn if a gateway has to ask a node about the token.
func (s *Server) identify(ctx context.Context, from *conn.Connection, token string) (auth.Hash, *pb.Credential, *pb.Error) {
	hash := auth.HashOf(token)
	caller, refusal := s.keyring.Identify(hash)
	if refusal != nil && s.config.Upstream != nil {
		from.Pause()
		if refusal = s.learn(ctx, from, token, hash); refusal == nil {
			caller, refusal = s.keyring.Identify(hash)
		} else {
			from.HadItsChance()
		}
		from.ExcuseWait()
		from.Resume()
	}
	if refusal != nil {
		s.meter.unknown.count(refusal.Code)
	}
	return hash, caller, refusal
}

// learn gives up if the connection is closed, since nobody is then charged for what its goroutines hold.
func (s *Server) learn(ctx context.Context, from *conn.Connection, token string, hash auth.Hash) *pb.Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-from.Closed():
			cancel()
		case <-ctx.Done():
		}
	}()
	return s.config.Upstream.Learn(ctx, token, hash)
}

// accountOf charges all that a tenant's own token asks for to that tenant, whatever the request names.
func accountOf(caller *pb.Credential, request *pb.Request) quota.Account {
	if caller.Tenant != "" {
		return quota.AccountOf(caller.Name, caller.Tenant)
	}
	return quota.AccountFor(caller.Name, request)
}

// fromOperator reports whether a request is an admin's, and about the cluster rather than its data.
func fromOperator(caller *pb.Credential, request *pb.Request) bool {
	return caller.Role == auth.Admin && request.Tenant() == "" && !request.Traits().Has(pb.WithDocuments)
}

func (s *Server) memoryOf(p *pass) *quota.Memory {
	switch {
	case p.follows:
		return s.followerMemory
	case p.operator:
		return s.operatorMemory
	}
	return s.memory
}

// passFor returns what is known of a request before it is admitted.
func (s *Server) passFor(caller *pb.Credential, request *pb.Request, encoded int) pass {
	account := accountOf(caller, request)
	if request.Writes() {
		account = account.ForWrite(encoded)
	}
	return pass{
		request: request, id: request.Id, tally: s.meter.tallyOf(request), operator: fromOperator(caller, request),
		held:   quota.Holding{Account: account, Bytes: quota.Weight(request, encoded)},
		writes: request.Writes(), both: request.GetCommit().MayAwaitOtherRegion(),
		hasToken: hasToken(request), trace: s.traceOf(request), follows: follows(request),
		long: request.RecordsAsked() > limits.DefaultPageItems,
	}
}

func hasToken(request *pb.Request) bool { return request.GetGet().GetAfter() != "" }

// permit refuses a request that its caller may not make, or not at this node. It gives the request its caller's scope.
func (s *Server) permit(caller *pb.Credential, request *pb.Request) *pb.Error {
	request.Bearer = "" // It must reach neither the core nor a log.
	request.Scope = auth.ScopeOf(caller)
	refusal := auth.Authorize(caller, request)
	if refusal == nil && request.OnlyIn != 0 && request.OnlyIn != s.config.Region && s.config.Upstream == nil {
		return validate.Invalid("only_in names another region than this node's, which is %s", s.config.Region.Name())
	}
	return refusal
}

// admit is the way in for a request that may wait, and had so many bytes on the wire. One that is admitted must join a batch.
func (s *Server) admit(caller *pb.Credential, request *pb.Request, encoded int) (pass, *pb.Error) {
	p := s.passFor(caller, request, encoded)
	refusal := s.permit(caller, request)
	if refusal == nil && p.writes {
		s.noteWrite(encoded)
	}
	switch memory := s.memoryOf(&p); {
	case refusal != nil:
	case s.draining.Err() != nil:
		refusal = errStopping
	case !memory.Reserve(p.held): // before validation, which reads every byte of every document
		refusal = errNoMemory
	default:
		if refusal = validate.Request(request); refusal != nil {
			memory.Release(p.held)
		} else {
			s.passTraceOn(&p)
		}
	}
	return p, refusal
}

// loneCopies of its answer are made for a call: one from the backend's memory, and one encoded, which grows as it is written.
const loneCopies = 3

// lone is a request that came by itself, over HTTP or as a unary call of gRPC.
type lone struct {
	caller *pb.Credential
	from   *conn.Connection
	turn   *gate.Turn // which has begun
	// request is set if it has been decoded, which a read must be to be tried at once.
	request *pb.Request
	bytes   int // on the wire
	admit   func() (pass, *pb.Error)
	overdue bool // it has queued for too long
	id      pb.RequestID
	// arrived is when it began to wait for its turn.
	arrived machine.Instant
	// consumed is called once the request's bytes are no longer the connection's to hold.
	consumed func()
	// unfrozenPeriod is the one in which a write's caller was last known to want it. A call of gRPC comes with its connection's.
	unfrozenPeriod *conn.UnfrozenPeriod
}

// admitLone waits for memory if it has to.
func (s *Server) admitLone(ctx context.Context, l *lone) (pass, *pb.Error) {
	defer l.consumed()
	if l.overdue {
		return pass{tally: s.meter.unknown, trace: requestTrace{id: l.id}}, errBehind
	}
	p, refusal := l.admit()
	if refusal == errNoMemory {
		if unpark, parked := l.from.Park(l.bytes); parked {
			l.turn.End()
			p, refusal = s.admitLater(ctx.Done(), p, l.admit)
			unpark()
			l.from.Begin(l.turn)
		}
	}
	if refusal != nil {
		return p, refusal
	}
	if p.writes && s.thaw.Recent() {
		l.turn.End()
		clock.Sleep(ctx, conn.HangUpWait)
		l.from.Begin(l.turn)
	}
	if p.writes && l.unfrozenPeriod == nil {
		l.unfrozenPeriod = s.thaw.Period()
		if s.mayHaveWaitedOutFreeze(l.from) {
			_ = l.from.Close()
		}
	}
	if refusal = s.keyring.Recheck(l.caller); l.from.IsClosed() || p.writes && ctx.Err() != nil { // Its body may have taken half a minute to arrive.
		refusal = errGone
	}
	if refusal != nil {
		s.memoryOf(&p).Release(p.held)
	}
	return p, refusal
}

// mayHaveWaitedOutFreeze reports whether the caller of a connection's write may have given it up during a freeze.
// A hang-up lies behind all that the caller has sent, and does not arrive while further requests fill the socket.
func (s *Server) mayHaveWaitedOutFreeze(from *conn.Connection) bool {
	return s.thaw.MayPredate(from.Opened) && (from.HasHungUp() || from.Unread() > 0)
}

// call serves a lone request, and gives the response to deliver. It gives up the turn while it waits, and calls deliver in one.
func (s *Server) call(ctx context.Context, l lone, deliver func(*pb.Response)) {
	l.arrived = s.now().Add(-l.turn.Waited())
	first := s.callAtOnce(&l, deliver)
	if first.delivered {
		return
	}
	l.request = nil // Whatever waits is charged for, and this is not.
	p, refusal := s.admitLone(ctx, &l)
	if refusal != nil {
		deliver(s.refuseUnadmitted(l.caller, &p, refusal, s.now().Sub(l.arrived)))
		return
	}
	if deadline, has := ctx.Deadline(); has {
		p.request.TimeoutMs = pb.TimeoutMs(time.Until(deadline))
	}
	a, answered := s.ask(ctx, l, p, first)
	lacked := quota.Holding{Account: p.held.Account, Bytes: a.lacked}
	if answered && a.lacked > 0 && s.awaitRoom(ctx.Done(), a.memory, lacked) {
		p.request, p.held.Bytes = p.request.CloneVT(), p.held.Bytes+a.lacked // Only what can be repeated has its answer dropped.
		l.from.Begin(l.turn)
		dropped := a.Response
		if a, answered = s.ask(ctx, l, p, loneAttempt{}); p.writes && a.GetError() != nil {
			a.Response = dropped // The first attempt was applied, whatever the second says.
		}
	}
	defer a.release()
	begin := l.from.Begin
	if a.size < bulkyAnswer {
		begin = l.from.BeginAnswer
	}
	if !answered || !begin(l.turn) {
		refusal = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the call ended before its answer came")
		refusal.OutcomeUnknown = p.writes
	} else if !p.writes { // A read may have waited, and must not show what was written after its caller was revoked.
		refusal = s.keyring.Recheck(l.caller)
	}
	if refusal != nil {
		a.Response = refusal.Response()
	}
	deliver(a.Response)
}

// ask gives a lone request to the backend, and waits for the answer unless the call ends first. It ends the turn unless
// the answer is ready to deliver, so a local read queues at the gate only once.
func (s *Server) ask(ctx context.Context, l lone, p pass, first loneAttempt) (_ answer, answered bool) {
	p.tried = first.tried
	replies := make(chan answer, 1)
	b := s.newBatch(ctx.Done(), l.caller, []pass{p}, loneCopies, func(a answer) {
		if s.config.Upstream == nil && first.made == nil {
			a.Response = a.CloneVT()
		}
		replies <- a
	})
	b.queued = b.arrived.Sub(l.arrived)
	if p.writes {
		b.unfrozenPeriod = l.unfrozenPeriod
	}
	if first.made != nil {
		b.answer(first.made)
	} else {
		b.submit(l.turn)
	}
	if len(replies) > 0 {
		a := <-replies
		if a.lacked > 0 {
			l.turn.End()
		} else {
			l.turn.StopReading()
		}
		return a, true
	}
	l.turn.End()
	select {
	case a := <-replies:
		return a, true
	case <-ctx.Done():
		// The backend may still work on it, so it keeps its memory.
		go func() { (<-replies).release() }()
		return answer{}, false
	}
}
