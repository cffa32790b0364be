package replica

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// One value may hold many records: a run of a log does. Three replicas that are each damaged in a different record may
// then all fail the same checksum, though every byte is right on two of them. So a replica that cannot supply a value
// sends what is left of it, and the asker combines the pieces. The checksum says whether that is the value.

// remains returns what is left of a value that is damaged here too, or nil. It blocks.
func (rr *repairer) remains(key []byte, sum engine.Checksum) []byte {
	keys := &storage.Remains{Reader: rr.keys}
	for value := range rr.candidatesFor(keys, key, sum) {
		if len(value) == int(sum.Size) && keys.MetDamage {
			return value
		}
	}
	return nil
}

// unreadable reports whether the disk refuses to read the place where a value would be. It blocks.
func (rr *repairer) unreadable(key []byte, sum engine.Checksum) bool {
	keys := &storage.Remains{Reader: rr.keys}
	rr.recallFrom(keys, key, sum)
	_, _ = keys.Get(rr.id.lastCopyKey(sum)) // Only whether the disk refuses matters.
	return keys.Unreadable
}

// hasChecksum returns the test that combine needs for a stored value.
func hasChecksum(sum engine.Checksum) func([]byte) bool {
	return func(value []byte) bool { return engine.ChecksumOf(value) == sum }
}

// combine returns the sound value that some damaged copies of one length make together, or nil.
func combine(replicas [][]byte, sound func([]byte) bool) []byte {
	for i, a := range replicas {
		for j, b := range replicas[:i] {
			if value := splice(a, b, sound); value != nil {
				return value
			}
			for _, c := range replicas[:j] {
				value := make([]byte, len(a))
				for k := range value {
					value[k] = a[k]&b[k] | b[k]&c[k] | c[k]&a[k]
				}
				if sound(value) {
					return value
				}
			}
		}
	}
	return nil
}

// startBytes is enough for any value's header.
const startBytes = 64

// blank reports whether remains are all zeros, as a snapshot leaves them for a value that its sender could not read.
// They are no evidence: two such copies would outvote the one real one, and make one damaged disk pass for three.
func blank(remains []byte) bool { return len(bytes.TrimLeft(remains, "\x00")) == 0 }

// agreedStart returns the longest start, up to startBytes, that two damaged copies have in common.
func agreedStart(replicas [][]byte) (start []byte) {
	for i, a := range replicas {
		for _, b := range replicas[:i] {
			n := 0
			for n < min(len(a), startBytes) && a[n] == b[n] {
				n++
			}
			if n > len(start) {
				start = slices.Clone(a[:n])
			}
		}
	}
	return start
}

// mostSplices bounds the tries at 64, each of which has one chance in four billion of passing the checksum by accident.
const mostSplices = 6

// splice cuts two copies of a value into stretches, at the widest gaps between the bytes in which they differ, and
// tries every way of taking each stretch from one or the other.
func splice(a, b []byte, sound func([]byte) bool) []byte {
	type cut struct{ at, gap int }
	var cuts []cut
	for i, last := 0, -len(a); i < len(a); i++ {
		if a[i] != b[i] {
			cuts, last = append(cuts, cut{i, i - last}), i
		}
	}
	slices.SortStableFunc(cuts, func(x, y cut) int { return cmp.Compare(y.gap, x.gap) })
	cuts = cuts[:min(len(cuts), mostSplices)]
	slices.SortFunc(cuts, func(x, y cut) int { return cmp.Compare(x.at, y.at) })
	cuts = append(cuts, cut{at: len(a)})

	value := slices.Clone(a)
	for choice := range 1 << (len(cuts) - 1) {
		for i, c := range cuts[:len(cuts)-1] {
			copy(value[c.at:cuts[i+1].at], [...][]byte{a, b}[choice>>i&1][c.at:])
		}
		if sound(value) {
			return value
		}
	}
	return nil
}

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
	return rr.repair.damaged > 0 || rr.keys.Unchecked() || rr.keys.DamageCount() > 0 || rr.mayHaveStandIns()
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
	case rr.recall(lost.Key, lost.Checksum) == nil:
		return rr.unreadable(lost.Key, lost.Checksum)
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
	key, sum := chunk.Damaged.Key, checksumOf(chunk.Damaged)
	if value := g.repairer.recall(key, sum); value != nil {
		return value, nil
	}
	if value := in.rebuild([]*engine.Damage{damageOf(chunk.Damaged)})[0]; value != nil {
		return value, nil
	}
	keys := &storage.Remains{Reader: g.keys}
	if value := g.repairer.recallFrom(keys, key, sum); value != nil {
		return value, nil
	}
	if keys.Unreadable || !chunk.WrittenOff && !in.replacesNothing {
		return nil, errMayHold
	}
	if chunk.WrittenOff {
		in.writtenOff = append(in.writtenOff, damageOf(chunk.Damaged.CloneVT()))
	}
	return nil, nil
}
