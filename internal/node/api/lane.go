package api

import (
	"runtime"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// turnTime is how long a worker serves one payer while others wait. A read is never cut short.
	turnTime = time.Millisecond
	// In an overload a read waits for shortPatience, so that those which are served have not waited long.
	shortPatience = 100 * time.Millisecond
)

// lane is reads that wait for a worker. A server has two.
//
// In the ordinary lane credentials take turns, and a batch stays whole: one packet in, one packet out. But one
// batch can have a thousand tenants' gets behind one tenant's pages of 4 MiB. So each read is timed, and those of
// a tenant that is overdrawn are moved to the heavy lane, which has fewer workers than the node has processors.
//
// A list that asks for a long page goes there at once, since even the first would hold up its batch for milliseconds.
// Its tenant is not charged for it, or one report would send that tenant's gets to wait behind everybody's pages.
type lane struct {
	server *Server
	// heavier is where an overdrawn tenant's reads go. It is nil for the heavy lane.
	heavier *lane

	mu      sync.Mutex
	ready   sync.Cond
	queue   quota.Queue[task]
	flows   map[quota.Payer]*flow // of those who have something in the queue, or were last seen overloaded
	waiting int                   // reads in the queue
	idle    int                   // how many more may be at work
	stopped bool
}

// flow is one payer's part of a lane. It is shed by itself, so nobody is refused for another's flood.
type flow struct {
	waiting int
	backlog quota.Backlog
}

// task is some reads of one batch, or none.
type task struct {
	*batch
	passes []pass
	// then, if set, is called at the end of the task's first turn.
	then func()
}

// newLane starts so many workers.
func (s *Server) newLane(workers int, heavier *lane) *lane {
	l := &lane{server: s, heavier: heavier, flows: map[quota.Payer]*flow{}, idle: workers}
	l.ready.L = &l.mu
	for range workers {
		s.workers.Go(l.work)
	}
	return l
}

// stop has the workers return once the queue is empty.
func (l *lane) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopped = true
	l.ready.Broadcast()
}

// add queues a task. If canSpare is set and there is no queue, the caller takes a worker's place instead.
func (l *lane) add(payer quota.Payer, t task, canSpare bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	canSpare = canSpare && l.idle > 0 && l.queue.Empty()
	l.queue.Push(payer, t)
	l.count(payer, len(t.passes))
	if canSpare {
		l.takeTurn()
	}
	if !l.queue.Empty() {
		l.ready.Signal()
	}
}

func (l *lane) count(payer quota.Payer, reads int) {
	f := l.flows[payer]
	if f == nil {
		f = &flow{}
		l.flows[payer] = f
	}
	f.waiting, l.waiting = f.waiting+reads, l.waiting+reads
	if f.waiting == 0 && !f.backlog.Overloaded() {
		delete(l.flows, payer)
	}
}

func (l *lane) work() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		switch {
		case l.idle > 0 && !l.queue.Empty():
			l.takeTurn()
			l.yield()
		case l.stopped:
			return
		default:
			l.ready.Wait()
		}
	}
}

// yield lets the goroutines that receive requests run between a busy worker's turns. Go would give each worker as
// much time as them, and then an overload would wait in the sockets, where it can be neither seen nor shed.
func (l *lane) yield() {
	if !l.queue.Empty() {
		l.mu.Unlock()
		runtime.Gosched()
		l.mu.Lock()
	}
}

// takeTurn serves the next payer. It is called with the lock held, and lets go of it meanwhile.
func (l *lane) takeTurn() {
	l.idle--
	payer, now := l.queue.Next(), l.server.now()
	for until := now.Add(turnTime); now < until; {
		t, found := l.queue.Pop(payer)
		if !found {
			break
		}
		shed := len(t.passes) > 0 && l.tooLate(l.flows[payer], t, now)
		l.count(payer, -len(t.passes))
		l.mu.Unlock()
		t.passes, now = l.serve(t, shed, now, until)
		if t.then != nil {
			t.then()
		}
		l.mu.Lock()
		if len(t.passes) > 0 {
			l.queue.PushFront(payer, task{batch: t.batch, passes: t.passes})
			l.count(payer, len(t.passes))
		}
	}
	l.idle++
}

// tooLate reports whether a task has waited for so long that it should be shed.
func (l *lane) tooLate(f *flow, t task, now machine.Instant) bool {
	waited, standing := now.Sub(t.arrived), f.waiting
	if waited < shortPatience/2 {
		standing = 0 // a busy lane may never be empty, and yet keep up
	}
	f.backlog.Observe(standing, now)
	return waited > quota.BurstPatience || f.backlog.Overloaded() && waited > shortPatience
}

// serve does a task's reads until the turn is over, and returns those that are left.
func (l *lane) serve(t task, shed bool, now, until machine.Instant) ([]pass, machine.Instant) {
	switch {
	case len(t.passes) == 0:
	case t.abandoned():
		t.refuse(t.passes, errGone)
	case t.frozen():
		t.refuse(t.passes, errFrozen)
	case shed:
		t.refuse(t.passes, errNoTime)
	default:
		l.server.config.Backend.Read(t.caller.Name, func(read func(*pb.Request) bool) {
			for more := true; more && len(t.passes) > 0 && now < until; t.passes = t.passes[1:] {
				p, began := &t.passes[0], now
				if request := p.request; l.divert(t.batch, t.passes[:1], began) {
					now = l.server.now()
				} else {
					p.request = nil
					more, now = read(request), l.server.now()
					l.server.time.chargeRead(p, now.Sub(began), now)
				}
			}
		}, t.reply)
		return t.passes, now
	}
	return nil, l.server.now()
}

// divert refuses one read or moves it to the heavy lane, and reports whether it did either.
func (l *lane) divert(b *batch, one []pass, now machine.Instant) bool {
	s, request, payer := l.server, one[0].request, one[0].held.Payer
	switch {
	case request.Expired(now.Sub(b.arrived)):
		b.refuse(one, errGone)
	case l.heavier != nil && (one[0].long || s.time.reading.Overdraft(payer, now) > 0):
		l.heavier.add(payer, task{batch: b, passes: one}, false)
	case l.heavier == nil && s.time.bulky.Overdraft(payer, now) > 0 && !s.memory.Fits(quota.Holding{Payer: payer, Bytes: b.copies * largestAnswer(request)}):
		b.refuse(one, errNoMemory) // rather than make an answer that there may be no room for
	default:
		return false
	}
	return true
}

func largestAnswer(read *pb.Request) int {
	if read.GetList() != nil {
		return limits.PageBytes
	}
	return limits.RecordBytes
}

func (l *lane) length() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting
}
