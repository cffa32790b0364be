package peers

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// Ticks is time as the loop has lived it. It stands still while the process is paused or starved.
type Ticks int64

const (
	// Second is in Ticks, as is HeartbeatEvery.
	Second         = Ticks(time.Second / limits.RaftTick)
	HeartbeatEvery = Ticks(limits.RaftHeartbeat / limits.RaftTick)
	// wantedFor is how long heartbeats go on after the last sign that either side has a use for them.
	wantedFor = 3 * Second
)

// Config is all that a Set needs of its node.
type Config struct {
	Now func() Ticks
	// Resolve says where a node is to be sought while it is not heard.
	Resolve func(node string) (machine.Peer, bool)
	// MayBeCopy reports whether this process runs elsewhere than its cluster map says. See duplicate.go.
	MayBeCopy func() bool
	// Watch is called once for each new peer.
	Watch func(*Peer) Watcher
	// Muted reports whether the node must neither hear nor be heard just now.
	Muted func() bool
	// SaveDisks makes a file for LoadDisks durable, off the loop, and then calls done on it.
	SaveDisks func(file []byte, done func(error))
	// DisksSaved is told each revision of that file that is durable.
	DisksSaved func(revision uint64)
}

// Set is a node's peers, and its record of their disks and its own.
type Set struct {
	m      machine.Machine
	config Config
	name   string

	byName map[string]*Peer
	list   []*Peer // in the order in which they were met
	disks  diskRecords
}

// NewSet returns a set with no peers. LoadDisks must come before any heartbeat.
func NewSet(m machine.Machine, c Config) *Set {
	return &Set{m: m, config: c, name: m.Self().Name, byName: map[string]*Peer{}}
}

// Meet returns the peer of a name. A new one is forgotten within seconds, unless either side wants the other.
func (s *Set) Meet(name string) *Peer {
	p := s.byName[name]
	if p == nil {
		p = &Peer{Name: name, set: s, askedUntil: s.now() + wantedFor}
		s.byName[name] = p
		s.list = append(s.list, p)
		p.watcher = s.config.Watch(p)
	}
	return p
}

// Tick gives up the peers that are silent, sends the heartbeats that are due, and forgets the peers that nobody wants.
func (s *Set) Tick() {
	now := s.now()
	for _, p := range s.list {
		if p.heard && (p.overdue(now) || p.unused()) {
			p.update(false, false)
		}
		if now%HeartbeatEvery == 0 || p.bootID == 0 {
			p.Heartbeat()
		}
	}
	s.list = slices.DeleteFunc(s.list, func(p *Peer) bool {
		if p.unused() {
			delete(s.byName, p.Name)
			p.watcher.Forgotten()
		}
		return p.unused()
	})
}

// HearsElsewhere reports whether a peer of the sender's name has just been heard at another address.
func (s *Set) HearsElsewhere(from machine.Sender) bool {
	p := s.byName[from.Name]
	return p != nil && from.Peer != p.heardAt && p.SpokeWithin(LongestHiccup)
}

func (s *Set) now() Ticks { return s.config.Now() }
