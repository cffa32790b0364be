package cache

import (
	"unsafe"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/system/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Heads has the first position of each log's last span, which most records are of. To find that in the log would be to
// follow four more pointers.
type Heads struct{ east, west ownership.Position }

// HeadsOf takes a state that may be nil.
func HeadsOf(a *ownership.ShardState) Heads {
	headOf := func(origin pb.Region) ownership.Position {
		if spans := a.Log(origin).GetSpans(); len(spans) > 0 {
			return a.Position(origin, spans[len(spans)-1].First)
		}
		return ownership.Position{}
	}
	if a == nil {
		return Heads{}
	}
	return Heads{headOf(pb.East), headOf(pb.West)}
}

// Position is that of the view's state.
func (v *View) Position(origin pb.Region, offset uint64) ownership.Position {
	head := &v.Heads.east
	if origin == pb.West {
		head = &v.Heads.west
	}
	if head.Offset == 0 || head.Origin != origin || offset < head.Offset {
		return v.ShardState.Position(origin, offset)
	}
	return ownership.Position{Origin: origin, Incarnation: head.Incarnation, Offset: offset, Term: head.Term, Key: head.Key}
}

// WantView asks the processor for what every read needs of the replica, in three steps. It does not wait.
func (s *Shared) WantView(step int) {
	v := s.Behind.Load()
	switch {
	case step == 0:
		cpucache.Want(v, int(unsafe.Sizeof(View{})))
	case step == 1:
		cpucache.Want(v.ShardState, int(unsafe.Sizeof(ownership.ShardState{})))
	case v.ShardState != nil:
		cpucache.Want(v.Outbox, int(unsafe.Sizeof(ownership.Log{})))
		cpucache.Want(v.Inbox, int(unsafe.Sizeof(ownership.Log{})))
	}
}
