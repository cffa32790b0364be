package api

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// batch is admitted requests that arrived together, from their admission until the last is answered.
//
// It can outlive its call by half a minute. So it must not point at the call or its context, nor may deliver and served: see mailbox.
type batch struct {
	server  *Server
	gone    <-chan struct{} // is closed when the caller has gone
	caller  *pb.Credential
	arrived machine.Instant
	queued  time.Duration // before that, as far as is known
	// connection is the number of the one by which a stream's batch came.
	connection uint64
	// A caller may use any ids, even the same one twice, so the backend sees an index into passes instead.
	passes []pass
	// held is the memory of passes, all of which is kept for as long as one request waits.
	held       quota.Holding
	unanswered atomic.Int32

	copies  int          // of each answer that are made on its way out
	deliver func(answer) // must not block
	// unfrozenPeriod, if set, is the one in which the requests' stream began, or in which a lone write was last known to be wanted.
	unfrozenPeriod *conn.UnfrozenPeriod
	// recheck is set if nothing else will notice that the caller was revoked while a read waited.
	recheck bool
	// served is called once the answers that the batch has at once have been delivered.
	served func()
	// hog is known from the reads of the same message that were answered at once.
	hog hog
	// needsDisk says that one of its reads does, and would hold up its stream.
	needsDisk bool
}

// answer is a response on its way to the caller. It lasts only until deliver returns.
type answer struct {
	*pb.Response
	size int
	// held is to be released from memory once the answer has left. A refusal of what was never admitted has neither.
	held    quota.Holding
	memory  *quota.Memory
	toWrite bool
	// lacked is how many more bytes its quota account needed, if it is a refusal in place of an answer that did not fit.
	lacked int
}

func (a answer) release() {
	if a.memory != nil {
		a.memory.Release(a.held)
	}
}

func (s *Server) newBatch(gone <-chan struct{}, caller *pb.Credential, passes []pass, copies int, deliver func(answer)) *batch {
	b := &batch{server: s, gone: gone, caller: caller, arrived: s.now(), passes: passes, copies: copies, deliver: deliver, served: func() {}}
	b.held = quota.Holding{Account: quota.AccountOf(caller.Name, caller.Tenant), Bytes: cap(passes) * int(unsafe.Sizeof(pass{}))}
	b.unanswered.Store(int32(len(passes)))
	s.memory.Charge(b.held)
	return b
}

// submit starts the requests. Gets and lists look at the store, so they may have to wait for a turn (reads.go). All else is
// only handed to the core, so a write or an operator's order never waits for its batch's reads.
// If the caller can spare its goroutine, it gives its turn, in which the first reads may be made.
func (b *batch) submit(turn *gate.Turn) {
	reads, local := 0, b.server.reader != nil
	for i := range b.passes {
		if request := b.passes[i].request; local && request.ReadsRecords() && !b.passes[i].tried {
			b.passes[reads], b.passes[i] = b.passes[i], b.passes[reads]
			reads++
		}
	}
	for i := range b.passes {
		b.passes[i].request.Id = uint64(i)
	}
	switch rest := b.passes[reads:]; {
	case len(rest) == 0:
	case b.frozen():
		for i := range rest {
			b.refuse(&rest[i], errFrozen)
		}
	default:
		b.handOver(rest)
	}
	b.startReads(turn, b.passes[:reads])
}

// handOver gives requests to the backend or, in a gateway, to the cluster.
func (b *batch) handOver(passes []pass) {
	config, requests := &b.server.config, make([]*pb.Request, 0, len(passes))
	var tried []*pb.Request
	for i := range passes {
		request := passes[i].request
		passes[i].request = nil
		switch {
		case passes[i].tried:
			tried = append(tried, request)
		case request.GetWhoAmI() != nil && config.Upstream == nil:
			b.answer(whoAmI(request.Id, b.caller))
		case passes[i].follows:
			b.follow(request)
		case request.Wait() > 0:
			b.poll(request, b.answer)
		default:
			requests = append(requests, request)
		}
	}
	if len(requests) > 0 {
		b.start(requests, b.answer)
	}
	if len(tried) > 0 {
		b.server.reader.Post(b.caller.Name, tried, b.answer)
	}
}

func (b *batch) start(requests []*pb.Request, reply func(*pb.Response)) {
	config := &b.server.config
	if config.Upstream == nil {
		config.Backend.Submit(b.caller.Name, requests, reply)
		return
	}
	frozen := b.frozen
	for i, request := range requests {
		config.Upstream.Forward(cmp.Or(b.passes[request.Id].gone, b.gone), frozen, b.caller.Name, requests[i:i+1], reply)
	}
}

// poll starts a read that may wait, and cuts the wait short if the server stops. A node then refuses it, so that its
// caller can wait elsewhere. A gateway asks again without the wait, since a stock client takes a refusal for a failure.
func (b *batch) poll(request *pb.Request, reply func(*pb.Response)) {
	if request.Wait() == 0 {
		b.start([]*pb.Request{request}, reply)
		return
	}
	id := request.Id
	cutShort := func() { reply(&pb.Response{Id: id, Body: &pb.Response_Error{Error: errStopping}}) }
	if b.server.config.Upstream != nil {
		again := withoutWait(request)
		cutShort = func() { b.start([]*pb.Request{again}, reply) }
	}
	claim := context.AfterFunc(b.server.draining, cutShort)
	b.start([]*pb.Request{request}, func(response *pb.Response) {
		if claim() {
			reply(response)
		}
	})
}

// withoutWait copies a request that has a wait.
func withoutWait(request *pb.Request) *pb.Request {
	request = request.CloneVT()
	envelope := request.ProtoReflect()
	body := envelope.Get(envelope.WhichOneof(envelope.Descriptor().Oneofs().ByName("body"))).Message()
	body.Clear(body.Descriptor().Fields().ByName("wait_ms"))
	return request
}

func (b *batch) hasWrites() bool {
	return slices.ContainsFunc(b.passes, func(p pass) bool { return p.writes })
}

// abandoned reports whether the caller has gone.
func (b *batch) abandoned() bool {
	select {
	case <-b.gone:
		return true
	default:
		return false
	}
}

// frozen reports whether the requests may have waited through a freeze, in a socket or in a gateway's client.
func (b *batch) frozen() bool { return b.unfrozenPeriod != nil && b.server.thaw.Over(b.unfrozenPeriod) }

// refuse answers a request that the backend has not seen.
func (b *batch) refuse(p *pass, refusal *pb.Error) {
	response := refusal.Response()
	response.Id, p.request = p.request.Id, nil
	b.answer(response)
}

const (
	// A smallAnswer fits in a new parcel.
	smallAnswer = 4 << 10
	// A bulkyAnswer holds up the small ones behind it, in a turn and then on the wire.
	bulkyAnswer = 64 << 10
)

func (b *batch) answer(response *pb.Response) { b.answerSized(response) }

// answerSized settles a request's reservation, now that the size of its response is known, and delivers that. It returns the size.
func (b *batch) answerSized(response *pb.Response) int {
	s, p, now := b.server, &b.passes[response.Id], b.server.now()
	if b.recheck && !p.writes {
		if refusal := s.keyring.Recheck(b.caller); refusal != nil {
			response = refusal.Response()
		}
	}
	response.Id = p.id
	s.conclude(b.caller, p, response, b.queued+now.Sub(b.arrived))
	memory := s.memoryOf(p)
	a := answer{Response: response, size: response.SizeVT(), held: p.held, memory: memory, toWrite: p.writes}
	size := a.size
	weight := b.weigh(response, size, memory)
	switch more := (quota.Holding{Account: p.held.Account, Bytes: weight - p.held.Bytes}); {
	case shedByBackend(a.GetError()):
		a.held.Bytes = 0
		releaseLater(memory, p.held)
	case more.Bytes <= 0:
	case a.GetError() != nil || p.writes && a.GetResolved() == nil: // These have no documents, and are hardly larger than their reservation.
		memory.Charge(more)
		a.held.Bytes += more.Bytes
	case memory.Reserve(more):
		a.held.Bytes += more.Bytes
	default:
		holdInPlaceOf(memory, more)
		a.lacked = more.Bytes
		refusal := errNoMemory
		if p.writes {
			refusal = errNoMemoryForItem
		}
		a.Response = &pb.Response{Id: p.id, Body: &pb.Response_Error{Error: refusal}}
		a.size = a.SizeVT()
	}
	p.tally.observe(a.GetError().GetCode(), journeyOf(p, a.Response, s.config.Region), now.Sub(b.arrived))
	if b.unanswered.Add(-1) == 0 {
		s.memory.Release(b.held)
	}
	b.deliver(a)
	return size
}

// weigh returns what an answer of so many bytes is charged.
func (b *batch) weigh(response *pb.Response, size int, memory *quota.Memory) int {
	return min(b.copies*size+quota.DecodedWeight(response), max(size, memory.MostForAnAnswer()))
}

// holdInPlaceOf fills a quota account's share for a second, in place of an answer that did not fit in it. The answer was made, and perhaps
// carried from another node, for nothing. If dropping it left the quota account room to ask again, that would go on at the network's speed.
func holdInPlaceOf(memory *quota.Memory, dropped quota.Holding) {
	held := quota.Holding{Account: dropped.Account}
	for dropped.Bytes /= 2; dropped.Bytes > smallAnswer; dropped.Bytes /= 2 {
		if memory.Reserve(dropped) {
			held.Bytes += dropped.Bytes
		}
	}
	releaseLater(memory, held)
}

func shedByBackend(refusal *pb.Error) bool {
	return refusal.GetCode() == pb.Code_CODE_OVERLOADED && refusal != errNoTime
}

// releaseLater keeps the memory of a request that another node has shed for the second that its caller is told to wait.
//
// A quota account's memory is all that bounds what it can send on to the others. If a refusal freed it at once, a flood of
// 3 MiB commits would be carried to their leader, and decoded and shed there, as fast as the network goes.
func releaseLater(memory *quota.Memory, held quota.Holding) {
	time.AfterFunc(time.Second, func() { memory.Release(held) })
}
