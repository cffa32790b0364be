// Package gate decides when work for a node's callers may run.
//
// There are a few slots, one fewer than the node has processors, and all work for callers is done in a [Turn] that
// holds one. However many callers come, Go's scheduler then has only a few goroutines to run besides the core's. A turn
// is timed and charged to its quota account, and a free slot goes to the account that has lately used least. Nobody
// waits while there is a slot for them, and nothing has a price: whatever runs in a turn is paid for.
//
// CockroachDB's admission control is the model, both for the slots and for adding to them while processors are idle.
package gate

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// Kind is a kind of work. Each may hold only so many of the slots.
type Kind int

const (
	// Serving is receiving, decoding and answering for a caller that has shown a valid token.
	Serving Kind = iota
	// Reading is a look at the store. It may wait for the disk, so it cannot have the last slot.
	Reading
	// Stranger is all work on a connection that has shown no valid token.
	Stranger
	kinds
)

const (
	// The gate looks at the processors every watchPeriod, for as long as somebody waits.
	watchPeriod = time.Millisecond
	// manyGoroutines is more than wait for a thread on a node that keeps up.
	manyGoroutines = 16
	// Up to mostGoroutines may wait for one, if their turns are so short that they would all be over within briefWait.
	mostGoroutines = 128
	briefWait      = time.Millisecond
	lookPeriod     = 5 * time.Millisecond
	// A turn may be inside gRPC or net/http, waiting for something that its caller controls. So unless it is Reading,
	// it loses its slot after stuckTurn if threads are idle, and after longestTurn in any case. Its quota account is
	// charged for all of the time.
	stuckTurn   = 20 * time.Millisecond
	longestTurn = 500 * time.Millisecond
	// A read keeps its slot, which bounds its memory. But after stuckRead it is taken to be waiting for the disk, and
	// to need no processor.
	stuckRead = 100 * time.Millisecond
)

// Gate is safe from any goroutine.
type Gate struct {
	usage *quota.Usage
	// strangers orders the turns of that kind by address, and then by account. In usage they all have one credential.
	strangers  quota.Usage
	processors atomic.Int64
	// wide is set while a turn that finds a slot free does not yield. It changes under mu.
	wide       atomic.Bool
	started    time.Time
	lookDue    atomic.Int64
	wasCrowded atomic.Bool
	// usualTurn is a moving average of how long turns take, in nanoseconds.
	usualTurn atomic.Int64

	mu sync.Mutex
	// slots follows the processors: see watch.
	slots, usual, most int
	holders            []*Turn
	queues             [kinds]queue
	backlog            quota.Backlog // of reads
	watching           bool
	// narrowUntil is when a gate that was narrowed becomes wide again, and otherwise zero.
	narrowUntil machine.Instant
	// seated is the turns that have been given a slot since the lock was taken.
	seated []*Turn
}

type queue struct {
	quota.Queue[*Turn]
	waiting, holding, most int
}

// New returns the gate of a node that has so many processors, and memory for so many reads at once.
func New(usage *quota.Usage, processors, reads int) *Gate {
	g := &Gate{usage: usage, started: time.Now()}
	for kind := range g.queues {
		g.queues[kind].Usage = usage
	}
	g.queues[Stranger].Usage = &g.strangers
	g.Resize(processors, reads)
	return g
}

// Resize suits the gate to another number of processors. Turns that hold a slot keep it.
func (g *Gate) Resize(processors, reads int) {
	g.mu.Lock()
	defer g.unlockAndWake()
	g.processors.Store(int64(processors))
	if g.wide.Load() || g.narrowUntil != 0 {
		g.sizeWide(processors)
	} else {
		g.size(max(2, processors-1, reads+1), reads, max(1, processors/4))
	}
	if g.wide.Load() {
		g.beWide()
	} else {
		g.beNarrow()
	}
	g.dispatch()
}

func (g *Gate) size(slots, reads, strangers int) {
	g.most = slots
	g.queues[Serving].most, g.queues[Reading].most, g.queues[Stranger].most = slots, reads, strangers
}

func (g *Gate) beNarrow() {
	g.usual = max(2, int(g.processors.Load())-1)
	g.slots = g.usual
	g.wide.Store(false)
}

func (g *Gate) now() machine.Instant { return machine.Instant(time.Since(g.started)) }

// Waiting returns how many turns of a kind wait for a slot.
func (g *Gate) Waiting(kind Kind) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queues[kind].waiting
}

// Holding returns how many turns of a kind have a slot.
func (g *Gate) Holding(kind Kind) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queues[kind].holding
}

// Overloaded reports whether reads have been arriving faster than they are served, for longer than a burst lasts, and
// further ones of a quota account are waiting. One whose read was only delayed by the flood of others is not
// overloaded.
func (g *Gate) Overloaded(account quota.Account) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.backlog.Observe(g.queues[Reading].waiting, g.now())
	return g.backlog.Overloaded() && g.queues[Reading].Has(account)
}

// ReadsQueue reports whether reads have been waiting for a slot without a break, as they do before any is refused.
func (g *Gate) ReadsQueue() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.backlog.Stands(g.now())
}

// Turn is one line of work, which holds a slot between each Begin and End. It is safe from any goroutine.
type Turn struct {
	address   quota.Account // of its caller, if that may be a stranger
	gate      *Gate
	gone      <-chan struct{}
	beginning sync.Mutex
	granted   chan struct{}

	// Most calls of Begin and End have nothing to do, and see that without a lock.
	running   atomic.Bool
	paidUntil atomic.Int64 // a machine.Instant
	waited    atomic.Int64 // for its slot, when it last began

	// mu is taken before the gate's lock, and both are held to change these.
	// So a turn can be paid for outside the gate's.
	mu      sync.Mutex
	kind    Kind
	account quota.Account

	// These are guarded by the gate's lock.
	hasSlot bool
	// abandoned is set once its caller has gone. It may still be in a queue, and is dropped when it comes up.
	abandoned bool
}

// NewTurn returns a turn that has not begun, for a caller who is there until gone is closed.
func (g *Gate) NewTurn(gone <-chan struct{}) *Turn { return &Turn{gate: g, gone: gone} }

// NewTurnFrom is NewTurn for a caller who may be a stranger.
func (g *Gate) NewTurnFrom(address string, gone <-chan struct{}) *Turn {
	return &Turn{gate: g, gone: gone, address: quota.AccountOf(address, "")}
}

// line is where the turn waits. Each handshake has an account that has used next to nothing, so one address could
// otherwise put a thousand dear turns in front of another's.
func (t *Turn) line() quota.Account {
	if t.kind == Stranger {
		return t.account.Under(t.address)
	}
	return t.account
}

// head returns the account by which the next turn of a kind is compared with those of other kinds.
func (g *Gate) head(q *queue) quota.Account {
	if q == &g.queues[Stranger] {
		return q.Peek().Under(quota.AccountOf("", ""))
	}
	return q.Peek()
}

// Begin waits for a slot, unless the turn has begun already. It reports false as soon as the caller has gone, and the
// work must then be dropped. Nobody is charged for the memory of a closed connection, so none of its work may go on
// waiting: a flood's is served last, and would pile up without limit.
//
// If others with much to do wait, in the gate or in Go's scheduler, it then goes to the back of Go's queue with its slot. Without that,
// callers who pass a slot from one to the next would keep a processor to themselves, since Go runs a goroutine that was
// just woken before all others. And on one thread no slot would ever be found taken, so that 300 callers would each run
// for their 10 ms in front of the core's loop. As it is they find the slots taken, and leave Go's queue for the gate's.
func (t *Turn) Begin(kind Kind, account quota.Account) bool {
	t.beginning.Lock()
	defer t.beginning.Unlock()
	select {
	case <-t.gone:
		t.abandon()
		return false
	default:
	}
	if t.running.Load() {
		return true
	}
	if t.tryBegin(kind, account) {
		t.waited.Store(0)
		if t.gate.crowded() && !t.gate.wide.Load() {
			runtime.Gosched()
		}
		return true
	}
	queuedAt := t.gate.now()
	select {
	case <-t.granted:
		t.waited.Store(max(0, t.paidUntil.Load()-int64(queuedAt)))
		if t.gate.crowded() || t.gate.turnsAreLong() {
			runtime.Gosched()
		}
		return true
	case <-t.gone:
		t.abandon()
		return false
	}
}

// Waited returns how long the turn queued for a slot, when it last began.
func (t *Turn) Waited() time.Duration { return time.Duration(t.waited.Load()) }

func (t *Turn) abandon() {
	t.gate.mu.Lock()
	t.abandoned = true
	t.gate.mu.Unlock()
	t.End() // It may have been given a slot meanwhile.
}

// crowded reports whether many goroutines wait for a thread or a slot, with much to do. To queue at the gate costs a short turn
// more than its own work does. It looks once in a lookPeriod at most, and narrows a wide gate if it finds a flood.
func (g *Gate) crowded() bool {
	if now, due := int64(g.now()), g.lookDue.Load(); now >= due && g.lookDue.CompareAndSwap(due, now+int64(lookPeriod)) {
		waiting := busyGoroutines() - int(g.processors.Load()) + g.Waiting(Serving) + g.Waiting(Reading) + g.Waiting(Stranger)
		wait := time.Duration(int64(waiting) * g.usualTurn.Load() / int64(runtime.GOMAXPROCS(0)))
		g.wasCrowded.Store(waiting > mostGoroutines || waiting > manyGoroutines && wait > briefWait)
		if waiting > floodGoroutines && g.wide.Load() {
			g.Narrow()
		}
	}
	return g.wasCrowded.Load()
}

// BeginAtOnce is Begin without the wait: the gate has a holder too many until the turn ends. It is for brief work of
// which there is only so much, such as the answer to a request that has had its turn.
func (t *Turn) BeginAtOnce(kind Kind, account quota.Account) {
	t.beginning.Lock()
	defer t.beginning.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if !t.running.Load() && !t.abandoned {
		t.kind, t.account = kind, account
		g.seat(t)
	}
}

// tryBegin joins the queue if it reports false.
func (t *Turn) tryBegin(kind Kind, account quota.Account) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.widenIfDue()
	t.kind, t.account = kind, account
	if q := &g.queues[kind]; len(g.holders) < g.slots && q.holding < q.most { // Then nobody of this kind waits.
		g.seat(t)
		return true
	}
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	g.queues[kind].Push(t.line(), t)
	g.queues[kind].waiting++
	if !g.watching {
		g.watchSoon()
	}
	return false
}

// ChargeTo has another quota account pay for the rest of the turn.
func (t *Turn) ChargeTo(account quota.Account) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.running.Load() {
		return
	}
	g := t.gate
	g.charge(t)
	g.mu.Lock()
	defer g.mu.Unlock()
	t.account = account
}

// TryReading goes on with a turn as Reading, if it has a slot and that overtakes no other read.
func (t *Turn) TryReading() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.gate
	g.mu.Lock()
	defer g.unlockAndWake()
	switch reads := &g.queues[Reading]; {
	case reads.waiting > 0 || !t.hasSlot || t.kind != Reading && reads.holding >= reads.most:
		return false
	case t.kind != Reading:
		g.change(t, Reading)
	}
	return true
}

// StopReading goes on with a turn as Serving, if it is Reading.
func (t *Turn) StopReading() {
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.gate
	g.mu.Lock()
	defer g.unlockAndWake()
	if t.kind == Reading && t.running.Load() {
		g.change(t, Serving)
	}
}

// change has a turn keep its slot for another kind of work.
func (g *Gate) change(t *Turn, kind Kind) {
	g.queues[t.kind].holding--
	g.queues[kind].holding++
	t.kind = kind
	g.dispatch()
}

// End charges for the turn and frees its slot. It does nothing if the turn has not begun.
func (t *Turn) End() {
	if !t.running.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	wasRunning := t.running.Swap(false)
	if !wasRunning {
		return
	}
	g := t.gate
	g.charge(t)
	g.mu.Lock()
	defer g.unlockAndWake()
	g.unseat(t)
	g.dispatch()
}

func (g *Gate) charge(t *Turn) {
	since, now := t.paidUntil.Load(), int64(g.now())
	ours := t.paidUntil.CompareAndSwap(since, now) // or the watch has just charged for it
	if !ours {
		return
	}
	g.usage.Charge(t.account, time.Duration(now-since))
	g.noteTurn(now - since)
	if t.kind == Stranger {
		g.strangers.Charge(t.line(), time.Duration(now-since))
	}
}

// turnsAreLong reports whether even a few turns in a row would keep a thread for more than briefWait.
func (g *Gate) turnsAreLong() bool {
	return time.Duration(g.usualTurn.Load()*manyGoroutines) > briefWait
}

// noteTurn may lose a turn that ends at the same time as another.
func (g *Gate) noteTurn(nanoseconds int64) {
	const turnsAveraged = 64
	usual := g.usualTurn.Load()
	g.usualTurn.Store(usual + (nanoseconds-usual)/turnsAveraged)
}

func (g *Gate) seat(t *Turn) {
	g.holders = append(g.holders, t)
	g.queues[t.kind].holding++
	t.hasSlot = true
	t.paidUntil.Store(int64(g.now()))
	t.running.Store(true)
}

func (g *Gate) unseat(t *Turn) {
	if t.hasSlot {
		last := len(g.holders) - 1
		g.holders[slices.Index(g.holders, t)] = g.holders[last]
		g.holders = slices.Delete(g.holders, last, last+1)
		g.queues[t.kind].holding--
		t.hasSlot = false
	}
}

// dispatch gives each free slot to whoever has used least, of the kinds that may have another.
func (g *Gate) dispatch() {
	for len(g.holders) < g.slots {
		var next *queue
		for _, kind := range [...]Kind{Reading, Serving, Stranger} { // Of equals, work that is under way goes first.
			if q := &g.queues[kind]; q.waiting > 0 && q.holding < q.most &&
				(next == nil || g.usage.Less(g.head(q), g.head(next))) {
				next = q
			}
		}
		if next == nil {
			return
		}
		t, _ := next.Pop(next.Next())
		next.waiting--
		if !t.abandoned {
			g.seat(t)
			g.seated = append(g.seated, t)
		}
	}
}

// unlockAndWake must follow dispatch. To wake a goroutine may take a system call, which every caller would wait for.
func (g *Gate) unlockAndWake() {
	seated := append(make([]*Turn, 0, 2), g.seated...)
	clear(g.seated)
	g.seated = g.seated[:0]
	g.mu.Unlock()
	for _, t := range seated {
		t.granted <- struct{}{}
	}
}

func (g *Gate) watchSoon() {
	g.watching = true
	time.AfterFunc(watchPeriod, g.watch)
}

// watch aims at as many busy goroutines as there are usually slots. It adds a slot while there are fewer, as when turns
// wait for the disk, and takes slots away while there are more.
// Reads that are stuck always leave one, or a disk that hangs would keep the operator out of a busy node.
func (g *Gate) watch() {
	busy, longest := busyGoroutines(), longestTurn
	if busy < max(1, runtime.GOMAXPROCS(0)-1) {
		longest = stuckTurn
	}
	g.mu.Lock()
	defer g.unlockAndWake()
	now, stuck := g.now(), 0
	for _, t := range slices.Clone(g.holders) {
		switch took := now.Sub(machine.Instant(t.paidUntil.Load())); {
		case t.kind != Reading && took > longest:
			g.charge(t)
			g.unseat(t)
		case t.kind == Reading && took > stuckRead:
			stuck++
		}
	}
	switch {
	case busy > g.usual && g.slots > g.usual:
		g.slots--
	case busy < g.usual && len(g.holders) >= g.slots:
		g.slots = min(g.most, g.slots+1)
	}
	g.slots = max(g.slots, stuck+1)
	g.dispatch()
	g.backlog.Observe(g.queues[Reading].waiting, now)
	g.watching = g.queues[Serving].waiting+g.queues[Reading].waiting+g.queues[Stranger].waiting > 0
	if g.watching {
		g.watchSoon()
	}
}

// busyGoroutines counts those that are running or ready to, besides the caller.
func busyGoroutines() int {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - 1
}
