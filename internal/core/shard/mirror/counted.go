package mirror

import (
	"time"

	"github.com/gammazero/deque"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// Admission bounds lag by holding back the tenants with most writes undelivered. This file says which writes count as that.
//
// They count while their stream keeps up. The backlog of a cut, a stall or a change of leader is no client's doing, and clients must
// not wait while it drains. So the stream then follows one write at a time, until one is delivered promptly.
//
// But if clients write more than the link delivers, that day never comes. So a node whose backlogs have grown, over some trials in which
// they kept moving, counts writes again. Each then counts until a little more than its own size has been delivered, of any backlog.
const (
	// stalledAfter is how long a stream may deliver nothing before clients stop waiting for it. It is less than a write may wait
	// to be admitted, so a stall gets none refused.
	stalledAfter = 2 * time.Second
	// trialsToFail lets the other region stop its reads first, if it is they that take the link (outrun.go).
	trialsToFail = 3
	// One part in drainShare of what is delivered then goes to shrinking the backlogs.
	drainShare = 8
)

// counted is the stream's writes that count.
type counted struct {
	writes  deque.Deque[countedWrite]
	keepsUp bool
	// movedAt is when the first of those last changed.
	movedAt machine.Instant
	// sample is the offset of the one write, or zero.
	sample    uint64
	sampledAt machine.Instant
}

type countedWrite struct {
	offset uint64
	at     machine.Instant
	// place is backlogs.written once it was added to one, or zero if it was not.
	place uint64
	admission.Undelivered
}

// backlogs follows the bytes of all the node's streams that flow and do not keep up.
type backlogs struct {
	written uint64
	// excused is how much of that the deliveries have made up for, or was there when the trial began.
	excused             uint64
	trialBegan, movedAt machine.Instant
	// failed counts the trials in a row in which the backlogs grew.
	failed int
}

func (b *backlogs) outgrown() bool { return b.failed == trialsToFail }

func (b *backlogs) deliver(bytes uint64, now machine.Instant) {
	b.movedAt = now
	if b.outgrown() {
		b.excused = min(b.excused+bytes-bytes/drainShare, b.written)
	} else {
		b.excused += bytes
	}
}

func (b *backlogs) review(now machine.Instant) {
	switch still := now.Sub(b.movedAt); {
	case still >= stalledAfter, still >= limits.PeerShardLostAfter && !b.outgrown():
		b.failed = 0
	case b.outgrown() || now.Sub(b.trialBegan) < trialLasts:
		return
	case b.written > b.excused:
		b.failed++
	default:
		b.failed = 0
	}
	b.excused, b.trialBegan = b.written, now
}

// CountsWrites reports whether a shard's next write is likely to count.
func (mr *Mirror) CountsWrites(id uint32) bool {
	s := mr.stream(id)
	return s != nil && (s.counted.keepsUp || mr.backlogs.outgrown() && s.flowing())
}

// Committed tells of the entry that an admitted write has made in a shard's outbox.
func (mr *Mirror) Committed(id uint32, offset uint64, pass admission.Pass) {
	s := mr.stream(id)
	if s == nil || !s.flowing() || offset <= s.delivered {
		return
	}
	c, now := &s.counted, s.m.Now()
	c.keepsUp = c.keepsUp || offset == s.delivered+1
	if !c.keepsUp && c.sample == 0 {
		c.sample, c.sampledAt = offset, now
	}
	if c.writes.Len() == 0 {
		c.movedAt = now
	}
	if c.keepsUp {
		c.writes.PushBack(countedWrite{offset, now, 0, pass.EnterOutbox()})
	} else if mr.backlogs.outgrown() {
		c.writes.PushBack(countedWrite{offset, now, mr.backlogs.written, pass.EnterOutbox()})
	}
}

// reviewCounted ends the writes that no longer count.
func (s *stream) reviewCounted(now machine.Instant) {
	c := &s.counted
	if c.sample != 0 && c.sample <= s.delivered {
		c.sample, c.keepsUp = 0, now.Sub(c.sampledAt) < limits.PeerShardLostAfter
	}
	ended := func(w countedWrite) bool {
		return w.offset <= s.delivered || w.place != 0 && w.place <= s.mirror.backlogs.excused
	}
	for c.writes.Len() > 0 && ended(c.writes.Front()) {
		c.writes.PopFront().End(true, now)
		c.movedAt = now
	}
	if !s.flowing() || c.writes.Len() > 0 && now.Sub(c.movedAt) >= stalledAfter {
		c.forget(now)
	}
}

func (c *counted) forget(now machine.Instant) {
	for c.writes.Len() > 0 {
		c.writes.PopFront().End(false, now)
	}
	c.sample, c.keepsUp = 0, false
}

// tellLag runs at every heartbeat.
func (mr *Mirror) tellLag(streams []*stream) {
	now := mr.m.Now()
	mr.backlogs.review(now)
	var lag admission.Lag
	for _, s := range streams {
		if s.counted.writes.Len() > 0 {
			lag.Oldest = max(lag.Oldest, now.Sub(s.counted.writes.Front().at))
			lag.Silent = lag.Silent || !s.heardWithin(silentAfter)
		}
	}
	mr.admission.SetLag(lag)
}
