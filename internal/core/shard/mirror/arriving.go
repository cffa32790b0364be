package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// On a narrow link one entry takes seconds to arrive, and a new leader here would be sent it from its start. A write
// for both regions has no time for that, so a leader that has the choice hands over between such entries.

const (
	// slowArrival is how much of a transfer a write can afford to have repeated.
	slowArrival = time.Second
	// arrivalLull is how long a transfer may make no progress, and still be waited for.
	arrivalLull = 2 * time.Second
)

// noteArriving takes the transport's notice that more of an envelope has come.
func (mr *Mirror) noteArriving(from machine.Sender, _ []byte) {
	p, now := mr.peer(from.Peer), mr.m.Now()
	if p.arrivingSince == 0 || now.Sub(p.poured) >= starvedAfter {
		p.arrivingSince = now
	}
	p.poured = now
	if p.sendsSlowEntry(now) {
		mr.slowEntryAt.Store(int64(now))
	}
}

// receiveEntries takes the envelope that any such notices were about.
func (mr *Mirror) receiveEntries(from machine.Sender, body []byte) {
	mr.peer(from.Peer).arrivingSince = 0
	mr.receive(from, body)
}

func (p *peer) sendsSlowEntry(now machine.Instant) bool {
	return p.arrivingSince != 0 && now.Sub(p.arrivingSince) >= slowArrival && now.Sub(p.poured) < arrivalLull
}

// AwaitsSlowEntry reports whether an entry has long been arriving, or has just come and is yet to be applied.
func (mr *Mirror) AwaitsSlowEntry() bool {
	now := mr.m.Now()
	if at := mr.SlowEntryAt(); at == 0 || now.Sub(at) >= arrivalLull {
		return false
	}
	return slices.ContainsFunc(mr.peers, func(p *peer) bool { return p.sendsSlowEntry(now) }) ||
		slices.ContainsFunc(mr.streams, func(s *stream) bool { return s.largeHeld+s.largeProposed > 0 })
}

// SlowEntryAt returns when part of such an entry last came, or zero. Safe from any goroutine.
func (mr *Mirror) SlowEntryAt() machine.Instant { return machine.Instant(mr.slowEntryAt.Load()) }

// NoteStop says that this node is about to stop.
func (mr *Mirror) NoteStop() { mr.stopping = true }

// PeerIsStopping reports whether the leader of a peer shard waits for a break between entries, in which to stop.
func (mr *Mirror) PeerIsStopping(id uint32) bool {
	s := mr.stream(id)
	return s != nil && s.flowing() && s.peer.stopping
}
