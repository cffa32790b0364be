package mirror

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

// offer is a snapshot that the survivor is sending. It is read in order, as far as any question has reached. Questions may
// be lost or repeated, so a piece is kept until the peer shard says that it has arrived.
type offer struct {
	snapshot *shard.Snapshot
	kept     map[uint64]*shardpb.Seed
	awaited  map[uint64]func(*mirrorpb.SeedAnswer)
	// finished says that the last piece has been read.
	reading, finished bool
	// next is the number of the first piece that has not been read.
	next uint64
}

func (mr *Mirror) serveSeed(_ machine.Sender, q *mirrorpb.SeedQuestion, answer func(*mirrorpb.SeedAnswer)) {
	s := mr.stream(q.Shard)
	switch {
	case s == nil || !s.granted():
		answer(&mirrorpb.SeedAnswer{Refused: true})
	case s.shard.ShardState().Term != q.Term || !s.shard.ShardState().ForkOpen() || !s.shard.ShardState().Writable():
		answer(&mirrorpb.SeedAnswer{Refused: true})
	case q.Salvage != nil:
		s.heldSalvage = &heldSalvage{Salvage: q.Salvage, size: q.Salvage.SizeVT(), answer: answer}
		s.fileSalvage()
	default:
		s.servePiece(q, answer)
	}
}

// heldSalvage is a part of a salvage that has yet to be proposed. The peer shard sends one at a time.
type heldSalvage struct {
	*shardpb.Salvage
	size   int
	answer func(*mirrorpb.SeedAnswer)
}

// fileSalvage proposes the part that is held, once there is capacity and room for it.
func (s *stream) fileSalvage() {
	held, turns := s.heldSalvage, s.mirror.admission.Spare
	if held == nil || !s.mayFile(held.size) {
		return
	}
	turns.Await(func() {
		if s.heldSalvage != held || !s.mayFile(held.size) {
			return
		}
		s.heldSalvage = nil
		cost, before := admission.CostOf(len(held.Entries), held.size), s.shard.ShardState().SalvagedAt
		turns.Begin(cost)
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: held.Salvage}}, func(r shard.Result) {
			turns.End(cost, r.Took)
			if s.shard.ShardState().SalvagedAt != before { // Each attempt at a re-seed repeats the whole salvage.
				s.mirror.noteFiled(held.size)
			}
			held.answer(&mirrorpb.SeedAnswer{Refused: r.Response != nil})
		})
	})
}

func (s *stream) servePiece(q *mirrorpb.SeedQuestion, answer func(*mirrorpb.SeedAnswer)) {
	if q.Snapshot == 0 && (s.offer == nil || !s.offer.reading) {
		s.closeSnapshot()
		s.offer = &offer{
			snapshot: s.shard.Snapshot(s.mirror.config.SnapshotPieceBytes),
			kept:     map[uint64]*shardpb.Seed{},
			awaited:  map[uint64]func(*mirrorpb.SeedAnswer){},
		}
	} else if s.offer == nil || s.offer.snapshot.ID != q.Snapshot {
		answer(&mirrorpb.SeedAnswer{Refused: true})
		return
	}
	o := s.offer
	s.asked = s.m.Now()
	maps.DeleteFunc(o.kept, func(number uint64, _ *shardpb.Seed) bool { return number < q.Arrived })
	switch {
	case o.kept[q.Piece] != nil:
		answer(&mirrorpb.SeedAnswer{Piece: o.kept[q.Piece]})
	case q.Piece < o.next || q.Piece >= min(q.Arrived, o.next)+mostPiecesAhead:
		answer(&mirrorpb.SeedAnswer{Refused: true})
	default: // A question for a piece beyond the last is never answered.
		o.awaited[q.Piece] = answer
		s.readPiece(o)
	}
}

func (s *stream) readPiece(o *offer) {
	if o.reading || o.finished || len(o.awaited) == 0 {
		return
	}
	o.reading = true
	var piece *shardpb.Seed
	var ok bool
	s.mirror.readers.read(func() { piece, ok = o.snapshot.Next() }, func() {
		o.reading = false
		switch {
		case s.offer != o:
			o.refuseAll()
		case !ok:
			o.refuseAll()
			s.closeSnapshot()
		default:
			o.send(piece)
			s.readPiece(o)
		}
	})
}

func (o *offer) send(piece *shardpb.Seed) {
	o.kept[o.next] = piece
	if answer := o.awaited[o.next]; answer != nil {
		answer(&mirrorpb.SeedAnswer{Piece: piece})
	}
	delete(o.awaited, o.next)
	o.next++
	if piece.State != nil {
		o.finished = true
		o.snapshot.Close()
	}
}

func (o *offer) refuseAll() {
	for _, number := range slices.Sorted(maps.Keys(o.awaited)) {
		o.awaited[number](&mirrorpb.SeedAnswer{Refused: true})
	}
}

// Close releases the snapshots that are being sent, since the store cannot close while one is open.
func (mr *Mirror) Close() {
	for _, s := range mr.streams {
		s.closeSnapshot()
	}
}

func (s *stream) closeSnapshot() {
	if s.offer != nil && !s.offer.finished {
		s.offer.snapshot.Close()
	}
	s.offer = nil
}
