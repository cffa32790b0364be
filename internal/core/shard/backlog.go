package shard

import (
	"math"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// A shard's backlog is the entries of its outbox above the undo floor, with their undos. Every replica counts what
// that takes on its disk, and what it would take if a takeover stranded it. mirror/account.go adds up a node's.
//
// The count is kept in parts, so that it stays true as the floor rises through a backlog whose entries differ in size.
// Within a part they are taken to be alike. It is an estimate, which no command's effect depends on, and replicas need
// not agree on it. Each tick stores the leader's, for the replicas that start later to go on from.

// backlog belongs to the loop.
type backlog struct {
	// parts are in the order of the outbox. The first begins after the offset floor.
	parts []*shardpb.BacklogPart
	floor uint64
	held  int64 // by all parts
}

// load begins with the parts that the last tick stored. Later entries are taken to be like the last of those.
func (b *backlog) load(state *shardpb.State) {
	a := state.ShardState
	*b = backlog{floor: state.GetBacklog().GetFloor()}
	for _, part := range state.GetBacklog().GetParts() {
		b.parts = append(b.parts, part.CloneVT())
		b.held += part.Held
	}
	if len(b.parts) == 0 {
		b.floor = a.UndoFloor
		if state.DeliveredBeforeAbandoning == nil { // All that is known below release.Rolling.
			b.add(a.Outbox.End, apply.BacklogSize{Held: int64(state.OwedBytes)})
		}
	} else if end := b.end(); end < a.Outbox.End {
		last := len(b.parts) - 1
		b.add(a.Outbox.End, portion(b.parts[last], a.Outbox.End-end, end-b.start(last)))
	}
	b.follow(a)
}

// add counts the entries that have come since the last that it counted.
func (b *backlog) add(through uint64, size apply.BacklogSize) {
	if through <= b.end() {
		return
	}
	if n := len(b.parts); n == 0 || b.parts[n-1].Held >= max(apply.LeastPartBytes, b.held/apply.PartShare) {
		b.parts = append(b.parts, &shardpb.BacklogPart{})
	}
	last := b.parts[len(b.parts)-1]
	last.Through = through
	last.Held += size.Held
	last.Growth += size.Growth
	b.held += size.Held
}

// follow drops what the undo floor has passed, and everything if a re-seed has shortened the outbox.
func (b *backlog) follow(a *ownership.ShardState) {
	if a.UndoFloor >= b.end() || a.Outbox.End < b.end() {
		b.parts, b.held = b.parts[:0], 0
		b.floor = a.UndoFloor
		return
	}
	for b.floor < a.UndoFloor {
		first := b.parts[0]
		through := min(first.Through, a.UndoFloor)
		passed := portion(first, through-b.floor, first.Through-b.floor)
		first.Held -= passed.Held
		first.Growth -= passed.Growth
		b.held -= passed.Held
		b.floor = through
		if through == first.Through {
			b.parts = b.parts[1:]
		}
	}
}

// start returns the offset after which a part begins.
func (b *backlog) start(part int) uint64 {
	if part == 0 {
		return b.floor
	}
	return b.parts[part-1].Through
}

func (b *backlog) end() uint64 { return b.start(len(b.parts)) }

// portion returns the size of so many entries, of a part that has so many in all.
func portion(part *shardpb.BacklogPart, entries, of uint64) apply.BacklogSize {
	scaled := func(bytes int64) int64 { return int64(float64(bytes) * (float64(entries) / float64(of))) }
	return apply.BacklogSize{Held: scaled(part.Held), Growth: scaled(part.Growth)}
}

// between returns the size of the entries after one offset, through another.
func (b *backlog) between(after, through uint64) (size apply.BacklogSize) {
	for i, part := range b.parts {
		start := b.start(i)
		if from, to := max(after, start), min(through, part.Through); from < to {
			some := portion(part, to-from, part.Through-start)
			size.Held += some.Held
			size.Growth += some.Growth
		}
	}
	return size
}

// BacklogBytes returns what the shard's backlog holds of this node's disk.
func (s *Shard) BacklogBytes() int64 { return s.backlog.held }

// Unfiled returns the size of the entries that a rejoin has yet to undo, or would have to if it began now.
func (s *Shard) Unfiled() apply.BacklogSize {
	outbox := s.ShardState().Outbox
	if stranding, offset := outbox.NextToUndo(); stranding != nil {
		return s.backlog.between(0, offset)
	}
	return s.backlog.between(lastStranded(outbox), math.MaxUint64)
}

// nextToUndoBytes returns what the next so many entries that a rejoin undoes hold.
func (s *Shard) nextToUndoBytes(entries uint32) int64 {
	_, offset := s.ShardState().Outbox.NextToUndo()
	return s.backlog.between(offset-min(uint64(entries), s.ToUndo()), offset).Held
}

// HandsOverStranded reports whether the other region has yet to get some entries that a rejoin has undone.
func (s *Shard) HandsOverStranded() bool {
	a := s.ShardState()
	return a.Phase == ownership.Phase_PHASE_SOUND && a.UndoFloor < lastStranded(a.Outbox)
}

// lastStranded leaves out the strandings of the entries that a re-seed has replaced, whose offsets are used again.
func lastStranded(outbox *ownership.Log) (offset uint64) {
	for _, s := range outbox.Strandings {
		if outbox.Has(s.Incarnation, s.Last) {
			offset = max(offset, s.Last)
		}
	}
	return offset
}

// backlogToStore returns the count for a tick to carry, or nil if it is too small to matter.
func (s *Shard) backlogToStore() *shardpb.Backlog {
	if s.backlog.held < apply.LeastPartBytes || s.Level() < release.Rolling {
		return nil
	}
	return &shardpb.Backlog{Floor: s.backlog.floor, Parts: s.backlog.parts}
}
