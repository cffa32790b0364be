package api

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// turnTime is how long a task reads before it gives up its slot. A read is never cut short.
	turnTime = time.Millisecond
	// A slowRead holds up those behind it.
	slowRead = turnTime / 2
	// In an overload a read waits for shortTimeout, so that those which are served have not waited long.
	shortTimeout = 100 * time.Millisecond
	// taskBytes is the stack of a goroutine that waits for its turn.
	taskBytes = 8 << 10
)

// task is gets and lists of one batch that are made one after another.
//
// A batch stays whole if it can: one packet in, one packet out. But it can have a thousand tenants' gets behind one
// tenant's pages of 4 MiB. So once a read has turned out slow or bulky, the rest of that tenant's become a task of
// their own, which that tenant pays for. A list that asks for a long page does at once, since even the first
// would hold up its batch for milliseconds.
type task struct {
	*batch
	account quota.Account
	passes  []*pass // of the batch, where each must stay in its place
	apart   bool    // it has one tenant's reads
	// bulky is the size of the last answer, if that was bulky.
	bulky atomic.Int64
	disk  diskWait
}

// startReads makes a batch's first reads in its caller's turn, if there is one and no other reads wait.
// The reads of many tenants are paid for by their connection, in an account apart from that for receiving, so that neither starves the other.
func (b *batch) startReads(turn *gate.Turn, passes []pass) {
	t := &task{batch: b, account: b.held.Part(^b.connection), passes: make([]*pass, 0, len(passes))}
	for i := range passes {
		if p := &passes[i]; p.long {
			(&task{batch: b, account: p.held.Account, passes: []*pass{p}, apart: true}).start(func() {})
		} else {
			t.passes = append(t.passes, p)
		}
	}
	if b.hog.found {
		t.split(b.hog.account, b.hog.bulky)
	}
	if len(t.passes) > 0 && !slices.ContainsFunc(t.passes, func(p *pass) bool { return p.held.Account != t.passes[0].held.Account }) {
		t.account = t.passes[0].held.Account
	}
	served := b.served
	if len(t.passes) == 0 || turn != nil && turn.TryReading() {
		t.read()
		if t.disk.pending == nil {
			served()
			served = func() {}
		}
	}
	t.start(served)
}

// split makes a task of the reads that one quota account has left. Its last answer had so many bytes, if it was bulky.
func (t *task) split(account quota.Account, bulky int64) {
	other := &task{batch: t.batch, account: account, apart: true}
	other.bulky.Store(bulky)
	t.passes = slices.DeleteFunc(t.passes, func(p *pass) bool {
		if p.held.Account == account {
			other.passes = append(other.passes, p)
		}
		return p.held.Account == account
	})
	other.start(func() {})
}

// start makes the task's reads in as many turns as they take, and calls then after the first.
func (t *task) start(then func()) {
	if len(t.passes) == 0 {
		return
	}
	s, held := t.server, quota.Holding{Account: t.account, Bytes: taskBytes}
	s.memory.Charge(held)
	go func() {
		defer s.memory.Release(held)
		for turn := s.gate.NewTurn(t.gone); len(t.passes) > 0; {
			t.awaitDisk()
			// The next answer is likely to be as large as the last, and is not made until there is room for it.
			if next := (quota.Holding{Account: t.account, Bytes: t.copies * int(t.bulky.Load())}); next.Bytes > 0 {
				s.await(t.gone, t.account, t.arrived.Add(quota.BurstTimeout), func() bool { return s.memory.Fits(next) })
			}
			turn.Begin(gate.Reading, t.account) // If the caller has gone, the reads are only refused.
			t.read()
			turn.End()
			if t.disk.pending == nil {
				then()
				then = func() {}
			}
		}
	}()
}

// read is one turn's work.
func (t *task) read() {
	if len(t.passes) == 0 {
		return
	}
	refusal := t.obstacle()
	if refusal == nil && !t.server.store.TryRLock() {
		refusal = errGone
	}
	if refusal != nil {
		for _, p := range t.passes {
			t.refuse(p, refusal)
		}
		t.passes = nil
		return
	}
	defer t.server.store.RUnlock()
	pending := t.prefetch()
	if pending {
		return
	}
	began := t.server.now()
	r := reading{task: t, now: began, until: began.Add(turnTime), more: true}
	for r.more && len(t.passes) > 0 {
		t.server.reader.Read(r.nextRun(), r.take)
	}
	if len(r.waiting) > 0 {
		t.server.reader.Post(t.caller.Name, r.waiting, t.reply)
	}
}

// reading is a task in one of its turns.
type reading struct {
	*task
	now, until machine.Instant
	more       bool
	waiting    []*pb.Request // which the backend could not answer at once
}

// nextRun returns the task's next few requests, once it has refused those of them that have expired.
func (r *reading) nextRun() (run []*pb.Request) {
	next := min(len(r.passes), runLength)
	kept := slices.DeleteFunc(r.passes[:next], func(p *pass) bool {
		expired := p.request.Expired(r.now.Sub(r.arrived))
		if expired {
			r.refuse(p, errGone)
			r.disk.covered--
		}
		return expired
	})
	r.passes = r.passes[next-len(kept):]
	copy(r.passes, kept)
	run = make([]*pb.Request, len(kept))
	for i := range run {
		run[i] = r.passes[i].request
	}
	return run
}

// take deals with the response to the task's first request, and reports whether its run goes on.
func (r *reading) take(response *pb.Response) bool {
	first, began := r.passes[0], r.now
	request, account := first.request, first.held.Account
	r.passes, first.request = r.passes[1:], nil
	r.bulky.Store(0)
	if response == nil {
		r.waiting = append(r.waiting, request)
	} else {
		response.Id = request.Id
		r.reply(response)
	}
	r.now = r.server.now()
	r.disk.covered--
	r.more = r.now < r.until && r.disk.covered != 0 // The rest need another prefetch.
	switch bulky := r.bulky.Load(); {
	case r.apart:
		r.more = r.more && bulky == 0
	case bulky > 0 || r.now.Sub(began) > slowRead:
		r.split(account, r.bulky.Swap(0))
		return false // The run has some of those.
	}
	return r.more
}

func (t *task) reply(response *pb.Response) {
	if size := t.answerSized(response); size >= bulkyAnswer {
		t.bulky.Store(int64(size))
	}
}

// obstacle returns why the rest of the reads will not be made, if they will not.
func (t *task) obstacle() *pb.Error {
	switch waited := t.server.now().Sub(t.arrived); {
	case t.abandoned():
		return errGone
	case t.frozen():
		return errFrozen
	case waited > quota.BurstTimeout || waited > shortTimeout && t.server.gate.Overloaded(t.account):
		return errNoTime
	}
	return nil
}
