package api

import (
	"sync"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/rest"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// httpPasses serves one poller of package lean, all of whose connections have shown the same token. It is to them what an
// exchange is to a stream: the requests of a pass share one turn, its reads are tried at once, and the rest are one batch.
//
// It declines whatever would be refused or would have to wait for admission. The connection's own goroutine then serves
// that as a lone request.
type httpPasses struct {
	server  *Server
	token   auth.Hash
	account quota.Account
	number  uint64 // of the connection whose account that is
	turn    *gate.Turn
	wake    func()

	// These are set for each pass. The caller is nil if the token cannot be used just now.
	caller         *pb.Credential
	cluster        string
	began          machine.Instant
	unfrozenPeriod *conn.UnfrozenPeriod

	slowUntil machine.Instant // until when it leaves to other goroutines reads that might wait for the disk
	reads     []*httpCall
	requests  []*pb.Request // theirs
	// The first taken of the reads have been tried, and their answers had so many bytes.
	taken, madeBytes int
	others           []*httpCall
	spare            []*httpCall
	out              plain.Answer
	counts           counts
	answering        []answeredCall

	mu       sync.Mutex
	answered []answeredCall
	stopped  bool
}

// httpCall is a request on its way through a poller.
type httpCall struct {
	*lean.Call
	rest.Brief
	request *pb.Request
	id      pb.RequestID
	tried   bool
}

type answeredCall struct {
	call *httpCall
	answer
}

func (s *Server) newHTTPPasses(team string, of lean.Conn, wake func()) lean.Passes {
	raw := of.(*conn.HTTPConnection).Raw
	h := &httpPasses{
		server: s, token: auth.Hash([]byte(team)), number: raw.Number, turn: s.gate.NewTurn(s.stopped.Done()), wake: wake,
	}
	_, h.account = raw.Account()
	return h
}

func (h *httpPasses) Begin() (open bool) {
	s := h.server
	h.unfrozenPeriod, h.caller = s.thaw.Period(), nil
	if h.turn.Begin(gate.Serving, h.account) && !s.withdrawn.Load() && s.draining.Err() == nil {
		h.caller, _ = s.keyring.Identify(h.token)
	}
	if h.cluster == "" && s.config.Cluster != nil {
		h.cluster = s.config.Cluster()
	}
	return h.caller != nil
}

func (h *httpPasses) End() { h.turn.End() }

// Close releases the memory of answers that nobody will take.
func (h *httpPasses) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped = true
	for _, a := range h.answered {
		a.release()
	}
	h.answered = nil
}

func (h *httpPasses) Serve(calls []*lean.Call) {
	if len(calls) > 0 {
		h.began = h.server.now()
		h.reads, h.requests, h.others = h.reads[:0], h.requests[:0], h.others[:0]
		thawing := h.server.thaw.Recent()
		for _, call := range calls {
			h.take(call, thawing)
		}
		h.submit() // first, so that writes do not wait for the reads
		h.readAtOnce()
		h.submit()
		clear(h.requests)
	}
	h.takeAnswers()
}

// take translates a call, and puts it among the reads to be tried at once or among the others.
func (h *httpPasses) take(call *lean.Call, thawing bool) {
	s, c := h.server, h.newCall(call)
	token, refusal := auth.Bearer(call.Header.Get("Authorization"))
	if refusal == nil && !thawing && auth.HashOf(token) == h.token {
		c.request = c.Translate(call.Request, h.caller, h.cluster)
	}
	if c.request == nil || c.request.RecordsAsked() > limits.DefaultPageItems {
		h.decline(c)
		return
	}
	c.id = pb.NewRequestID()
	label(c.request, c.id, call.Header.All("Traceparent"))
	switch from := call.Conn().(*conn.HTTPConnection).Raw; {
	case c.request.Writes() && s.mayHaveWaitedOutFreeze(from):
		h.decline(c)
	case from.Overdue(from.LastArrival()):
		p := s.passFor(h.caller, c.request, 0)
		h.respond(c, s.refuseUnadmitted(h.caller, &p, errBehind, 0))
	case s.reader != nil && s.mayTry(h.caller, c.request):
		h.reads, h.requests = append(h.reads, c), append(h.requests, c.request)
	default:
		h.others = append(h.others, c)
	}
}

// readAtOnce answers the reads that the backend can make now, and puts the rest among the others.
func (h *httpPasses) readAtOnce() {
	s := h.server
	h.taken, h.madeBytes = 0, 0
	if len(h.reads) > 0 && (h.began >= h.slowUntil || s.readsPromptly()) && s.beginAtOnce(h.turn) {
		defer s.endAtOnce(h.turn)
		s.tryReads(h.requests, h.takeResponse)
		now := s.now()
		took := now.Sub(h.began)
		h.counts.flush(took)
		if took > turnTime {
			h.slowUntil = now.Add(slowFactor * took)
		}
	}
	h.others = append(h.others, h.reads[h.taken:]...)
}

// mostPassBytes is how much of answers a pass makes at once. Any further reads take their turns as tasks.
const mostPassBytes = 512 << 10

// takeResponse deals with that of the next read, and reports whether to go on.
func (h *httpPasses) takeResponse(response *pb.Response) bool {
	c, size := h.reads[h.taken], response.SizeVT()
	h.taken++
	h.madeBytes += size
	switch {
	case response == nil || response == reads.AwaitsDisk:
		c.tried = response == nil
		h.others = append(h.others, c)
	case size >= bulkyAnswer || h.server.keyring.Recheck(h.caller) != nil:
		h.decline(c)
	default:
		h.server.meter.polled.Add(1)
		h.countRead(c, response)
		h.respond(c, response)
	}
	return h.madeBytes < mostPassBytes
}

func (h *httpPasses) countRead(c *httpCall, response *pb.Response) {
	s := h.server
	p := pass{tally: s.meter.tallyOf(c.request), hasToken: hasToken(c.request)}
	p.trace = requestTrace{id: c.id, tenant: c.request.Tenant()}
	by, code := journeyOf(&p, response, s.config.Region), response.GetError().GetCode()
	if !h.counts.add(p.tally, code, by) {
		p.tally.observe(code, by, s.now().Sub(h.began))
	}
	s.conclude(h.caller, &p, response, h.turn.Waited())
}

// submit admits the others, and starts them as one batch.
func (h *httpPasses) submit() {
	if len(h.others) == 0 {
		return
	}
	s := h.server
	passes, calls := make([]pass, 0, len(h.others)), make([]*httpCall, 0, len(h.others))
	for _, c := range h.others {
		p, refusal := s.admit(h.caller, c.request, c.Bytes())
		if refusal != nil {
			h.decline(c)
			continue
		}
		p.id, p.tried, p.gone = uint64(len(calls)), c.tried, c.Gone()
		passes, calls = append(passes, p), append(calls, c)
		c.request = nil // Whatever waits is charged for, and this is not.
	}
	h.others = h.others[:0]
	if len(passes) == 0 {
		return
	}
	s.meter.polled.Add(uint64(len(passes)))
	b := s.newBatch(s.stopped.Done(), h.caller, passes, loneCopies, func(a answer) { h.deliver(calls[a.Id], a) })
	b.connection, b.queued, b.recheck = h.number, h.turn.Waited(), true
	if b.hasWrites() {
		b.unfrozenPeriod = h.unfrozenPeriod
	}
	b.submit(nil)
}

// deliver is safe from any goroutine.
func (h *httpPasses) deliver(c *httpCall, a answer) {
	if h.server.config.Upstream == nil {
		a.Response = a.CloneVT()
	}
	h.mu.Lock()
	stopped, first := h.stopped, len(h.answered) == 0
	if !stopped {
		h.answered = append(h.answered, answeredCall{c, a})
	}
	h.mu.Unlock()
	if stopped {
		a.release()
	} else if first {
		h.wake()
	}
}

// takeAnswers sends those that the backend has given.
func (h *httpPasses) takeAnswers() {
	h.mu.Lock()
	h.answering, h.answered = h.answered, h.answering[:0]
	h.mu.Unlock()
	for _, a := range h.answering {
		switch {
		case a.lacked > 0 && !a.toWrite: // A lone read waits for room, and asks again.
			h.decline(a.call)
			a.release()
		case a.size >= bulkyAnswer:
			a.call.AnswerApart(h.render(a.call, a.Response), a.release)
			h.recycle(a.call)
		default:
			h.respond(a.call, a.Response)
			a.release()
		}
	}
	clear(h.answering)
}

func (h *httpPasses) respond(c *httpCall, response *pb.Response) {
	c.Call.Answer(h.render(c, response))
	h.recycle(c)
}

// render returns an answer that lasts until the next is made.
func (h *httpPasses) render(c *httpCall, response *pb.Response) *plain.Answer {
	w := &h.out
	w.Reset()
	w.Head = append(w.Head, conn.NoStoreLine+rest.RequestIDHeader+": "...)
	w.Head = append(c.id.Append(w.Head), "\r\n"...)
	c.Brief.Answer(w, response, h.server.config.Region)
	return w
}

func (h *httpPasses) decline(c *httpCall) {
	c.Decline()
	h.recycle(c)
}

func (h *httpPasses) newCall(call *lean.Call) (c *httpCall) {
	if last := len(h.spare) - 1; last >= 0 {
		c, h.spare = h.spare[last], h.spare[:last]
	} else {
		c = &httpCall{}
	}
	c.Call = call
	return c
}

func (h *httpPasses) recycle(c *httpCall) {
	const mostSpare = 128
	*c = httpCall{}
	if len(h.spare) < mostSpare {
		h.spare = append(h.spare, c)
	}
}
