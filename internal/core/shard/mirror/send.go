package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// batchBytes bounds one commit of the peer shard's, and so how long its clients wait behind one.
	batchBytes = 16 << 10
	// tailBytes bounds what a stream keeps in memory to send.
	tailBytes = 2 << 20
	// At least fetchBytes of a backlog are read at a time. Its window starts there, or a heal would have every
	// stream read a whole one at once. More is read as more is delivered, and as the window grows: each read waits for the
	// disk and for a turn of the loop, and small ones would never fill the window, which then could not grow.
	fetchBytes, mostFetchBytes = 4 * batchBytes, 32 * batchBytes
	fetchesPerWindow           = 8
	// shortBacklog is the entries that a change of leader may leave. They are sent and taken like new ones.
	shortBacklog = 1024
	// askAfter is how long a stream waits for an acknowledgement before it asks whether anything was lost.
	askAfter = 2 * time.Second
)

// sender ships the outbox. It sends ahead of acknowledgements, and goes back only when the peer shard
// reports a gap or has a new leader. It never skips: the peer shard takes only the next offset.
type sender struct {
	// delivered is how far the peer shard's inbox is known to reach, and next is the first offset not yet sent.
	delivered, next uint64
	attempt         uint64
	flights         []flight
	flying          int
	backlogWindow   int // bytes
	link            linkWindow
	progressed      machine.Instant

	// tail is the outbox's newest entries, so that a stream that keeps up never reads the store.
	tail     [][]byte
	tailSize int
	fetching bool
	fetched  []*shardpb.Batch
	// bytesPerCost is that of the last entries that were fetched, or zero.
	bytesPerCost int
	// wanted is the size of a large batch that waits for room, and allotted is what is reserved for one that is being fetched. See largebatches.go.
	wanted, allotted int
	waiters          []waiter
	counted          counted
	// askedAtEnd is the end of the outbox at the last KeptUpSinceAsked, or zero.
	askedAtEnd uint64
}

type flight struct {
	last uint64
	size int
	// takesRoomUntil is set for a batch that had a turn as a large one.
	takesRoomUntil machine.Instant
}

func (s *stream) resetSender() {
	waiters := s.waiters
	s.counted.forget(s.m.Now())
	s.sender = sender{delivered: s.shard.KnownDelivered(), attempt: s.attempt + 1, fetching: s.fetching}
	for _, w := range waiters {
		w.done(false)
	}
}

// hearInbox learns how far the peer shard has this outbox. Its word counts only within this term: past a
// cut the peer shard takes entries too, but into its ledger.
func (s *stream) hearInbox(term uint64, open bool, incarnation, end uint64) {
	a, was := s.shard.ShardState(), s.agreed
	open = open && !s.judgement.Forked
	if was && term == a.Term && open && end < s.delivered && end >= a.Outbox.Trimmed {
		return // overtaken by a later word; if the peer shard has really gone back, it reports a gap
	}
	s.agreed = term == a.Term && open && a.Readable() && a.Outbox.Has(incarnation, end) && end >= a.Outbox.Trimmed
	if !s.agreed {
		return
	}
	if end > s.delivered {
		s.progressed = s.m.Now()
	}
	if !was {
		s.backlogWindow = fetchBytes
		if a.Outbox.End-end <= shortBacklog {
			s.backlogWindow = leastWindowBytes
		}
		s.mirror.Reconciled(s.shard.ID)
	}
	s.delivered = end
	if s.next <= end {
		s.rewind(end + 1)
	} else if !was {
		s.askForGap()
	}
	s.land(end)
	s.shard.Delivered(end)
	s.mirror.grantLarge()
	s.release()
	if s.next <= a.Outbox.End {
		s.peer.data.Kick()
	}
}

// land ends the flights that the peer shard has applied.
func (s *stream) land(end uint64) {
	bytes := 0
	for len(s.flights) > 0 && s.flights[0].last <= end {
		bytes += s.flights[0].size
		s.flights = s.flights[1:]
	}
	if bytes == 0 {
		return
	}
	s.flying -= bytes
	s.link.deliver(bytes, s.m.Now())
	if !s.counted.keepsUp {
		s.mirror.backlogs.deliver(uint64(bytes), s.m.Now())
	}
}

// hearAppetite comes before hearInbox. A peer shard that holds batches has lost none, and one that has run
// out of them could take more.
func (s *stream) hearAppetite(b *mirrorpb.Beat) {
	if b.Holding {
		s.progressed = s.m.Now()
	} else if b.InboxEnd > s.delivered && s.flying >= s.backlogWindow {
		s.backlogWindow = min(2*s.backlogWindow, s.window())
	}
}

func (s *stream) hearGap(gap *mirrorpb.Gap) {
	if a := s.shard.ShardState(); gap != nil && gap.Attempt == s.attempt && s.agreed && gap.Expected > a.Outbox.Trimmed && gap.Expected <= a.Outbox.End+1 {
		s.delivered = min(s.delivered, gap.Expected-1)
		s.rewind(gap.Expected)
		s.peer.data.Kick()
	}
}

func (s *stream) rewind(to uint64) {
	s.attempt++
	s.next, s.flights, s.flying, s.fetched, s.progressed = to, nil, 0, nil, s.m.Now()
}

// watchFlights runs at every heartbeat.
func (s *stream) watchFlights() {
	s.release()
	if !s.flowing() {
		s.agreed = false // until the peer shard's next word
	} else if s.m.Now().Sub(s.progressed) > askAfter {
		s.askForGap()
	}
}

// askForGap sends an empty batch behind all that is in flight. If any of that was lost, the peer shard reports a gap.
//
// Silence alone is no reason to send entries again. Say twelve streams have 1 MB each on a link that carries
// 1 MB a second. The last waits 12 s for its acknowledgement. If each sent its megabyte again every 2 s, the
// queue would grow six times as fast as it drained, and hold nothing but repeats.
func (s *stream) askForGap() {
	if s.next > s.delivered+1 {
		s.fetched, s.progressed = append(s.fetched, &shardpb.Batch{First: s.next}), s.m.Now()
		s.peer.data.Kick()
	}
}

// keep adds newly applied entries to the tail.
func (s *stream) keep(appended [][]byte) {
	bytes := 0
	for _, entry := range appended {
		bytes += len(entry)
	}
	s.tail = append(s.tail, appended...)
	s.tailSize += bytes
	if !s.counted.keepsUp && s.flowing() {
		s.mirror.backlogs.written += uint64(bytes)
	}
	for s.tailSize > tailBytes {
		s.dropTail(1)
	}
	// In a cut the tails would be half of the node's objects, and double the time of each garbage collection.
	if max(s.next, s.delivered)+shortBacklog+uint64(len(s.tail)) <= s.shard.ShardState().Outbox.End {
		s.tail, s.tailSize = nil, 0
	}
}

func (s *stream) dropTail(n int) {
	for _, entry := range s.tail[:n] {
		s.tailSize -= len(entry)
	}
	clear(s.tail[:n])
	s.tail = s.tail[n:]
}

// ship returns the batches to send now.
func (s *stream) ship() (batches []*shardpb.Batch) {
	if !s.flowing() {
		return nil
	}
	batches, s.fetched = s.fetched, nil
	a, window := s.shard.ShardState(), s.window()
	for s.next <= a.Outbox.End && s.flying < window {
		if s.behindTail() {
			s.fetch()
			break
		}
		s.dropTail(len(s.tail) - int(a.Outbox.End+1-s.next))
		b := s.launch(s.tail, 0)
		batches = append(batches, b)
		s.dropTail(len(b.Entries))
	}
	return batches
}

// launch makes a batch of the first of the entries that come next, and counts it as in flight.
func (s *stream) launch(entries [][]byte, strandedBy uint64) *shardpb.Batch {
	n := 0
	for size := 0; n < len(entries) && size < batchBytes; n++ {
		size += len(entries[n])
	}
	b := s.shard.NewBatch(s.next, slices.Clone(entries[:n]))
	b.StrandedBy, b.InboxKey = strandedBy, s.peerShardInboxKey
	if len(s.flights) == 0 {
		s.progressed = s.m.Now()
	}
	s.next += uint64(len(b.Entries))
	f := flight{last: s.next - 1, size: b.SizeVT()}
	s.flights, s.flying = append(s.flights, f), s.flying+f.size
	return b
}

// fetch reads more of a backlog from the store.
func (s *stream) fetch() {
	if s.fetching || s.wanted > 0 || s.flying >= min(s.backlogWindow, s.window()) {
		return
	}
	s.fetching = true
	bytes := min(max(s.link.bytes(s.m.Now())/fetchesPerWindow, s.backlogWindow-s.flying, fetchBytes), mostFetchBytes)
	if wait := s.awaitSendingPace(bytes); wait > 0 {
		s.m.After(wait, func() { s.fetchNow(bytes) })
	} else {
		s.fetchNow(bytes)
	}
}

func (s *stream) fetchNow(bytes int) {
	var batch *shardpb.Batch
	attempt, first := s.attempt, s.next
	s.mirror.readers.read(func() { batch = s.shard.ReadBatch(first, bytes) }, func() {
		usable := batch != nil && s.flowing()
		send := usable && attempt == s.attempt && first == s.next && s.hasTurnFor(largeBytes(batch.Entries))
		if s.fetching, s.allotted = false, 0; !usable {
			return
		}
		s.noteFetched(batch)
		if send {
			for s.next-first < uint64(len(batch.Entries)) {
				s.fetched = append(s.fetched, s.launch(batch.Entries[s.next-first:], batch.StrandedBy))
				s.flights[len(s.flights)-1].takeRoom(s.m.Now())
			}
		}
		s.peer.data.Kick()
		if s.behindTail() {
			s.fetch()
		}
	})
}

func (s *stream) behindTail() bool {
	return s.next+uint64(len(s.tail)) <= s.shard.ShardState().Outbox.End
}
