package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node's silence is counted in ticks and not read from a clock, so that a pause of this process
// does not make every node look dead. A node answers a ping at once, however long its calls take.
const (
	tick         = 25 * time.Millisecond
	ticksToPing  = 3
	ticksToAvoid = 12
	// ticksToRetry doubles every few attempts, or a large write over a slow link would never arrive.
	ticksToRetry  = 20
	ticksToRedial = 400
)

// What may be under way to one node. More is refused as overloaded.
const (
	mostCalls = 1 << 16
	mostBytes = 256 << 20
)

type health int32

const (
	answering health = iota // or not yet tried
	silent
	broken
)

// node is the calls under way to one node. Its connection is made when first needed.
type node struct {
	region  *region
	address string
	wake    chan struct{} // there is something to send

	// For choosing a node without a lock.
	owed     atomic.Int32
	speed    speed
	boarding atomic.Bool              // a batch is waiting to leave
	reads    timetable                // shared with the other copies of its shards, if its address is their first
	quiet    atomic.Int32             // ticks since it was heard, while it owed something
	broke    atomic.Pointer[pb.Error] // why there is no connection, until there is one again

	mu      sync.Mutex
	queue   []*call
	due     time.Duration // when the queue leaves
	writing bool          // it has a write in it
	writes  timetable
	sent    map[uint64]*call
	bytes   int
	lastID  uint64
	ping    bool
	hangUp  context.CancelFunc // ends the current connection
	stop    func()             // ends all connecting and waits for that; nil until it starts
	retired bool
}

func newNode(r *region, address string) *node {
	return &node{region: r, address: address, wake: make(chan struct{}, 1), sent: map[uint64]*call{}}
}

func (n *node) health() health {
	switch {
	case n.broke.Load() != nil:
		return broken
	case n.quiet.Load() >= ticksToAvoid:
		return silent
	}
	return answering
}

func (n *node) enqueue(k *call) {
	n.mu.Lock()
	refusal := n.broke.Load()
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
func (n *node) heard(responses []*pb.Response) {
	n.quiet.Store(0)
	calls := make([]*call, len(responses))
	n.mu.Lock()
	for i, response := range responses {
		if k := n.sent[response.Id]; k != nil {
			delete(n.sent, response.Id)
			n.release(k)
			calls[i] = k
		}
	}
	n.mu.Unlock()
	if i := slices.IndexFunc(calls, func(k *call) bool { return k != nil && k.traits.prompt }); i >= 0 {
		n.speed.observe(clock() - calls[i].left)
	}
	for i, k := range calls {
		if k != nil {
			k.answered(responses[i])
		}
	}
}

// sweep runs once a tick: it probes a quiet node, and takes back the calls that should wait no longer.
func (n *node) sweep(now time.Time) {
	n.speed.fade()
	if n.owed.Load() == 0 && n.quiet.Load() == 0 {
		return
	}
	quiet := int(n.quiet.Add(1))
	n.mu.Lock()
	switch {
	case quiet == ticksToPing:
		n.ping = true
		n.signal()
	case quiet%ticksToRedial == 0 && n.hangUp != nil:
		n.hangUp()
	}
	n.mu.Unlock()
	if quiet == ticksToAvoid {
		// It may be the whole region. Better to find out now than by one lost call a node.
		for _, other := range n.region.routes.Load().nodes {
			other.probe()
		}
	}
	n.takeBack(func(k *call, sent bool) bool {
		if now.After(k.deadline) || k.abandoned.Load() {
			return true
		}
		if !sent {
			return quiet >= k.patience() && k.betterOffElsewhere(n)
		}
		return !k.once && k.traits.repeatable && quiet >= k.patience()<<min((k.attempts-1)/attemptsPerRegion, 4)
	}, func() *pb.Error {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s did not answer in time", n.address)
	})
}

// patience is the ticks of silence that a call sits through. Any copy serves a tenant's read, whereas
// a write gains little by leaving before there is a new leader.
func (k *call) patience() int {
	if k.tenant != "" && !k.traits.writes {
		return ticksToAvoid
	}
	return ticksToRetry
}

// probe starts to count the silence of a node that is connected, even if it owes nothing.
func (n *node) probe() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stop != nil {
		n.quiet.CompareAndSwap(0, 1)
	}
}

// betterOffElsewhere reports whether a node other than n is answering.
func (k *call) betterOffElsewhere(n *node) bool {
	other := k.elsewhere()
	return lessBusy(k.region.routes.Load().nodes, n, answering) != nil || other != nil && other.choose(k, answering) != nil
}

// takeBack fails the present attempt of the chosen calls. Those that were sent may have been applied.
func (n *node) takeBack(chosen func(k *call, sent bool) bool, why func() *pb.Error) {
	var unsent, sent []*call
	n.mu.Lock()
	n.queue = slices.DeleteFunc(n.queue, func(k *call) bool {
		if !chosen(k, false) {
			return false
		}
		n.release(k)
		unsent = append(unsent, k)
		return true
	})
	n.boarding.Store(len(n.queue) > 0)
	for id, k := range n.sent {
		if chosen(k, true) {
			delete(n.sent, id)
			n.release(k)
			sent = append(sent, k)
		}
	}
	n.mu.Unlock()
	if len(unsent)+len(sent) == 0 {
		return
	}
	refusal := why()
	for _, k := range unsent {
		k.unsent(refusal)
	}
	for _, k := range sent {
		k.unknown = k.traits.writes
		k.refused(refusal)
	}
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
