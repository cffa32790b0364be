package lean

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/system/poll"
)

// Pollable is a [Conn] that a poller can take over between two requests.
type Pollable interface {
	Conn
	// Team names the connections that may share a poller with it. It is empty if there are too few.
	Team() (team string, socket syscall.RawConn)
	// BeginPolling makes reads and writes return at once, until EndPolling. A read that would wait has a temporary error.
	BeginPolling()
	// MayHaveMore is called before the reads that follow the socket's being ready.
	MayHaveMore()
	// Lags reports whether it keeps bytes that were written to it, because its caller has not taken the last.
	Lags() bool
	IsClosed() bool
	// HeldUpNext says that the next request came before the last was answered.
	HeldUpNext()
	// EndPolling is told of any bytes that were read and have not been served.
	EndPolling(unserved []byte)
	// CatchUp then sends the bytes that it has kept.
	CatchUp() error
}

const (
	// mostPollers bounds the descriptors and the memory that they take. Further teams' connections serve themselves.
	mostPollers = 64
	// A poller that is busy for more than fullShare of its time gives connections away, if it has leastToShare.
	fullShare    = 0.7
	leastToShare = 8
	// One that is busy for less than spareShare, for spareSweeps in a row, leaves its connections to the team's others.
	spareShare  = 0.25
	spareSweeps = 40
)

// teams has each team's pollers: one, and more while they are busy, since a pass is cheaper the more it has to do.
type teams struct {
	mostEach atomic.Int64

	mu      sync.Mutex
	pollers map[string][]*poller
	count   int
}

// join gives a connection to its team's smallest poller, and reports whether there was one.
func (s *Server) join(team string, m *member) bool {
	t := &s.teams
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.pollers[team]) == 0 && !s.addPoller(team, m.conn) {
		return false
	}
	p := slices.MinFunc(t.pollers[team], func(a, b *poller) int { return cmp.Compare(a.size, b.size) })
	m.conn.BeginPolling()
	p.size++
	p.joining = append(p.joining, m)
	p.hasJoiners.Store(true)
	p.set.Wake()
	return true
}

// addPoller is called with the lock held. The connection is one of the team's.
func (s *Server) addPoller(team string, of Conn) bool {
	t := &s.teams
	if t.count == mostPollers {
		return false
	}
	set, err := poll.New()
	if err != nil {
		return false
	}
	p := &poller{server: s, team: team, set: set, swept: time.Now()}
	p.passes = s.NewPasses(team, of, set.Wake)
	t.count++
	t.pollers[team] = append(t.pollers[team], p)
	s.open.Go(p.run) // The connection is counted there, so a wait for them all has not ended.
	return true
}

// takeJoiners returns the connections that have been given to the poller since it last asked.
func (p *poller) takeJoiners() (joiners []*member) {
	if !p.hasJoiners.Load() {
		return nil
	}
	t := &p.server.teams
	t.mu.Lock()
	defer t.mu.Unlock()
	p.hasJoiners.Store(false)
	joiners, p.joining = p.joining, nil
	return joiners
}

// noteLeft is called before a member goes back to its goroutine, which may join again at once.
func (p *poller) noteLeft() {
	t := &p.server.teams
	t.mu.Lock()
	defer t.mu.Unlock()
	p.size--
}

// rebalance takes the share of its time for which the poller has lately been busy. It returns how many members the poller
// should give away, and whether it is to end. The connection is any of its own, or nil.
func (p *poller) rebalance(busy float64, own Conn) (excess int, ends bool) {
	t := &p.server.teams
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.spare++; busy >= spareShare {
		p.spare = 0
	}
	team := t.pollers[p.team]
	if !p.retired && p.spare >= spareSweeps && (p.size == 0 || len(team) > 1) {
		p.retired = true
		t.pollers[p.team] = slices.DeleteFunc(team, func(other *poller) bool { return other == p })
		if len(team) == 1 {
			delete(t.pollers, p.team)
		}
	}
	switch {
	case p.retired && p.size == 0:
		t.count--
		return 0, true
	case p.retired:
		return p.size, false
	case busy <= fullShare || p.size < leastToShare || own == nil:
		return 0, false
	}
	if len(team) < int(t.mostEach.Load()) && p.size >= meanSize(team) {
		p.server.addPoller(p.team, own)
	}
	return p.size - meanSize(t.pollers[p.team]) - 1, false
}

func meanSize(team []*poller) (size int) {
	for _, p := range team {
		size += p.size
	}
	return size / len(team)
}
