package api

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewell.dev/homeport/internal/limits"
)

// connections bounds the memory that gRPC and net/http hold for callers: buffers, headers, messages that are half
// received and answers that are not yet taken.
//
// Those libraries take such memory without asking, and give it back only when a connection closes. So each
// connection keeps count of what it makes them hold, and when all of them hold too much, the credential that holds
// the most loses connections. To refuse new ones instead would let whoever came first lock the operator out.
type connections struct {
	limit   int64
	held    atomic.Int64
	evicted atomic.Uint64
	// newcomers is the half of the memory that connections may have while they are spared.
	newcomers *semaphore.Weighted

	mu     sync.Mutex
	all    map[*connection]struct{}
	opened uint64
}

func newConnections(limit int) *connections {
	return &connections{limit: int64(limit), newcomers: semaphore.NewWeighted(int64(limit) / 2), all: map[*connection]struct{}{}}
}

// An operator's new connection is a stranger's too, until its headers have come, and a flood of strangers can fill the
// memory in less than a round trip. So a connection is spared for graceTime, unless it holds more than a trifle: enough
// to shake hands and send its headers. While too many are spared, the next ones wait in the kernel.
//
// The operator's may be the last of 4,096 there, and the smallest node spares a hundred at once. So graceTime must be
// short, or those who send nothing would keep it waiting for most of a minute. A caller who is further away than that
// is protected by its address instead: see users.
const (
	graceTime = 100 * time.Millisecond
	trifle    = headerGrowth * httpBufferBytes
)

// connection is a caller's TCP connection, beneath any TLS.
type connection struct {
	net.Conn
	table   *connections
	number  uint64     // rises with each connection
	base    int        // what it holds when it is idle
	address netip.Addr // of the caller

	spared atomic.Bool

	mu      sync.Mutex
	held    int
	closed  bool
	user    string // the last credential that it showed, or empty for a stranger
	onClose func() // if set, must not block
}

// listen has a listener's connections counted, each as at least so many bytes.
func (t *connections) listen(l net.Listener, base int) net.Listener {
	return listener{l, t, max(base, int(t.limit)/limits.ClientConnections)}
}

type listener struct {
	net.Listener
	table *connections
	base  int
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	t := l.table
	_ = t.newcomers.Acquire(context.Background(), int64(l.base+trifle)) // Only a context could make it fail.
	t.mu.Lock()
	t.opened++
	c := &connection{Conn: accepted, table: t, number: t.opened, base: l.base, address: accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()}
	c.spared.Store(true)
	t.all[c] = struct{}{}
	t.mu.Unlock()
	time.AfterFunc(graceTime, c.endGrace)
	c.hold(l.base)
	return c, nil
}

func (c *connection) endGrace() {
	if c.spared.Load() && c.spared.Swap(false) {
		c.table.newcomers.Release(int64(c.base + trifle))
	}
}

// hold adds to what the connection holds, or takes from it. It may close this connection or others.
func (c *connection) hold(bytes int) {
	c.mu.Lock()
	if c.closed {
		bytes = 0
	}
	if c.held += bytes; c.held > c.base+trifle {
		c.endGrace()
	}
	c.mu.Unlock()
	if c.table.held.Add(int64(bytes)) > c.table.limit && bytes > 0 {
		c.table.evict()
	}
}

// crowded reports whether the connection should be given no further bulky answer until it has taken some.
func (c *connection) crowded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.held) > c.table.limit/4
}

func (c *connection) usedBy(credential string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.user = credential
	c.endGrace()
}

// whenClosed has f called when the connection is closed or evicted, for a goroutine that is not reading and would not notice.
func (c *connection) whenClosed(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.onClose = f; c.closed {
		f()
	}
}

func (c *connection) Close() error {
	c.table.mu.Lock()
	c.forget()
	c.table.mu.Unlock()
	return c.Conn.Close()
}

// forget is called with the table's lock held.
func (c *connection) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.table.held.Add(-int64(c.held))
	c.held, c.closed = 0, true
	if c.onClose != nil {
		c.onClose()
	}
	c.endGrace()
	delete(c.table.all, c)
}

// evict closes connections until an eighth of the memory is free, so that it need not soon look at them all again.
func (t *connections) evict() {
	var doomed []*connection
	t.mu.Lock()
	// What is held is read once, before the connections are weighed. A flood goes on growing meanwhile, and to
	// make room for that as well would go through the whole list, down to the operator's connection.
	if held := t.held.Load(); held > t.limit {
		for users := t.users(); len(users) > 0 && held > t.limit-t.limit/8; {
			u := slices.MaxFunc(users, func(a, b *user) int { return cmp.Compare(a.held, b.held) })
			worst := u.connections[0]
			worst.forget()
			held -= int64(worst.bytes)
			doomed, u.held, u.connections = append(doomed, worst.connection), u.held-worst.bytes, u.connections[1:]
			users = slices.DeleteFunc(users, func(u *user) bool { return len(u.connections) == 0 })
		}
	}
	t.mu.Unlock()
	t.evicted.Add(uint64(len(doomed)))
	for _, c := range doomed {
		_ = c.Conn.Close() // It fails only if its server has closed it meanwhile.
	}
}

// user is the connections of one credential, or of all strangers, with the first to be closed at the front: those
// from the address that holds the most, of those the largest, and then the oldest.
type user struct {
	held        int
	connections []weighed
	byAddress   map[netip.Addr]int
}

type weighed struct {
	*connection
	bytes int
}

func (t *connections) users() []*user {
	byName := map[string]*user{}
	for c := range t.all {
		if c.spared.Load() {
			continue
		}
		c.mu.Lock()
		name, held := c.user, c.held
		c.mu.Unlock()
		u := byName[name]
		if u == nil {
			u = &user{byAddress: map[netip.Addr]int{}}
			byName[name] = u
		}
		u.held, u.connections = u.held+held, append(u.connections, weighed{c, held})
		u.byAddress[c.address] += held
	}
	for _, u := range byName {
		slices.SortFunc(u.connections, func(a, b weighed) int {
			return cmp.Or(cmp.Compare(u.byAddress[b.address], u.byAddress[a.address]), cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.number, b.number))
		})
	}
	return slices.Collect(maps.Values(byName))
}
