package conn

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/system/clock"
)

// Table bounds the memory that is held for callers outside their admitted requests: buffers, headers, messages
// that are half received and answers that are not yet taken.
//
// gRPC and net/http take such memory without asking, and give it back only when a connection closes. So each
// connection keeps count of what it makes them hold, and when a pool is full, the owner that holds most of it loses
// connections. To refuse new ones instead would let whoever came first lock the operator out.
type Table struct {
	gate  *gate.Gate
	usage *quota.Usage
	lobby *lobby
	shedding
	// Strangers have a pool of their own, so they can displace only strangers.
	Known, Strangers Pool
	evicted          atomic.Uint64

	mu     sync.Mutex
	opened uint64
}

// Pool is the memory of one class of connections.
type Pool struct {
	kind      gate.Kind
	Limit     int64        // in bytes
	slotBytes int64        // the part of the limit that one connection's file descriptor stands for
	count     atomic.Int64 // of connections
	held      atomic.Int64
	owners    map[string]*owner // guarded by the table's lock
}

// Held returns the bytes that the pool's connections are charged for.
func (p *Pool) Held() int64 { return p.held.Load() }

// share is what one owner may hold in messages that are arriving, and again in requests that wait for memory.
func (p *Pool) share() int64 { return p.Limit / 4 }

// owner is the credential that some connections last showed, or the address of some strangers.
type owner struct {
	name            string
	pool            *Pool
	account         quota.Account
	connections     map[*Connection]struct{} // guarded by the table's lock
	inbound, parked atomic.Int64
	privilege       chan struct{} // is full while one connection has it: see Connection.Receive
}

// QuietBytes is what a quiet connection holds in any of the protocols: its buffers, its goroutines and TLS.
// gRPC takes most: up to 46 KiB, depending on how far its goroutines' stacks have grown.
const QuietBytes = 50 << 10

// The strangers' pool is a quarter of the other, but not under strangersBytes unless the other is. The more strangers it holds, the
// longer each can be given to answer while a flood of them waits in the lobby.
const strangersBytes = 64 << 20

// NewTable returns the table of a server's client ports, whose known callers may hold so many bytes.
func NewTable(g *gate.Gate, usage *quota.Usage, poolBytes int) *Table {
	return newTable(g, usage, poolBytes, clientCounts(poolBytes))
}

func newTable(g *gate.Gate, usage *quota.Usage, limit int, most connectionCounts) *Table {
	limit = min(limit, limits.ClientConnections*QuietBytes)
	t := &Table{
		gate: g, usage: usage, shedding: shedding{started: time.Now()},
		Known:     newPool(gate.Serving, limit, most.known),
		Strangers: newPool(gate.Stranger, max(limit/4, min(limit, strangersBytes)), most.strangers),
	}
	t.lobby = &lobby{table: t, most: min(most.lobby, limits.ClientConnections)}
	return t
}

// Evicted counts the connections that have been closed to make room.
func (t *Table) Evicted() uint64 { return t.evicted.Load() }

// All returns the connections that are open.
func (t *Table) All() (all []*Connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range []*Pool{&t.Known, &t.Strangers} {
		for _, o := range p.owners {
			all = slices.AppendSeq(all, maps.Keys(o.connections))
		}
	}
	return all
}

// Open adds a connection to the table, as a stranger's.
func (t *Table) Open(accepted net.Conn) *Connection {
	c := &Connection{Conn: accepted, socket: socketOf(accepted), address: addressOf(accepted), table: t, Opened: clock.Now(), closed: make(chan struct{})}
	c.Turn, c.bodyTurn = c.NewTurn(), c.NewTurn()
	boundUnsent(c.socket)
	t.mu.Lock()
	t.opened++
	c.Number = t.opened
	c.joinedOthers = t.Strangers.count.Load() > 0
	t.transfer(c, t.Strangers.ownerNamed(c.address))
	t.mu.Unlock()
	c.Hold(QuietBytes)
	return c
}

// UsedBy gives the connection to a credential, and reports whether it was another's.
func (c *Connection) UsedBy(credential string) (changed bool) {
	t, to := c.table, &c.table.Known
	c.mu.Lock()
	unchanged := c.owner == nil || c.owner.pool == to && c.owner.name == credential
	c.mu.Unlock()
	if unchanged {
		return false
	}
	t.mu.Lock()
	if c.IsStranger() && (c.joinedOthers || t.opened > c.Number) {
		c.ExcuseWait() // Strangers share one line, so it may have waited behind anybody's flood.
	}
	if !c.IsClosed() {
		t.transfer(c, to.ownerNamed(credential))
	}
	t.mu.Unlock()
	if to.used() > to.Limit {
		t.evict(to)
	}
	return true
}

// ownerNamed is called with the table's lock held.
func (p *Pool) ownerNamed(name string) *owner {
	if p.owners[name] == nil {
		account := quota.AccountOf(name, "")
		if p.kind == gate.Stranger {
			account = quota.AccountOf("", name) // All strangers have one credential's share of time, however many addresses they have.
		}
		p.owners[name] = &owner{name: name, pool: p, account: account, connections: map[*Connection]struct{}{}, privilege: make(chan struct{}, 1)}
	}
	return p.owners[name]
}

// transfer moves a connection and all that it holds to an owner, or closes its account if that is nil. The lock is held.
func (t *Table) transfer(c *Connection, to *owner) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.owner
	if from == to {
		return
	}
	c.yieldLocked()
	if from != nil {
		from.pool.held.Add(-int64(c.held))
		from.pool.count.Add(-1)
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
	to.pool.count.Add(1)
	to.inbound.Add(int64(c.inbound))
	to.connections[c] = struct{}{}
}

// evict closes connections if a pool holds more than its limit. It frees an eighth more, so that it need not soon look at them
// all again. Each time it picks the owner that holds most, and of that owner's connections the largest, and then the oldest.
// A small stranger may be an honest caller whose token is about to be read, so only the lobby closes those.
func (t *Table) evict(p *Pool) {
	var doomed []*Connection
	t.mu.Lock()
	// What is held is read once, before the connections are weighed. A flood goes on growing meanwhile, and to
	// make room for that as well would go through the whole list, down to the operator's connection.
	held, slots := p.held.Load(), p.count.Load()*p.slotBytes
	if max(held, slots) > p.Limit {
		for owners := t.weigh(p); len(owners) > 0 && max(held, slots) > p.Limit-p.Limit/8; {
			o := slices.MaxFunc(owners, func(a, b *weighedOwner) int { return cmp.Compare(a.held, b.held) })
			if len(o.connections) == 0 || p == &t.Strangers && sizeOf(o.connections[0].bytes) == 0 {
				owners = slices.DeleteFunc(owners, func(other *weighedOwner) bool { return other == o })
				continue
			}
			worst := o.connections[0]
			t.transfer(worst.Connection, nil)
			held -= int64(worst.bytes)
			slots -= p.slotBytes
			o.held -= worst.bytes
			doomed, o.connections = append(doomed, worst.Connection), o.connections[1:]
		}
	}
	t.mu.Unlock()
	t.evicted.Add(uint64(len(doomed)))
	for _, c := range doomed {
		_ = c.Close() // It fails only if its server has closed it meanwhile.
	}
}

type weighedOwner struct {
	held        int
	connections []weighed // with the first to be closed at the front
}

type weighed struct {
	*Connection
	bytes int
}

// sizeOf is coarse, so that long headers do not make a newcomer the largest. It is zero for a small connection.
func sizeOf(bytes int) int {
	const step = 16 << 10
	return (bytes - QuietBytes) / step
}

func (t *Table) weigh(p *Pool) (owners []*weighedOwner) {
	for _, o := range p.owners {
		w := &weighedOwner{}
		for c := range o.connections {
			c.mu.Lock()
			w.held, w.connections = w.held+c.held, append(w.connections, weighed{c, c.held})
			c.mu.Unlock()
		}
		slices.SortFunc(w.connections, func(a, b weighed) int {
			return cmp.Or(cmp.Compare(sizeOf(b.bytes), sizeOf(a.bytes)), cmp.Compare(a.Number, b.Number))
		})
		owners = append(owners, w)
	}
	return owners
}
