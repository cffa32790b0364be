package api

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// connections bounds the memory that is held for callers outside their admitted requests: buffers, headers, messages
// that are half received and answers that are not yet taken.
//
// gRPC and net/http take such memory without asking, and give it back only when a connection closes. So each
// connection keeps count of what it makes them hold, and when a pool is full, the owner that holds most of it loses
// connections. To refuse new ones instead would let whoever came first lock the operator out.
type connections struct {
	gate          *gate.Gate
	usage         *quota.Usage
	now           func() machine.Instant
	longestAccept time.Duration // see grace
	// Strangers have a pool of their own, so they can displace only strangers.
	known, strangers pool
	evicted          atomic.Uint64

	mu      sync.Mutex
	opened  uint64
	roomyAt machine.Instant // when a newcomer last found the strangers' pool under half full
}

type pool struct {
	kind   gate.Kind
	limit  int64
	held   atomic.Int64
	owners map[string]*owner // guarded by the table's lock
}

// share is what one owner may hold in messages that are arriving, and again in requests that wait for memory.
func (p *pool) share() int64 { return p.limit / 4 }

// owner is the credential that some connections last showed, or the address of some strangers.
type owner struct {
	name            string
	pool            *pool
	payer           quota.Payer
	connections     map[*connection]struct{} // guarded by the table's lock
	inbound, parked atomic.Int64
	privilege       chan struct{} // is full while one connection has it: see connection.receive
}

// connectionBytes is what a quiet connection holds in any of the protocols: its buffers, its goroutines and TLS.
const connectionBytes = 44 << 10

// The strangers' pool is one part in strangersPart of the other.
const strangersPart = 4

func newConnections(g *gate.Gate, usage *quota.Usage, now func() machine.Instant, limit int) *connections {
	limit = min(limit, limits.ClientConnections*connectionBytes) // Each takes a file descriptor too.
	return &connections{
		gate: g, usage: usage, now: now, longestAccept: longestAccept,
		known:     pool{kind: gate.Serving, limit: int64(limit), owners: map[string]*owner{}},
		strangers: pool{kind: gate.Stranger, limit: int64(limit) / strangersPart, owners: map[string]*owner{}},
	}
}

// An operator's new connection is a stranger's too, until its headers have come, and a flood of strangers can fill their
// pool in less than a round trip. So a stranger that has stayed small is not closed until it has had a grace, besides the time
// that it waits for its first graceTurns. Meanwhile the newcomers wait in the kernel.
//
// The operator's may be the last of the kernel's queue, so the grace is only as long as lets all of that in within
// longestAccept: a third of a second on a node of 512 MiB, and 2.5 s on one of 4 GiB. A caller who is further away
// than that is protected by its address instead: see evict.
const (
	kernelQueue   = 4096
	longestAccept = 4 * time.Second
	graceTurns    = 8
)

func (t *connections) grace() time.Duration {
	return t.longestAccept * time.Duration(t.strangers.limit*7/8/connectionBytes) / kernelQueue
}

// sparedUntil returns the end of a newcomer's grace. The lock is held.
//
// An application that opens a pool of connections fills the strangers' for a moment too, and with all their handshakes to make it
// may answer late. So the grace is short only once the pool has been full for half of longestAccept. Until then newcomers wait.
func (t *connections) sparedUntil() machine.Instant {
	now := t.now()
	if t.strangers.held.Load() < t.strangers.limit/2 {
		t.roomyAt = now
	}
	return max(now.Add(t.grace()), t.roomyAt.Add(t.longestAccept/2))
}

type listener struct {
	net.Listener
	table *connections
}

// listen puts a listener's connections behind the gate.
func (t *connections) listen(l net.Listener) net.Listener { return listener{l, t} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	t := l.table
	// The last eighth is for the headers of those who are let in.
	for full := t.strangers.limit * 7 / 8; t.strangers.held.Load() > full && !t.evict(&t.strangers, full); {
		time.Sleep(memoryPoll)
	}
	return t.open(accepted), nil
}

func (t *connections) open(accepted net.Conn) *connection {
	c := &connection{Conn: accepted, table: t, closed: make(chan struct{})}
	c.turn = c.newTurn()
	address, _, _ := net.SplitHostPort(accepted.RemoteAddr().String())
	t.mu.Lock()
	t.opened++
	c.number, c.sparedUntil = t.opened, t.sparedUntil()
	t.transfer(c, t.strangers.ownerNamed(address))
	t.mu.Unlock()
	c.hold(connectionBytes)
	return c
}

// spareWhileWaiting is called before a stranger waits for a turn, and its result afterwards.
func (c *connection) spareWhileWaiting() (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.turns++; c.turns > graceTurns {
		return func() {}
	}
	c.waiting = true
	began := c.table.now()
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.waiting, c.sparedUntil = false, c.sparedUntil.Add(c.table.now().Sub(began))
	}
}

// usedBy gives the connection to a credential, and reports whether it was another's.
func (c *connection) usedBy(credential string) (changed bool) {
	t, to := c.table, &c.table.known
	c.mu.Lock()
	unchanged := c.owner == nil || c.owner.pool == to && c.owner.name == credential
	c.mu.Unlock()
	if unchanged {
		return false
	}
	t.mu.Lock()
	if !c.isClosed() {
		t.transfer(c, to.ownerNamed(credential))
	}
	t.mu.Unlock()
	if to.held.Load() > to.limit {
		t.evict(to, to.limit)
	}
	return true
}

// ownerNamed is called with the table's lock held.
func (p *pool) ownerNamed(name string) *owner {
	if p.owners[name] == nil {
		payer := quota.PayerOf(name, "")
		if p.kind == gate.Stranger {
			payer = quota.PayerOf("", name) // All strangers have one credential's share of time, however many addresses they have.
		}
		p.owners[name] = &owner{name: name, pool: p, payer: payer, connections: map[*connection]struct{}{}, privilege: make(chan struct{}, 1)}
	}
	return p.owners[name]
}

// transfer moves a connection and all that it holds to an owner, or closes its account if that is nil. The lock is held.
func (t *connections) transfer(c *connection, to *owner) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.owner
	if from == to {
		return
	}
	c.yieldLocked()
	if from != nil {
		from.pool.held.Add(-int64(c.held))
		from.inbound.Add(-int64(c.inbound))
		if delete(from.connections, c); len(from.connections) == 0 {
			delete(from.pool.owners, from.name)
		}
	}
	if c.owner = to; to == nil {
		close(c.closed)
		return
	}
	to.pool.held.Add(int64(c.held))
	to.inbound.Add(int64(c.inbound))
	to.connections[c] = struct{}{}
}

// evict closes connections if a pool holds more than so much, and reports whether it closed any. It frees an eighth
// more, so that it need not soon look at them all again. Each time it picks the owner that holds most, and of that
// owner's connections the largest, and then the oldest.
func (t *connections) evict(p *pool, most int64) bool {
	var doomed []*connection
	t.mu.Lock()
	// What is held is read once, before the connections are weighed. A flood goes on growing meanwhile, and to
	// make room for that as well would go through the whole list, down to the operator's connection.
	if held := p.held.Load(); held > most {
		for owners, onlyLarge := t.weigh(p), false; len(owners) > 0 && held > most-most/8; {
			o := slices.MaxFunc(owners, func(a, b *weighedOwner) int { return cmp.Compare(a.held, b.held) })
			if len(o.connections) == 0 || onlyLarge && sizeOf(o.connections[0].bytes) == 0 {
				// The rest of its connections are spared, and the small ones of those who hold less must not go in their place.
				owners, onlyLarge = slices.DeleteFunc(owners, func(other *weighedOwner) bool { return other == o }), true
				continue
			}
			worst := o.connections[0]
			t.transfer(worst.connection, nil)
			held -= int64(worst.bytes)
			doomed, o.held, o.connections = append(doomed, worst.connection), o.held-worst.bytes, o.connections[1:]
		}
	}
	t.mu.Unlock()
	t.evicted.Add(uint64(len(doomed)))
	for _, c := range doomed {
		_ = c.Close() // It fails only if its server has closed it meanwhile.
	}
	return len(doomed) > 0
}

type weighedOwner struct {
	held        int
	connections []weighed // with the first to be closed at the front
}

type weighed struct {
	*connection
	bytes int
}

// sizeOf is coarse, so that long headers do not make a newcomer the largest. It is zero for a small connection.
func sizeOf(bytes int) int {
	const step = 16 << 10
	return (bytes - connectionBytes) / step
}

func (t *connections) weigh(p *pool) (owners []*weighedOwner) {
	now := t.now()
	for _, o := range p.owners {
		w := &weighedOwner{}
		for c := range o.connections {
			c.mu.Lock()
			spared := p == &t.strangers && sizeOf(c.held) == 0 && (c.waiting || now < c.sparedUntil)
			if w.held += c.held; !spared {
				w.connections = append(w.connections, weighed{c, c.held})
			}
			c.mu.Unlock()
		}
		slices.SortFunc(w.connections, func(a, b weighed) int {
			return cmp.Or(cmp.Compare(sizeOf(b.bytes), sizeOf(a.bytes)), cmp.Compare(a.number, b.number))
		})
		owners = append(owners, w)
	}
	return owners
}
