package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/admission"
	"tidewell.dev/homeport/internal/core/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	seedPatience = 10 * time.Second
	// keysPerWrite of a snapshot cost about as much as one write.
	keysPerWrite = 4
)

// seeding is both ends of a re-seed. The shard that needs one drives it, a question at a time, and
// starts over if anything goes wrong.
type seeding struct {
	reseeding bool

	// At the ruler.
	snapshot *shard.Snapshot
	reading  bool
	asked    machine.Instant
}

// reseed starts a re-seed if the shard needs one and none is under way.
func (s *stream) reseed() {
	if s.snapshot != nil && s.m.Now().Sub(s.asked) > seedPatience {
		s.closeSnapshot()
	}
	if !s.reseeding && s.needsSeed() {
		s.reseeding = true
		s.salvage(s.shard.Account().Term, s.mirror.region, s.shard.State().Common+1)
	}
}

func (s *stream) needsSeed() bool {
	return !s.ended && s.shard.Account().Phase >= ownership.Phase_PHASE_SALVAGING && s.heardWithin(lostAfter)
}

// salvage hands the outbox over from an offset on, then what the ruler has forgotten of its own log,
// and then asks for the snapshot.
func (s *stream) salvage(term uint64, origin pb.Region, first uint64) {
	if first > s.shard.Account().Log(origin).End {
		if origin == s.mirror.region {
			s.salvage(term, origin.Other(), s.shard.State().InboxCommon+1)
		} else {
			s.pull(term, 0)
		}
		return
	}
	var salvage *shardpb.Salvage
	var ok bool
	s.m.Go(func() { salvage, ok = s.shard.ReadSalvage(origin, first) }, func() {
		if !ok || len(salvage.Entries) == 0 {
			s.reseeding = false
			return
		}
		s.ask(&mirrorpb.SeedQuestion{Term: term, Salvage: salvage}, func(*shardpb.Seed) {
			s.salvage(term, origin, first+uint64(len(salvage.Entries)))
		})
	})
}

func (s *stream) pull(term, snapshot uint64) {
	s.ask(&mirrorpb.SeedQuestion{Term: term, Snapshot: snapshot}, func(piece *shardpb.Seed) {
		cost := admission.CostOf(len(piece.GetKeys())/keysPerWrite, piece.SizeVT())
		s.proposeSpare(cost, &shardpb.Command{Body: &shardpb.Command_Seed{Seed: piece}}, func(r shard.Result) {
			if r.Response != nil || piece.GetState() != nil {
				s.reseeding = false
				return
			}
			s.pull(term, piece.GetSnapshot())
		})
	})
}

// ask calls next with the ruler's answer, or ends this attempt at a re-seed.
func (s *stream) ask(q *mirrorpb.SeedQuestion, next func(*shardpb.Seed)) {
	wanted := func() bool { return s.needsSeed() && s.shard.Account().Term == q.Term }
	if s.reseeding = wanted(); !s.reseeding {
		return
	}
	q.Shard = s.shard.ID
	s.mirror.seeds.Ask(s.peer.address, q, s.m.Now().Add(seedPatience/2), func(a *mirrorpb.SeedAnswer) {
		if s.reseeding = a != nil && !a.Refused && (q.Salvage != nil || a.Piece != nil) && wanted(); s.reseeding {
			next(a.Piece)
		}
	})
}

func (mr *Mirror) serveSeed(_ machine.Sender, q *mirrorpb.SeedQuestion, answer func(*mirrorpb.SeedAnswer)) {
	s := mr.stream(q.Shard)
	switch {
	case s == nil || s.shard.Account().Term != q.Term || !s.shard.Account().CutOpen() || !s.shard.Account().Writable():
		answer(&mirrorpb.SeedAnswer{Refused: true})
	case q.Salvage != nil:
		cost := admission.CostOf(len(q.Salvage.Entries), q.Salvage.SizeVT())
		s.proposeSpare(cost, &shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: q.Salvage}}, func(r shard.Result) {
			answer(&mirrorpb.SeedAnswer{Refused: r.Response != nil})
		})
	case s.reading || q.Snapshot != 0 && (s.snapshot == nil || s.snapshot.ID != q.Snapshot):
		answer(&mirrorpb.SeedAnswer{Refused: true})
	default:
		if q.Snapshot == 0 {
			s.closeSnapshot()
			s.snapshot = s.shard.Snapshot()
		}
		s.servePiece(answer)
	}
}

func (s *stream) servePiece(answer func(*mirrorpb.SeedAnswer)) {
	snapshot := s.snapshot
	s.reading, s.asked = true, s.m.Now()
	var piece *shardpb.Seed
	var ok bool
	s.mirror.readers.read(func() { piece, ok = snapshot.Next() }, func() {
		s.reading = false
		answer(&mirrorpb.SeedAnswer{Refused: !ok, Piece: piece})
		if (!ok || piece.State != nil) && s.snapshot == snapshot {
			s.closeSnapshot()
		}
	})
}

func (s *stream) closeSnapshot() {
	if s.snapshot != nil {
		s.snapshot.Close()
		s.snapshot = nil
	}
}
