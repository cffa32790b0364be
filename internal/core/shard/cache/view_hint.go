package cache

import (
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

// Spans has the first position of each span of both logs, side by side. To find one in a log would be to follow a
// pointer at each step of the search.
type Spans struct{ east, west []ownership.Position }

// SpansOf takes a state that may be nil.
func SpansOf(a *ownership.ShardState) Spans {
	if a == nil {
		return Spans{}
	}
	startsOf := func(origin pb.Region) (starts []ownership.Position) {
		for _, span := range a.Log(origin).GetSpans() {
			starts = append(starts, a.Position(origin, span.First))
		}
		return starts
	}
	return Spans{startsOf(pb.East), startsOf(pb.West)}
}

// Position is that of the view's state.
func (v *View) Position(origin pb.Region, offset uint64) ownership.Position {
	starts := v.Spans.east
	if origin == pb.West {
		starts = v.Spans.west
	}
	for len(starts) > 0 && offset < starts[len(starts)-1].Offset {
		if half := len(starts) / 2; offset < starts[half].Offset {
			starts = starts[:half]
		} else {
			starts = starts[half : len(starts)-1]
		}
	}
	if len(starts) == 0 || !origin.Valid() {
		return v.ShardState.Position(origin, offset)
	}
	p := starts[len(starts)-1]
	p.Offset = offset
	return p
}

// WantView asks the processor for what every read needs of the replica's view. It does not wait.
func (s *Shared) WantView() { cpucache.Want(s.Behind.Load(), int(unsafe.Offsetof(View{}.Takeovers))) }
