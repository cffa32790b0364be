package replica

import (
	"errors"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// StandInKeeper is a state machine that may keep a stand-in for a value that it was never sent. The store sees no
// damage in that, so the rules that keep a value's last sound copy have to ask the state machine.
type StandInKeeper interface {
	// MayHaveStandIns runs on the loop. While it is true, the state machine seeks their values (Group.Seek).
	MayHaveStandIns() bool
	// StandsInFor returns the key and the checksum of the value that a stored one stands in for, or nil. Safe from any
	// goroutine.
	StandsInFor(key, stored []byte) *engine.Damage
	// MayStandIn reports whether a key can hold a stand-in. Safe from any goroutine.
	MayStandIn(key []byte) bool
}

// lacksValues reports whether the replica may need something that only a replica which the group has left still has.
// Damage is known only in memory, so after a start it may until its keys have been scrubbed.
func (rr *repairer) lacksValues() bool {
	return rr.progress.Damaged > 0 || rr.keys.Unchecked() || rr.keys.DamageCount() > 0 || rr.mayHaveStandIns()
}

func (rr *repairer) mayHaveStandIns() bool {
	keeper, keeps := rr.state.(StandInKeeper)
	return keeps && keeper.MayHaveStandIns()
}

// wouldLoseValueOf reports whether a snapshot's pair is a stand-in for a value that the replica would give up with its
// keys. It blocks.
//
// A value that it can read is kept (lastcopies.go), unless this is a rehearsal. Otherwise the replica refuses the
// snapshot.
func (in *incoming) wouldLoseValueOf(rr *repairer, key, stored []byte) bool {
	lost := rr.standsInFor(key, stored)
	switch {
	case lost == nil:
		return false
	case rr.store.Recall(lost.Key, lost.Checksum) == nil:
		return rr.store.Unreadable(lost.Key, lost.Checksum)
	case in.builder == nil:
		return true
	}
	in.lastCopies[string(rr.id.lastCopyKey(lost.Checksum))] = lost
	return false
}

func (rr *repairer) standsInFor(key, stored []byte) *engine.Damage {
	if keeper, keeps := rr.state.(StandInKeeper); keeps {
		return keeper.StandsInFor(key, stored)
	}
	return nil
}

var errMayHold = errors.New("it lacks a value that this replica may still be able to supply")

// fillIn returns this replica's own copy of the value that a snapshot's chunk lacks, or nil. It blocks.
//
// The replica is about to give up all that it has. Its remains may yet make the value whole, or an entry of its log may
// write it. So unless it is empty, it refuses the snapshot until the sender has written the value off. It refuses even
// then while its disk will not read the place where the value would be: that may be the only sound copy, on a disk that
// recovers.
func (in *incoming) fillIn(g *Group, chunk *replicapb.Chunk) ([]byte, error) {
	key, sum := chunk.Damaged.Key, repair.ChecksumOf(chunk.Damaged)
	if value := g.repairer.store.Recall(key, sum); value != nil {
		return value, nil
	}
	if value := in.rebuild([]*engine.Damage{repair.DamageOf(chunk.Damaged)})[0]; value != nil {
		return value, nil
	}
	keys := &storage.Remains{Reader: g.keys}
	if value := g.repairer.store.RecallFrom(keys, key, sum); value != nil {
		return value, nil
	}
	if keys.Unreadable || !chunk.WrittenOff && !in.replacesNothing {
		return nil, errMayHold
	}
	if chunk.WrittenOff {
		in.writtenOff = append(in.writtenOff, repair.DamageOf(chunk.Damaged.CloneVT()))
	}
	return nil, nil
}
