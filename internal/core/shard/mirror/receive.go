package mirror

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

const (
	mostFresh = 1 << 14
	// recordBytes is about what a compressed record takes. It tells a bulk commit without decoding it.
	recordBytes = 320
)

// receiver proposes the peer shard's batches to the inbox, without waiting for each to be applied.
//
// It is the receiver that paces a drain, since its clients are those who feel it. It holds batches
// until they are admitted, and the sender's window does the rest. As many entries as the peer shard's
// clients are writing go by the live lane, and only the others by spare capacity. So however little
// is spare, a backlog shrinks.
type receiver struct {
	held     []*shardpb.Batch
	unread   []*shardpb.Batch  // come after those; see unread.go
	sentAt   []machine.Instant // for each of both, an instant before which it was not sent
	heldSize int
	awaiting bool // a turn in the live lane
	// accepted is the last offset of the batches that are held or proposed, if any are.
	accepted  uint64
	proposals int
	// largeHeld and largeProposed are the bytes of the large ones. advancedAt is when the first was accepted, or the last applied.
	largeHeld, largeProposed int
	advancedAt               machine.Instant
	// fresh counts the entries that the peer shard was seen to write, less those that went by the live lane.
	fresh uint64
	seen  lagProbe

	// acknowledged is the end of the inbox as the peer shard was last told.
	acknowledged uint64
	gap          *mirrorpb.Gap
}

// watch follows the end of the peer shard's log. What it wrote during a silence is backlog, unless it is little.
func (s *stream) watch(h lagProbe) {
	switch {
	case h.at.Sub(s.seen.at) > searchAfter:
		s.fresh, s.seen = 0, h
		if end := s.shard.ShardState().Inbox.End; end <= h.end && h.end <= end+shortBacklog {
			s.fresh = h.end - end
		}
	case h.end >= s.seen.end:
		s.fresh, s.seen = min(s.fresh+h.end-s.seen.end, mostFresh), h
	}
}

// missing counts the entries that the peer shard is known to have written, and that have not been applied here.
func (s *stream) missing() uint64 {
	return s.peerShardEnd - min(s.shard.ShardState().Inbox.End, s.peerShardEnd)
}

// expected returns the offset at which the next batch must start.
func (s *stream) expected() uint64 {
	if s.proposals > 0 || s.holding() {
		return s.accepted + 1
	}
	return s.shard.ShardState().Inbox.End + 1
}

func (s *stream) accept(b *mirrorpb.Beat, sent dating) {
	for _, batch := range b.Batches {
		if s.ended || s.shard.ShardState().Halted {
			return
		}
		expected := s.expected()
		if batch.First+uint64(len(batch.Entries)) <= expected {
			continue // it has nothing new, and a gap would have the sender repeat what is on its way
		}
		if batch.First != expected || s.holdsTooMuch() {
			s.gap = &mirrorpb.Gap{Attempt: b.Attempt, Expected: expected}
			s.peer.data.Kick()
			return
		}
		size := batch.SizeVT()
		fits := s.shard.Space().Room.Inbox >= int64(replica.DiskCopies*(s.mirror.heldBytes+size))
		// More batches that only wait would leave the node's other streams no room to accept any.
		s.lacksRoom = !fits || s.holding() && s.awaitsRoom()
		if s.lacksRoom {
			return // The peer shard keeps it, and sends it again. Should its own disks fill, it refuses its clients.
		}
		// A batch would have a shard that is claiming its tenants stop for all the rest.
		if s.mirror.lacksMemoryFor(size) || s.shard.Claiming() {
			s.fedAt = s.m.Now() // the path is not at fault
			return
		}
		if s.proposals == 0 && !s.holding() {
			s.advancedAt = s.m.Now()
		}
		s.accepted = expected + uint64(len(batch.Entries)) - 1
		s.heldSize, s.largeHeld = s.heldSize+size, s.largeHeld+ifLarge(size)
		s.mirror.heldBytes += size
		s.sentAt = append(s.sentAt, cmp.Or(sent.ours, s.m.Now()))
		s.hold(batch)
	}
}

// feed sees that the first batch that is held gets a turn, in the live lane or else in the node's drain.
func (s *stream) feed() {
	if !s.backlogged() {
		return
	}
	// What is still held when a takeover comes is stranded, so with the peer shard gone there is no waiting.
	if !s.takeFresh() && s.heardWithin(limits.PeerShardLostAfter) {
		s.mirror.drain()
		return
	}
	turns := s.mirror.admission.Live
	s.awaiting = true
	turns.Await(func() {
		// A turn is for so many bytes. Were it for one batch, a quiet shard would get one write through for each
		// few hundred of a flooded one's, and would fall further behind than that.
		for size := 0; len(s.held) > 0 && (size == 0 || size+s.held[0].SizeVT() <= batchBytes && s.takeFresh()); {
			size += s.held[0].SizeVT()
			s.proposeHeld(turns)
		}
		s.awaiting = false
		s.feed()
	})
}

// takeFresh reports whether the first batch that is held may go by the live lane, and if so counts it.
func (s *stream) takeFresh() bool {
	entries := uint64(len(s.held[0].Entries))
	if entries > s.fresh {
		return false
	}
	s.fresh -= entries
	return true
}

// backlogged reports whether the stream holds batches that there is room for, and is not about to propose one in the live lane.
func (s *stream) backlogged() bool { return len(s.held) > 0 && !s.awaiting && !s.awaitsRoom() }

func (s *stream) proposeHeld(turns *admission.TurnQueue) {
	batch, size := s.held[0], s.held[0].SizeVT()
	s.held[0], s.held, s.heldSize = nil, s.held[1:], s.heldSize-size
	s.mirror.heldBytes -= size
	batch.LateSeconds, s.sentAt = uint64(s.m.Now().Sub(s.sentAt[0])/time.Second), s.sentAt[1:]
	cost := admission.CostOf(max(len(batch.Entries), size/recordBytes), size)
	s.proposals++
	if turns == s.mirror.admission.Spare {
		s.mirror.entryCost.add(cost, len(batch.Entries))
	}
	if batch.StrandedBy != 0 {
		s.mirror.noteFiled(size)
	}
	s.largeHeld, s.largeProposed = s.largeHeld-ifLarge(size), s.largeProposed+ifLarge(size)
	turns.Begin(cost)
	s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Batch{Batch: batch}}, func(r shard.Result) {
		s.proposals--
		s.largeProposed, s.advancedAt = s.largeProposed-ifLarge(size), s.m.Now()
		if r.Response != nil {
			s.dropHeld() // they would be refused too
		}
		turns.End(cost, r.Took)
	})
}

func (s *stream) dropHeld() {
	s.mirror.heldBytes -= s.heldSize
	s.held, s.unread, s.sentAt, s.heldSize, s.largeHeld = nil, nil, nil, 0, 0
}

// proposeSpare proposes a command once the node has capacity to spare for it.
func (s *stream) proposeSpare(cost admission.Cost, c *shardpb.Command, done func(shard.Result)) {
	turns := s.mirror.admission.Spare
	turns.Await(func() {
		if s.ended {
			return
		}
		turns.Begin(cost)
		s.shard.Propose(c, func(r shard.Result) {
			turns.End(cost, r.Took)
			done(r)
		})
	})
}
