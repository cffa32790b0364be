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
	// These are the first positions of each log's last span, which most records are of.
	east, west ownership.Position
}

// GistOf takes a state that may be nil.
func GistOf(a *ownership.ShardState) Gist {
	if a == nil {
		return Gist{}
	}
	headOf := func(origin pb.Region) ownership.Position {
		if spans := a.Log(origin).GetSpans(); len(spans) > 0 {
			return a.Position(origin, spans[len(spans)-1].First)
		}
		return ownership.Position{}
	}
	return Gist{
		region: a.Region, claimant: a.Claimant,
		readable: a.Readable(), catchingUp: a.CatchingUp(), regaining: a.Regaining(),
		terms: Terms{
			Term: ownership.Term(a.Term), Forgotten: a.ForgottenTerm, TakeoverID: a.TakeoverId,
			EpochBumps: a.GetOutbox().GetEpochBumps(),
		},
		east: headOf(pb.East), west: headOf(pb.West),
	}
}

// CatchingUp is that of the view's state.
func (v *View) CatchingUp() bool { return v.Gist.catchingUp }

// IsRemote reports whether a region is the other one.
func (v *View) IsRemote(region pb.Region) bool { return region != v.Gist.region }

// Position is that of the view's state.
func (v *View) Position(origin pb.Region, offset uint64) ownership.Position {
	head := &v.Gist.east
	if origin == pb.West {
		head = &v.Gist.west
	}
	if head.Offset == 0 || head.Origin != origin || offset < head.Offset {
		return v.ShardState.Position(origin, offset)
	}
	return ownership.Position{Origin: origin, Incarnation: head.Incarnation, Offset: offset, Term: head.Term, Key: head.Key}
}

// WantView asks the processor for what every read needs of the replica's view. It does not wait.
func (s *Shared) WantView() { cpucache.Want(s.Behind.Load(), int(unsafe.Offsetof(View{}.Takeovers))) }
