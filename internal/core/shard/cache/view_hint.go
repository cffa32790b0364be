package cache

import (
	"slices"
	"unsafe"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/system/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Gist is what every read asks of a shard's state, worked out once. To ask the state would be to follow six more
// pointers, to memory that changes with every batch.
type Gist struct {
	region, claimant                pb.Region
	readable, catchingUp, regaining bool
	terms                           Terms
}

// GistOf takes a state that may be nil.
func GistOf(a *ownership.ShardState) Gist {
	if a == nil {
		return Gist{}
	}
	return Gist{
		region: a.Region, claimant: a.Claimant,
		readable: a.Readable(), catchingUp: a.CatchingUp(), regaining: a.Regaining(),
		terms: Terms{
			Term: ownership.Term(a.Term), Forgotten: a.ForgottenTerm, TakeoverID: a.TakeoverId,
			EpochBumps: a.GetOutbox().GetEpochBumps(),
		},
	}
}

// CatchingUp is that of the view's state.
func (v *View) CatchingUp() bool { return v.Gist.catchingUp }

// IsRemote reports whether a region is the other one.
func (v *View) IsRemote(region pb.Region) bool { return region != v.Gist.region }

// Spans has the first position of each span of both logs. To find one in a log would be to follow a pointer at each
// step of the search.
type Spans struct{ east, west spans }

// spans has the last, which most records are of, in the view itself. Its offset is zero if there is none.
type spans struct {
	last   ownership.Position
	firsts []uint64
	starts []ownership.Position
}

// SpansOf takes a state that may be nil.
func SpansOf(a *ownership.ShardState) Spans {
	if a == nil {
		return Spans{}
	}
	spansOf := func(origin pb.Region) (s spans) {
		for _, span := range a.Log(origin).GetSpans() {
			s.last = a.Position(origin, span.First)
			s.firsts, s.starts = append(s.firsts, span.First), append(s.starts, s.last)
		}
		return s
	}
	return Spans{spansOf(pb.East), spansOf(pb.West)}
}

// Position is that of the view's state.
func (v *View) Position(origin pb.Region, offset uint64) ownership.Position {
	s := &v.Spans.east
	if origin == pb.West {
		s = &v.Spans.west
	}
	start := &s.last
	if offset < start.Offset {
		if after, _ := slices.BinarySearch(s.firsts, offset+1); after > 0 {
			start = &s.starts[after-1]
		}
	}
	if start.Offset == 0 || start.Offset > offset || start.Origin != origin {
		return v.ShardState.Position(origin, offset)
	}
	return ownership.Position{Origin: origin, Incarnation: start.Incarnation, Offset: offset, Term: start.Term, Key: start.Key}
}

// WantView asks the processor for what every read needs of the replica's view. It does not wait.
func (s *Shared) WantView() { cpucache.Want(s.Behind.Load(), int(unsafe.Offsetof(View{}.Takeovers))) }
