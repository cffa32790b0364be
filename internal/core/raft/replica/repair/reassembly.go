package repair

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Reassembly copies what can be read of a group's checkpoints, when they cannot be merged. It reads the first donor's.
// Where that is damaged it notes a hole, and takes what the next donor has there.
type Reassembly struct {
	// Applied is that of the reassembled state, and is complete once that is Done.
	Applied *replicapb.Applied
	// Unsent is shown each key that is copied.
	Unsent Checklist

	// donors are in order of preference.
	donors []Donor
	to     Copy
	// todo is a stack, with the lowest keys on top. The last stretch that was asked for has left it.
	todo  []stretch
	asked stretch
	// overruns are pairs from beyond a stretch, which wait for their place in the order.
	overruns map[string][]byte
	holes    Holes
}

// Checklist is shown the keys of a reassembled replica, and says whether they include all that must be handed over.
type Checklist interface {
	// See takes the keys in order. The value is nil if it is damaged, and a sound copy of that key may follow.
	See(key, value []byte)
	Complete() bool
	// Holdings are the other region's, in the form that a replica.Auditor takes.
	Holdings() []byte
	// Entrusted describes what the replica need not have, because the other region has it. The state machine finds it
	// in Holes.
	Entrusted() []byte
}

// Donor is a replica, with its last checkpoint if it can tell which that is.
type Donor struct {
	Node string
	// Followed says that the log of the replica that reassembles goes on from that checkpoint.
	Followed bool
	*replicapb.RepairReply
}

// LastSummary returns the summary of the checkpoint, or else the one in the log.
func (d Donor) LastSummary() []byte {
	if d.Saved != nil {
		return d.Saved.Summary
	}
	return d.Summary
}

// stretch is a range of keys that is to come from one donor.
type stretch struct {
	engine.Range
	donor int
	// overrun takes one key more. Replicas may group the same items under different keys, and none must fall between
	// two donors.
	overrun bool
}

// flaws ranks a donor, the best lowest.
//
// A checkpoint that the log follows goes first, and the oldest of those: the log brings all that it lacks, and what
// fills its holes is no older than it. Otherwise the newest does. One that cannot be told is not older than its own
// log's base.
func (d Donor) flaws() uint64 {
	const damaged, abandoned = 1 << 60, 1 << 61
	rank := d.Saved.GetIndex()
	if !d.Followed {
		if d.Saved == nil && d.IndexDamaged && !d.Abandoned {
			rank = damaged
		}
		return math.MaxUint64 - rank
	}
	if d.IndexDamaged {
		rank |= damaged
	}
	if d.Abandoned {
		rank |= abandoned
	}
	return rank
}

// NewReassembly plans the copy of a range of keys. The state gets own as its Applied if the log follows no checkpoint.
// unsent lists what replicas with some summaries had, and the other region lacks.
func NewReassembly(
	donors []Donor, own *replicapb.Applied, keys engine.Range, to Copy, unsent func(summaries [][]byte) Checklist,
) *Reassembly {
	slices.SortStableFunc(donors, func(a, b Donor) int { return cmp.Compare(a.flaws(), b.flaws()) })
	base := donors[0]
	r := &Reassembly{
		Applied: own.CloneVT(), donors: donors, to: to, todo: []stretch{{Range: keys}}, overruns: map[string][]byte{},
	}
	if base.Followed {
		r.Applied = base.Saved.CloneVT()
	}
	r.Applied.Summary = base.LastSummary()
	r.Applied.Reassembled = true
	r.Applied.Extents = nil
	r.holes.Everywhere = !base.Followed || base.Abandoned || base.Saved.Marker != nil
	// The log has all that came after a checkpoint which it follows. Otherwise any replica's may have had the last
	// entries.
	summaries := [][]byte{base.LastSummary()}
	for _, d := range donors[1:] {
		if !base.Followed && !d.Abandoned {
			summaries = append(summaries, d.LastSummary())
		}
	}
	r.Unsent = unsent(summaries)
	r.holes.Entrusted = r.Unsent.Entrusted()
	return r
}

// Base returns the node whose checkpoint is read first.
func (r *Reassembly) Base() string { return r.donors[0].Node }

// Done reports whether no piece is left to ask for.
func (r *Reassembly) Done() bool { return len(r.todo) == 0 }

// Next returns the piece to ask for, and whom to ask. Take must have its reply before the next call.
func (r *Reassembly) Next() (donor string, _ *replicapb.PieceRequest) {
	s := r.todo[len(r.todo)-1]
	r.todo, r.asked = r.todo[:len(r.todo)-1], s
	return r.donors[s.donor].Node, &replicapb.PieceRequest{Start: s.Start, End: s.End, Overrun: s.overrun}
}

// Finish ends the copy with its Holes, under a key that is after all the others. It blocks.
func (r *Reassembly) Finish(holesKey []byte) {
	r.catchUp(holesKey)
	r.to.Set(holesKey, r.holes.Encode())
}

// Take copies a piece, and notes what is left of its stretch. It blocks.
func (r *Reassembly) Take(reply *replicapb.RepairReply) error {
	s, piece := r.asked, reply.GetPiece()
	if piece == nil || reply.Saved.GetIndex() != r.donors[s.donor].Saved.GetIndex() {
		return errDonorChanged
	}
	for d := (codec.Decoder{Rest: piece.Pairs}); len(d.Rest) > 0; {
		if key, value := d.Bytes(), d.Bytes(); bytes.Compare(key, s.End) < 0 {
			r.catchUp(key)
			r.set(key, value)
		} else {
			r.overruns[string(key)] = value
		}
	}
	read := s.Range
	if len(piece.Next) > 0 && bytes.Compare(piece.Next, s.End) < 0 {
		r.todo = append(r.todo, stretch{engine.Range{Start: piece.Next, End: s.End}, s.donor, s.overrun})
		read.End = piece.Next
	}
	if hole := (engine.Range{Start: piece.HoleStart, End: piece.Next}); len(hole.Start) > 0 {
		read.End = hole.Start
		if bytes.Equal(hole.End, after(hole.Start)) {
			r.Unsent.See(hole.Start, nil)
		}
		if s.donor == 0 {
			r.holes.Ranges = append(r.holes.Ranges, hole)
		}
		if s.donor+1 < len(r.donors) {
			r.todo = append(r.todo, stretch{hole, s.donor + 1, !bytes.Equal(hole.End, after(hole.Start))})
		}
	}
	for _, e := range ExtentsOf(reply.Saved, read) {
		all := r.Applied.Extents
		if n := len(all) - 1; n >= 0 && bytes.Equal(all[n].End, e.Start) && bytes.Equal(all[n].Summary, e.Summary) {
			all[n].End = e.End
		} else {
			r.Applied.Extents = append(all, e)
		}
	}
	return nil
}

func (r *Reassembly) set(key, value []byte) {
	r.to.Set(key, value)
	r.Unsent.See(key, value)
}

// catchUp copies the overruns that come before a key. Those are of another checkpoint than their neighbours, so each is
// a hole.
func (r *Reassembly) catchUp(key []byte) {
	if len(r.overruns) > 0 {
		delete(r.overruns, string(key))
		for _, early := range slices.Sorted(maps.Keys(r.overruns)) {
			if early < string(key) {
				r.set([]byte(early), r.overruns[early])
				r.holes.Ranges = append(r.holes.Ranges, engine.Range{Start: []byte(early), End: after([]byte(early))})
				delete(r.overruns, early)
			}
		}
	}
}
