package mirror

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// marksPeriod is how often a node asks for the marks of those that share its shards, and so how
	// much a shard's lag jumps by when its leader dies.
	marksPeriod = 500 * time.Millisecond
	// rollCallLead is how long before each heartbeat a leader calls the roll, so that the heartbeat's mark is fresh.
	rollCallLead = 5 * time.Millisecond
)

// marks is what one copy of a shard knows of lag, in both directions. Marks are made by leaders, and
// kept by every copy of both regions, so that they outlive a leader and even a region.
type marks struct {
	shard  *shard.Shard
	opened machine.Instant
	// received is of the twin's log. delivered is of the outbox, for a twin that comes back knowing nothing.
	received, delivered trail
	// returning is set by an outage of this region, and lasts until lag is normal again (catchup.go).
	returning bool
	// drainBegan is since when lag has been long though the other region answers, or zero.
	drainBegan machine.Instant
	// seeder is the account of the last twin that greeted this node and could send a snapshot, and seederHeard is when.
	seeder      *ownership.Account
	seederHeard machine.Instant
}

func (k *marks) receive(m mark) { k.received.add(m, k.shard.Account().Inbox) }

func (k *marks) lag(now machine.Instant) time.Duration {
	return k.received.lag(k.shard.Account().Inbox, now)
}

// markOutbox makes a mark like those that the twin makes of this stream's heartbeats.
//
// A mark is dated when its maker last knew that it led, and not now. A leader that has been replaced
// believes for a moment that it leads, and would pass the log's old end off as news.
func (s *stream) markOutbox() {
	if outbox := s.shard.Account().Outbox; s.flowing() {
		s.marks.delivered.add(markOf(outbox, s.shard.LedAt()), &ownership.Log{Spans: outbox.Spans, End: s.delivered})
	}
}

// askMarks runs at every pulse. A node with a replica that has no mark asks each time, since the only one may be
// with a leader that is about to die.
func (mr *Mirror) askMarks() {
	asked, lacking := mr.m.Now(), false
	for _, k := range mr.copies {
		lacking = lacking || k.received.reached.at == 0
	}
	if !lacking && asked.Sub(mr.marksAsked) < marksPeriod {
		return
	}
	shards, _ := mr.placed()
	mr.marksAsked = asked
	for _, address := range sharers(mr.geography.Near(), shards) {
		if address != mr.m.Self().Peer {
			mr.near.Ask(address, &mirrorpb.MarksQuestion{}, asked.Add(marksPeriod), func(a *mirrorpb.MarksAnswer) { mr.takeMarks(a, asked) })
		}
	}
}

func (mr *Mirror) showMarks(_ machine.Sender, _ *mirrorpb.MarksQuestion, answer func(*mirrorpb.MarksAnswer)) {
	a := &mirrorpb.MarksAnswer{Clock: int64(mr.m.Now())}
	for _, id := range slices.Sorted(maps.Keys(mr.copies)) {
		k := mr.copies[id]
		a.Shards = append(a.Shards, &mirrorpb.ShardMarks{Shard: id, Received: k.received.reached.encode(), Delivered: k.delivered.reached.encode()})
	}
	answer(a)
}

func (mr *Mirror) takeMarks(a *mirrorpb.MarksAnswer, asked machine.Instant) {
	sent := dating{theirs: machine.Instant(a.GetClock()), ours: asked}
	for _, theirs := range a.GetShards() {
		if k := mr.copies[theirs.Shard]; k != nil {
			k.receive(sent.decode(theirs.Received))
			if m := sent.decode(theirs.Delivered); m.newerThan(k.delivered.reached) {
				k.delivered.reached = m
			}
		}
	}
}
