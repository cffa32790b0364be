package apply

import (
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write's undo has the records that it overwrote. In a cut most of those were themselves written
// during the cut, and their documents are in the outbox. Such a record is kept without its document,
// as a reference to the entry that it names anyway.
//
// That entry may be delivered while the one that refers to it is not, and is then stranded. So the
// outbox is trimmed only behind what any undo may still refer to.
//
// If both are stranded together, the reference is never followed here. It goes into the ledger as it
// is, where the earlier write is an item too, in both regions and for ever.
const (
	// FarthestReference, in entries, lets a long backlog free its disk as it drains.
	FarthestReference = 1 << 16
	// A reference is followed by reading a whole entry, so a larger commit keeps replicas.
	mostReferences = 16
)

// abridge returns an overwritten record as the undo keeps it: as a reference, if it may be one.
func (u *waitingUndo) abridge(here pb.Region, stored []byte) []byte {
	r := keyspace.ParseRecord(stored)
	if r.Origin == here && r.Offset > u.floor && u.offset-r.Offset <= FarthestReference && len(u.before) <= mostReferences {
		return stored[:len(stored)-len(r.Compressed)]
	}
	return stored
}

// dropUndos removes the stored ones that the floor has passed.
func (ul *undoLog) dropUndos(c *Change) {
	a, state := c.ShardState, c.State
	if a.UndoFloor > state.UndosDropped {
		ul.logs.drop(c, c.Undos(), state.UndosDropped, a.UndoFloor)
		state.UndosDropped = a.UndoFloor
	}
	// An undo refers only above the floor at its write. So once all that were made before some
	// moment are dropped, nothing refers to what was then delivered.
	if a.UndoFloor >= state.NotedEnd {
		state.Unreferenced, state.NotedFloor, state.NotedEnd = state.NotedFloor, a.UndoFloor, a.Outbox.End
	}
	if a.UndoFloor >= a.Outbox.End || c.Allows(release.Rolling) && deliversStranded(a) {
		state.Unreferenced = a.UndoFloor
	}
}

// deliversStranded reports whether the entry above the undo floor is one that this term's rejoin has undone. Those
// refer to nothing in the outbox, and the shard is given no tenant to write until the survivor has them all. So the
// rejoin can free each entry as it is delivered.
func deliversStranded(a *ownership.ShardState) bool {
	by, _ := a.Outbox.StrandedBy(a.UndoFloor + 1)
	return by != 0 && by == ownership.Term(a.Term) && by.Survivor() != a.Region && a.Phase == ownership.Phase_PHASE_SOUND
}

// unwinding goes back through the outbox, and leaves each write carrying its tenant and what it overwrote, for the
// other region's ledger. It must be closed before the outbox is added to.
type unwinding struct {
	rules.UndoReader
	c      *Change
	logs   *logStore
	outbox keyspace.Cursor
}

func (ul *undoLog) unwind(c *Change) *unwinding {
	ul.logs.storeRuns(c)
	u := &unwinding{UndoReader: c.UndoReader(c.Here), c: c, logs: ul.logs, outbox: keyspace.Cursor{Series: c.Log(c.Here), Backward: true}}
	u.Undo.Backward = true
	return u
}

// take returns an entry with its undo, what the ledger is to keep of that, and how many bytes it took. If it fails, so has the change.
func (u *unwinding) take(in *ownership.Stranding, offset uint64) (e *shardpb.Entry, kept *shardpb.Undo, size int) {
	if !u.outbox.Holds(offset) {
		u.close()
	}
	e, raw := &shardpb.Entry{}, u.ItemAt(&u.outbox, offset)
	u.Check(e.UnmarshalVTUnsafe(raw))
	if u.HasSeq(e) {
		if e.Undo = u.UndoOf(offset, e, in.First); raw == nil || e.Undo == nil {
			u.Check(fmt.Errorf("entry %d is above the undo floor, %d, and cannot be undone", offset, u.c.ShardState.UndoFloor))
			return nil, nil, 0
		}
		if !u.c.BeforeThirdRelease {
			u.c.current(e.Tenant).Identify(e)
		}
		whole := e.Undo
		if kept = u.ForLedger(e.Tenant, whole); kept != whole {
			u.Followed += whole.SizeVT()
		}
		e.Undo = kept
		raw = u.rewrite(offset, e)
		e.Undo = whole
	}
	if u.c.State.HasDeletions && u.c.FlagCondemned(e) {
		raw = u.rewrite(offset, e)
	}
	size, u.Followed = len(raw)+u.Followed, 0
	return e, kept, size
}

func (u *unwinding) rewrite(offset uint64, e *shardpb.Entry) []byte {
	raw := codec.Encode(e)
	u.outbox.From(offset)[0] = raw
	u.c.noteLogged(offset, raw)
	return raw
}

// close stores the run that was being gone through. It has grown, and may now make several.
func (u *unwinding) close() {
	t := &u.logs.tails.outbox
	first := max(u.outbox.First, u.c.ShardState.Outbox.Trimmed+1)
	for i, raw := range u.outbox.From(first) {
		u.logs.add(u.c, t, first+uint64(i), raw)
	}
	u.logs.storeRun(u.c, t)
}
