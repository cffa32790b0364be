package conn

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/limits"
)

// lobby holds the connections that have been accepted while the strangers' pool is busy, and decides when a stranger must make room for one.
//
// An honest connection is a stranger's until its token has been read, and it may come from the same address as a flood. All that sets
// it apart is that it does not keep the node waiting. So a stranger is judged only by its stalls: the checks at which the kernel
// said that the next move was the caller's. No clock is read. However long the node takes to read what a stranger has sent, because
// it is busy, starved of processors or frozen, none of that time counts against the stranger.
//
// A connection in the lobby has no goroutine and no buffer, so thousands can wait. It enters the pool only once it has sent
// something, and addresses take turns.
type lobby struct {
	table *Table
	most  int // Any more wait in the kernel, while that has room.

	mu       sync.Mutex
	waiting  []*newcomer // in the order of their arrival
	checking bool        // a goroutine checks every checkPeriod, until nobody waits
	checks   int
}

type newcomer struct {
	net.Conn
	address  string
	listener *listener
	spoke    bool // or hung up
	stalls   int
}

// These are counted in checks.
const (
	checkPeriod = 20 * time.Millisecond
	// A stranger that has stalled for longStall makes room for any newcomer. Others are closed only as fast as empties
	// the lobby within longStall, and none before shortStall.
	longStall  = int(2 * time.Second / checkPeriod)
	shortStall = longStall / 8
	// A newcomer may be silent for as long as a server would wait for its headers.
	longestSilence = int(limits.HeaderTime / checkPeriod)
	// What the kernel holds for newcomers is added up once in weighEvery.
	weighEvery = 8
)

// usualKernelQueue is how many connections Linux holds for a listener.
const usualKernelQueue = 4096

// smallRequestBytes is more than the start of a handshake, or a usual request.
const smallRequestBytes = 8 << 10

type listener struct {
	net.Listener
	admitted chan net.Conn
	failed   chan error
	closed   chan struct{}
	close    func()
}

// Listen puts a listener's connections behind the gate.
func (t *Table) Listen(inner net.Listener) net.Listener {
	l := &listener{Listener: inner, admitted: make(chan net.Conn), failed: make(chan error), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	growFileTable(socketOf(inner))
	go func() {
		for !isClosed(l.closed) {
			if accepted, err := inner.Accept(); err == nil {
				t.lobby.arrive(&newcomer{Conn: accepted, address: addressOf(accepted), listener: l})
			} else if l.fail(err); errors.Is(err, net.ErrClosed) {
				l.close()
			}
		}
	}()
	return l
}

func (l *listener) fail(err error) {
	select {
	case l.failed <- err:
	case <-l.closed:
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.admitted:
		return c, nil
	case err := <-l.failed:
		return nil, err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return l.Listener.Close()
}

// arrive lets a newcomer straight into a pool that is nearly empty. Otherwise it waits for as long as the lobby is full.
func (l *lobby) arrive(n *newcomer) {
	if pool := &l.table.Strangers; pool.used() < pool.Limit/4 {
		l.admit(n)
		return
	}
	for !l.join(n) {
		if overflowing(socketOf(n.listener.Listener)) {
			l.shed()
		} else {
			time.Sleep(checkPeriod)
		}
	}
}

// shed closes an eighth of the newcomers: the latest of the addresses that have most. The kernel's queue knows nothing of addresses, so if
// that were left to overflow, a flood from one would keep out an operator or a peer at any other.
func (l *lobby) shed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := inTurns(l.waiting)
	l.close(line[len(line)-(len(line)+7)/8:])
}

// weigh closes newcomers that have sent much, if the kernel holds more for them all than the strangers' pool may. Nobody reads from
// the lobby, so each could otherwise leave a whole receive buffer there: gigabytes in all, without a token.
func (l *lobby) weigh() {
	var large []*newcomer
	sent, excess := map[*newcomer]int{}, -int(l.table.Strangers.Limit)
	for _, n := range l.waiting {
		if !n.spoke {
			continue
		}
		if bytes := unread(socketOf(n.Conn)); bytes > smallRequestBytes {
			large, sent[n], excess = append(large, n), bytes, excess+bytes
		}
	}
	// Those of the address that has most go first, so a flood does not close the large request of a caller elsewhere.
	large = inTurns(large)
	kept := len(large)
	for ; excess > 0; excess -= sent[large[kept]] {
		kept--
	}
	l.close(large[kept:])
}

func (l *lobby) close(doomed []*newcomer) {
	closed := map[*newcomer]bool{}
	for _, n := range doomed {
		_ = n.Close()
		closed[n] = true
	}
	l.table.evicted.Add(uint64(len(doomed)))
	l.waiting = slices.DeleteFunc(l.waiting, func(n *newcomer) bool { return closed[n] })
}

// inTurns returns newcomers in the order in which their addresses take turns.
func inTurns(arrivals []*newcomer) []*newcomer {
	places, ahead := map[*newcomer]int{}, map[string]int{}
	for _, n := range arrivals {
		places[n] = ahead[n.address]
		ahead[n.address]++
	}
	return slices.SortedStableFunc(slices.Values(arrivals), func(a, b *newcomer) int { return cmp.Compare(places[a], places[b]) })
}

func (l *lobby) join(n *newcomer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) >= l.most {
		return false
	}
	if l.waiting = append(l.waiting, n); !l.checking {
		l.checking = true
		go func() {
			for l.check() {
				time.Sleep(checkPeriod)
			}
		}()
	}
	return true
}

func (l *lobby) admit(n *newcomer) {
	c := l.table.Open(n.Conn)
	select {
	case n.listener.admitted <- c:
	case <-n.listener.closed:
		_ = c.Close()
	}
}

// check lets in those for whom there is room or can be, and reports whether anybody still waits.
func (l *lobby) check() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	ready, left := l.listenTo(l.waiting)
	// The last eighth of the pool is for the headers of those who are let in.
	room := func() int {
		pool := &l.table.Strangers
		return max(0, int((pool.Limit*7/8-pool.used())/pool.slotBytes))
	}
	free := room()
	l.table.evictStalled(len(ready)-free, (len(ready)+longStall-1)/longStall-free)
	for _, n := range ready[:min(len(ready), room())] {
		l.admit(n)
		left[n] = true
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(n *newcomer) bool { return left[n] })
	if l.checks++; l.checks%weighEvery == 0 {
		l.weigh()
	}
	l.checking = len(l.waiting) > 0
	return l.checking
}

// listenTo returns the newcomers that have spoken, in the order in which they may enter. It closes those that have been silent for too long.
func (l *lobby) listenTo(waiting []*newcomer) (ready []*newcomer, closed map[*newcomer]bool) {
	timeout := longestSilence
	if len(waiting) >= l.most {
		timeout = longStall
		if l.most < usualKernelQueue { // A peer in that queue waits until this lobby has emptied several times.
			timeout = shortStall
		}
	}
	closed = map[*newcomer]bool{}
	for _, n := range waiting {
		if !n.spoke {
			n.spoke = !wouldWait(socketOf(n.Conn), unix.POLLIN)
			n.stalls++
		}
		switch {
		case isClosed(n.listener.closed) || !n.spoke && n.stalls > timeout:
			_ = n.Close()
			closed[n] = true
		case n.spoke:
			ready = append(ready, n)
		}
	}
	return inTurns(ready), closed
}

// evictStalled counts a stall against each stranger that keeps the node waiting, and then closes the worst of them: up to needed
// of those that have stalled for long, or up to urgent of those that have stalled for a shorter time.
//
// Half of the pool may stall in peace. If the rest is full too, then the node is what the newcomers wait for, and it would not help them
// to close the few callers who are slow.
func (t *Table) evictStalled(needed, urgent int) {
	t.mu.Lock()
	owners := t.weigh(&t.Strangers)
	t.mu.Unlock()
	most := 0
	for _, o := range owners {
		most = max(most, o.held)
	}
	var worst []*Connection
	excess := -int(t.Strangers.Limit / 2)
	for _, o := range owners {
		timeout := shortStall
		if o.held < most/2 { // A flood from another address does not hurry a caller who is far away.
			timeout = longStall
		}
		for _, c := range o.connections {
			if !c.stalling() {
				continue
			}
			excess += max(c.bytes, int(t.Strangers.slotBytes))
			// One that has not said a word came in while the pool was nearly empty. In the lobby it would have been left alone too,
			// and its silence would not have been held against it once it spoke.
			if !c.heard.Load() {
				continue
			}
			if c.stalls++; c.stalls >= timeout {
				worst = append(worst, c.Connection)
			}
		}
	}
	slices.SortFunc(worst, func(a, b *Connection) int {
		return cmp.Or(cmp.Compare(b.stalls, a.stalls), cmp.Compare(a.Number, b.Number))
	})
	for i, c := range worst {
		if excess <= 0 || i >= needed || i >= urgent && c.stalls < longStall {
			return
		}
		excess -= t.evictStranger(c)
	}
}

// evictStranger returns the bytes that it has freed, which are none if the caller has just shown a token.
func (t *Table) evictStranger(c *Connection) (freed int) {
	t.mu.Lock()
	c.mu.Lock()
	if c.owner != nil && c.owner.pool == &t.Strangers {
		freed = max(c.held, int(t.Strangers.slotBytes))
	}
	c.mu.Unlock()
	if freed > 0 {
		t.transfer(c, nil)
	}
	t.mu.Unlock()
	if freed > 0 {
		t.evicted.Add(1)
		_ = c.Close() // It fails only if its server has closed it meanwhile.
	}
	return freed
}
