package repair

import (
	"errors"
	"slices"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// writeOffAfter is how long a lost value is waited for before a write may replace it unseen, unless it fails its
// checksum on every replica in the region. A disk that refuses reads, or a node that is down, may be back by then.
const writeOffAfter = 60 * peers.Second

// LostValue is one that every replica within reach has been asked for in vain.
type LostValue struct {
	*engine.Damage
	// WrittenOffAt is when it is no longer worth waiting for.
	WrittenOffAt peers.Ticks
	// Start is its first few bytes, as far as two replicas' remains of it agree. No checksum vouches for them.
	Start []byte
}

// Losses lists a replica's lost values. The zero value has none.
type Losses struct {
	byKey atomic.Pointer[map[string]LostValue] // replaced, never changed
	// cameWrittenOff has what the last snapshot's sender had written off. It is asked for once, and not waited for again.
	cameWrittenOff []*engine.Damage
}

// Any is false on a sound replica, and costs less than ByKey. Safe from any goroutine.
func (l *Losses) Any() bool { return l.byKey.Load() != nil }

// ByKey returns the list, which must not be changed. Safe from any goroutine.
func (l *Losses) ByKey() map[string]LostValue {
	if lost := l.byKey.Load(); lost != nil {
		return *lost
	}
	return nil
}

// Inherit takes the values that the sender of a snapshot had written off.
func (l *Losses) Inherit(writtenOff []*engine.Damage) { l.cameWrittenOff = writtenOff }

// Clear is for when the replica has no damage left.
func (l *Losses) Clear() { l.byKey.Store(nil) }

// update makes the list anew after a round, from the damage that is left. The replica has so many fellows in its region.
// It returns how many of the round's values are mended.
func (l *Losses) update(round *Round, left []*engine.Damage, fellows int, now peers.Ticks) (repaired int) {
	lost, repaired := map[string]LostValue{}, len(round.Damage)
	placeFromOne := map[string]int{}
	for i, d := range slices.Backward(round.Damage) {
		placeFromOne[string(d.Key)] = i + 1
	}
	for _, d := range left {
		i := placeFromOne[string(d.Key)] - 1
		if i >= 0 {
			repaired--
		}
		was, known := l.ByKey()[string(d.Key)]
		known = known && was.Checksum == d.Checksum
		if !known {
			was = LostValue{Damage: d, WrittenOffAt: now + writeOffAfter}
		}
		if i >= 0 {
			was.Start = agreedStart(round.remains[i])
		}
		if i >= 0 && round.localRemains[i] >= fellows && errors.Is(d, engine.ErrChecksum) {
			was.WrittenOffAt = 0
		}
		if i >= 0 && slices.ContainsFunc(l.cameWrittenOff, sameValue(d)) {
			was.WrittenOffAt = 0
		}
		if known || i >= 0 && round.Values[i] == nil && len(round.Replies) > 0 {
			lost[string(d.Key)] = was
		}
	}
	for _, d := range round.Damage {
		l.cameWrittenOff = slices.DeleteFunc(l.cameWrittenOff, SameKey(d))
	}
	l.byKey.Store(&lost)
	return repaired
}
