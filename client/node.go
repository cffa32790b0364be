package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"tidewell.dev/homeport/internal/system/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What may be under way to one node. More is refused as overloaded.
const (
	mostCalls = 1 << 16
	mostBytes = 256 << 20
)

// node is the calls under way to one node. Its connection is made when first needed.
type node struct {
	region  *region
	address string
	wake    chan struct{} // there is something to send
	alarm   *time.Timer   // the queue may be due

	// For choosing a node without a lock.
	speed                  speed
	copesUntil, shedsUntil atomic.Int64 // by clock; shortly after it last served a read, and last refused one as overloaded
	parked                 atomic.Int32 // of what it owes, the reads that have long waited for their tokens
	askedGaps              struct{ reads, writes atomic.Int64 }
	behind                 atomic.Pointer[[]uint32] // the shards that it last said it is behind in, or nil
	busyUntil              atomic.Int64             // by clock; shortly after it last said that writes keep it busy
	boarding               atomic.Bool              // a batch is waiting to leave
	hasReads               atomic.Bool              // one of its calls could have gone to any replica
	reads                  timetable                // also for the other replicas of its shards, if it has the lowest address of them
	quiet                  atomic.Int32             // ticks since it was heard, while it owed something
	broke                  atomic.Pointer[pb.Error] // why there is no connection, until there is one again
	noNodes                atomic.Bool              // it last said that it is cut off
	greeted                atomic.Bool              // there has been a connection

	hello atomic.Pointer[pb.ResponseBatch] // what it last said of itself, or nil

	unsweptTicks int // since its calls were last looked at; only sweep uses it

	// All that follows changes with every call, and so shares no line of the processor's cache with the above.
	_          [cpucache.LineBytes]byte
	mu         sync.Mutex
	owed       atomic.Int32 // calls that are queued or sent; it is also read without the lock
	queue      []*call
	due        time.Duration // when the queue leaves
	table      *timetable    // in which it has its place, if any
	gap        time.Duration // of that
	unanswered bool          // nothing has come since the last batch left
	releases   uint32        // the crowd's, when the queue began
	writes     timetable
	sent       sentCalls
	answered   []*call // by the last batch; only the goroutine that receives uses it
	bytes      int
	idleTicks  int // for which it has owed answers, since it last judged a write
	ping       bool
	clock      nodeClock
	heralded   bool               // the last frame was the herald of the next
	hangUp     context.CancelFunc // ends the current connection
	stop       func()             // ends all connecting and waits for that; nil until it starts
	retired    bool
}

func newNode(r *region, address string) *node {
	return &node{
		region: r, address: address, wake: make(chan struct{}, 1), alarm: time.NewTimer(never),
	}
}

func (n *node) enqueue(k *call) {
	n.mu.Lock()
	refusal := cmp.Or(n.broke.Load(), n.objection(k))
	switch {
	case refusal != nil:
	case n.retired:
		refusal = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s has left the region", n.address)
	case n.owed.Load() >= mostCalls || n.bytes >= mostBytes:
		refusal = pb.Errorf(pb.Code_CODE_OVERLOADED, "too many calls are waiting for %s; slow down", n.address)
	default:
		n.queue = append(n.queue, k)
		n.bytes += len(k.encoded)
		n.owed.Add(1)
		if n.stop == nil {
			n.stop = n.start()
		}
		n.schedule(k)
	}
	n.mu.Unlock()
	if refusal != nil {
		k.unsent(refusal)
	}
}

func (n *node) signal() {
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

// release stops counting a call that has left the queue or the sent. The lock is held.
func (n *node) release(k *call) {
	n.bytes -= len(k.encoded)
	n.owed.Add(-1)
}

// heard delivers a batch of responses. Those to calls that were taken back are dropped.
func (n *node) heard(batch *pb.ResponseBatch, responses ...[]byte) {
	n.quiet.Store(0)
	n.askedGaps.reads.Store(int64(time.Duration(batch.ReadGapUs) * time.Microsecond))
	n.askedGaps.writes.Store(int64(time.Duration(batch.WriteGapUs) * time.Microsecond))
	n.noteBehind(batch.Behind)
	n.noNodes.Store(batch.NoNodes)
	if batch.BusyWriting {
		n.busyUntil.Store(int64(clock() + busyMemory))
	}
	calls := n.takeAnswered(batch.Clock, responses)
	now, earliest := clock(), never
	for _, k := range calls {
		if k != nil && k.traits.prompt {
			earliest = min(earliest, k.left)
		}
	}
	if earliest != never {
		n.speed.observe(now - earliest)
	}
	n.region.crowd.leave(calls...)
	n.deliver(calls, responses, now)
	clear(calls)
}

// takeAnswered returns the call of each response, or nil, in memory that the next batch overwrites.
func (n *node) takeAnswered(nodeClock int64, responses [][]byte) []*call {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.clock.asked {
		n.signal()
	}
	n.clock.observe(nodeClock)
	n.noteAnswer(n.clock.readAt)
	calls, taken := n.answered[:0], int32(0)
	for _, response := range responses {
		k := n.sent.take(idOf(response))
		calls = append(calls, k)
		if k != nil {
			cpucache.Want(k, int(unsafe.Offsetof(k.small)))
			taken++
		}
	}
	for _, k := range calls {
		if k != nil {
			n.bytes -= len(k.encoded)
		}
	}
	n.owed.Add(-taken)
	n.answered = calls
	return calls
}

// deliver gives each response to its call, unless that is nil.
func (n *node) deliver(calls []*call, responses [][]byte, now time.Duration) {
	var lent record
	var judged, served bool
	var spent spentCalls
	defer spent.recycle()
	for i, k := range calls {
		if k == nil {
			continue
		}
		response, err := k.decode(responses[i], &lent)
		if err != nil {
			k.noteStray()
			k.refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the answer of %s cannot be read: %v", n.address, err))
			continue
		}
		switch code := response.GetError().GetCode(); {
		case k.traits.prompt && code == 0:
			served = true
		case k.traits.ofRecords && code == pb.Code_CODE_OVERLOADED:
			n.shedsUntil.Store(int64(now + copingMemory))
		case k.traits.writes && !judged && code != pb.Code_CODE_UNAVAILABLE:
			judged = true
			n.mu.Lock()
			n.idleTicks = 0
			n.mu.Unlock()
		}
		if response.GetCommit() != nil {
			n.region.written.note(k.tenant, now)
		}
		ends := k.endsWith(response)
		k.answered(response)
		if ends {
			spent.add(k)
		}
	}
	if served {
		n.copesUntil.Store(int64(now + copingMemory))
	}
}

// takeBack fails the present attempt of the chosen calls. Those that were sent may have been applied.
func (n *node) takeBack(chosen func(k *call, sent bool) bool, why func(*call) *pb.Error) {
	unsent, sent := n.withdraw(chosen)
	for _, k := range unsent {
		k.unsent(why(k))
	}
	for _, k := range sent {
		k.noteStray()
		k.refused(why(k))
	}
}

// withdraw removes the chosen calls from the node, and returns them.
func (n *node) withdraw(chosen func(k *call, sent bool) bool) (unsent, sent []*call) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.queue = slices.DeleteFunc(n.queue, func(k *call) bool {
		if !chosen(k, false) {
			return false
		}
		n.release(k)
		unsent = append(unsent, k)
		return true
	})
	n.boarding.Store(len(n.queue) > 0)
	n.hasReads.Store(false)
	for id, k := range n.sent.all() {
		if chosen(k, true) {
			n.sent.take(id)
			n.release(k)
			sent = append(sent, k)
		}
	}
	n.region.crowd.depart(unsent...)
	n.region.crowd.leave(unsent...)
	n.region.crowd.leave(sent...)
	return unsent, sent
}

// retire closes the connection for good, and fails the attempts under way.
func (n *node) retire() {
	n.mu.Lock()
	n.retired = true
	stop := n.stop
	n.mu.Unlock()
	if stop != nil {
		stop()
	}
}
