package replica

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// A snapshot may have a stand-in for a value of which the receiver has the last copy. The receiver cannot store its
// value in the stand-in's place, since all replicas must have the same state. Nor can it refuse the snapshot until the
// leader has put the value there: that takes a quorum, and the leader may have none without this replica.
//
// So it keeps the value beside the state, by its checksum, in the keys that the snapshot is written to. Searches find
// it there (repair.Store). It is carried over whenever the keys are replaced, and goes with the first checkpoint whose state
// has no stand-ins, or with the first purge after its own has gone.

func (id GroupID) lastCopyKey(sum engine.Checksum) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(id.key('t'), sum.Size), sum.CRC)
}

func (id GroupID) lastCopies() (start, end []byte) { return id.key('t'), id.key('t' + 1) }

// lastCopies names, by lastCopyKey, the values that a snapshot's receiver is to keep.
type lastCopies map[string]*engine.Damage

// write comes after the last key of the state. It reads each value again, so that no number of them can fill the
// memory. It blocks.
func (l lastCopies) write(rr *repairer, to *segments.Builder) error {
	for _, key := range slices.Sorted(maps.Keys(l)) {
		value := rr.store.Recall(l[key].Key, l[key].Checksum)
		if value == nil {
			return errMayHold
		}
		to.Set([]byte(key), value)
	}
	return nil
}

// carryLastCopies is write for a merge or a reassembly. It leaves out only what is destroyed.
func (rr *repairer) carryLastCopies(to *segments.Builder) error {
	start, end := rr.id.lastCopies()
	sound := storage.Omitting{Reader: rr.keys, Omits: (*engine.Damage).Lasting}
	err := sound.Scan(start, end, func(key, value []byte) bool { to.Set(key, value); return true })
	if d, damaged := errors.AsType[*engine.Damage](err); damaged && d.Lasting() {
		return nil
	}
	return err
}

// dropLastCopies adds to a checkpoint. A state that has any was loaded with stand-ins, so no other shard pays for this.
func (rr *repairer) dropLastCopies(b storage.Batch) {
	if rr.loadedStandIns && !rr.mayHaveStandIns() {
		b.DeleteRange(rr.id.lastCopies())
		rr.loadedStandIns = false
	}
}

// needlessLastCopies returns the keys of those that no stand-in is left for. It fails if damage may hide one. It blocks.
func (id GroupID) needlessLastCopies(keys storage.Reader, keeper StandInKeeper) ([]string, error) {
	needless := map[string]bool{}
	start, end := id.lastCopies()
	err := storage.ScanPastDamage(keys, start, end, func(key, _ []byte, _ *engine.Damage) bool {
		needless[string(key)] = true
		return true
	})
	if err != nil || len(needless) == 0 {
		return nil, err
	}
	var hidden error
	err = storage.ScanPastDamage(keys, id.Prefix(), id.prefixEnd(), func(key, value []byte, d *engine.Damage) bool {
		if d != nil && keeper.MayStandIn(key) {
			hidden = d
		} else if lost := keeper.StandsInFor(key, value); lost != nil {
			delete(needless, string(id.lastCopyKey(lost.Checksum)))
		}
		return hidden == nil
	})
	return slices.Sorted(maps.Keys(needless)), errors.Join(err, hidden)
}
