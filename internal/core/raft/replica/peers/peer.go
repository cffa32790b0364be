package peers

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// CloggedAfter is how long a peer may leave questions unanswered. It is long, since they queue behind entries.
const CloggedAfter = 3 * Second

// Watcher is what the node's groups have to do with one peer.
type Watcher interface {
	// Describe adds to a heartbeat that is about to be sent. Its Hears is set if the peer's last one was heard.
	Describe(*replicapb.NodeHeartbeat)
	// Hear takes a heartbeat that counts.
	Hear(*replicapb.NodeHeartbeat)
	// Changed tells that the peer has come up or gone down.
	Changed()
	// Ending tells that the peer's process is about to be replaced by another, or by none. Replaced follows that.
	Ending()
	Replaced()
	// Forgotten tells that the peer has left the set.
	Forgotten()
}

// Peer is another node with which this one shares a group.
type Peer struct {
	Name string

	set     *Set
	watcher Watcher
	address machine.Peer
	bootID  uint64
	// metAt is when that boot was first heard.
	metAt machine.Instant

	// heardAt is where that boot runs. admitsUs says that it has recorded this node's disk, and has told of the disks
	// that it knows since this process started. hasAdmittedUs says that any boot ever has. See disks.go.
	heardAt                 machine.Peer
	admitsUs, hasAdmittedUs bool
	// challengedAt is when another disk first called from another address, since the peer was last heard, or zero.
	challengedAt Ticks
	// hasMoved says that another disk has ever called from another address.
	hasMoved bool
	// refusedFrom is where the peer last said that this node's name is taken, if it has. See duplicate.go.
	refusedFrom machine.Peer

	// runsUntil is when its last heartbeat, heard or not, stops showing that some process runs under its name.
	runsUntil Ticks

	heard     bool // lately
	hearsUs   bool
	changedAt Ticks // when it last came up or went down
	// heartbeatAt is when its last heartbeat was heard, or zero, and unixMs is what its calendar said in that.
	heartbeatAt machine.Instant
	unixMs      int64

	// unansweredSince is when the first question since its last answer was asked. See Ask.
	unansweredSince Ticks
	clogged         bool

	wantedUntil Ticks
	askedUntil  Ticks

	punctuality
}

// Address is where messages for the peer go.
func (p *Peer) Address() machine.Peer { return p.address }

// HeardAt is where its present process runs.
func (p *Peer) HeardAt() machine.Peer { return p.heardAt }

// BootID names that process, or is zero if there is none.
func (p *Peer) BootID() uint64 { return p.bootID }

// MetAt is when that process was first heard.
func (p *Peer) MetAt() machine.Instant { return p.metAt }

// Up reports whether the two nodes hear each other, on every connection.
func (p *Peer) Up() bool { return p.InTouch() && !p.clogged }

// InTouch reports whether they hear each other's heartbeats.
func (p *Peer) InTouch() bool { return p.heard && p.hearsUs }

// Heard reports whether this node hears the peer.
func (p *Peer) Heard() bool { return p.heard }

// Runs reports whether the peer has lately sent a heartbeat, even one that does not count. One whose disk hangs cannot
// record a neighbour's new disk, and so is never Up for it.
func (p *Peer) Runs() bool { return p.heard || p.set.now() < p.runsUntil }

// JustHeard goes by the clock, since no tick passes while the process is paused.
func (p *Peer) JustHeard() bool { return p.heard && p.set.m.Now().Sub(p.heartbeatAt) < time.Second }

// HeartbeatAt is when its last heartbeat was heard, or zero.
func (p *Peer) HeartbeatAt() machine.Instant { return p.heartbeatAt }

// Unchanged returns how long the peer has been up, or down.
func (p *Peer) Unchanged() Ticks { return p.set.now() - p.changedAt }

// Sent reports whether a message is from the peer's present process, and that has recorded this node's disk.
func (p *Peer) Sent(from machine.Sender) bool { return p.bootID == from.BootID && p.admitsUs }

// Calendar returns what the peer's calendar reads at an instant, by its last heartbeat.
func (p *Peer) Calendar(now machine.Instant) (_ time.Time, known bool) {
	return time.UnixMilli(p.unixMs).Add(now.Sub(p.heartbeatAt)), p.heartbeatAt != 0
}

// ToldCalendar returns what the peer's calendar read in its last heartbeat, and when that was heard, or zero.
func (p *Peer) ToldCalendar() (time.Time, machine.Instant) {
	return time.UnixMilli(p.unixMs), p.heartbeatAt
}

// Want keeps heartbeats going with the peer for some seconds.
func (p *Peer) Want() { p.wantedUntil = p.set.now() + wantedFor }

func (p *Peer) unused() bool { return p.set.now() > max(p.wantedUntil, p.askedUntil) }

// Ask notes a question that goes by the connection which entries take. A peer that answers none for CloggedAfter counts
// as down, though its heartbeats arrive by theirs.
func (p *Peer) Ask() {
	now := p.set.now()
	p.unansweredSince = cmp.Or(p.unansweredSince, now)
	if !p.clogged && now-p.unansweredSince > CloggedAfter {
		p.set.m.Log().Warn("a node sends heartbeats but does not answer where entries go; treating it as down", "peer", p.Name)
		p.change(func() { p.clogged = true })
	}
}

// OwesAnswer reports whether a question has been asked since its last answer.
func (p *Peer) OwesAnswer() bool { return p.unansweredSince != 0 }

// Answered notes an answer to such a question.
func (p *Peer) Answered() { p.change(func() { p.unansweredSince, p.clogged = 0, false }) }

// reborn notes that the peer is a new process, whose disk may hold less than the last one's did. Zero stands for none.
func (p *Peer) reborn(bootID uint64) {
	p.watcher.Ending()
	p.update(false, false)
	p.bootID = bootID
	p.admitsUs = false
	p.punctuality = punctuality{}
	p.metAt = p.set.m.Now()
	p.watcher.Replaced()
}

// update notes the peer's latest heartbeat, or that it has fallen silent.
func (p *Peer) update(heard, hearsUs bool) {
	p.change(func() {
		p.heard, p.hearsUs = heard, hearsUs
		if !hearsUs {
			p.unansweredSince, p.clogged = 0, false
		}
	})
}

// change alters what is known of the peer, and tells its watcher if it has come up or gone down.
func (p *Peer) change(alter func()) {
	was := p.Up()
	alter()
	if p.Up() != was {
		p.changedAt = p.set.now()
		p.set.m.Log().Debug("a peer changed", "peer", p.Name, "up", p.Up())
		p.watcher.Changed()
	}
}
