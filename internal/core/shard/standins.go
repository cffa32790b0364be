package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A stand-in is a sound value to the store, so repair does not ask for its record. Yet the other region may find that
// record again, on a node that was down. The regions would then differ for good, and only one of them would have the
// record. So while a shard may have stand-ins, its leader goes through its records and seeks theirs
// (mirror/standins.go).

var standInTables = []schema.Table{schema.Records, schema.Lacking}

// lostBehind names what a value stands in for, or returns nil if it is no stand-in and no note (lacking.go), or does
// not say.
func lostBehind(portable, value []byte) *shardpb.LostValue {
	if keyspace.TableOf(portable) == schema.Lacking {
		return notedAsLacking(portable, value)
	}
	if keyspace.TableOf(portable) != schema.Records || !keyspace.IsStandIn(value) || standsInFor(value).Size == 0 {
		return nil
	}
	return lostValue(portable, standsInFor(value))
}

func lostValue(portable []byte, sum engine.Checksum) *shardpb.LostValue {
	return &shardpb.LostValue{Key: portable, Size: sum.Size, Crc: sum.CRC}
}

// NameRecords renames each of the other region's lost values that was a stand-in for a record which this replica has,
// so that it names that record. The sender knows only the checksum of what it has lost, and no search for a stand-in
// would find the record. It blocks, and is safe from any goroutine.
func (s *readable) NameRecords(lost []*shardpb.LostValue) {
	s.look(func(r *reading) {
		for i, l := range lost {
			if !keyspace.IsPortable(l.Key) || keyspace.TableOf(l.Key) != schema.Records {
				continue
			}
			stored, err := r.From.Get(r.Local(l.Key))
			own := engine.ChecksumOf(stored)
			if d := engine.DamagedValue(err); d != nil {
				own = d.Checksum
			}
			if engine.ChecksumOf(keyspace.StandInOfSize(int(l.Size), own)) == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
				lost[i] = lostValue(l.Key, own)
			}
		}
	})
}

// MayHaveStandIns implements replica.StandInKeeper, as do MayStandIn and StandsInFor.
func (s *Shard) MayHaveStandIns() bool { return s.state.MayHaveStandIns }

func (s *Shard) MayStandIn(key []byte) bool {
	return len(key) > len(s.prefix) && slices.Contains(standInTables, keyspace.Keys{Prefix: s.prefix}.TableOf(key))
}

func (s *Shard) StandsInFor(key, stored []byte) *engine.Damage {
	if len(key) <= len(s.prefix) ||
		!keyspace.IsStandIn(stored) && (keyspace.Keys{Prefix: s.prefix}).TableOf(key) != schema.Lacking {
		return nil
	}
	bank := keyspace.Keys{Prefix: s.prefix, Bank: key[len(s.prefix)] & keyspace.SecondBank}
	l := lostBehind(bank.Portable(key), stored)
	if l == nil {
		return nil
	}
	return &engine.Damage{Key: bank.Local(l.Key), Checksum: engine.Checksum{Size: l.Size, CRC: l.Crc}}
}

// StandIns returns those among the next few records and notes from a cursor on, and the cursor to go on from. That is
// nil at the start and at the end. It blocks, and is safe from any goroutine.
//
// It passes over a damaged value, which may be a stand-in, and then reports that it has not seen all. It leaves out a
// run once its log has been trimmed further, since the run would be gone by then in any case.
func (s *readable) StandIns(cursor []byte) (lost []*shardpb.LostValue, next []byte, seenAll bool) {
	damaged := false
	ok := s.look(func(r *reading) {
		size := 0
		visit := func(key, value []byte, d *engine.Damage) bool {
			if size >= pieceBytes {
				next = r.Portable(key)
				return false
			}
			damaged, size = damaged || d != nil, size+len(key)+len(value)
			if l := lostBehind(r.Portable(key), value); l != nil && d == nil {
				if log := logOfRun(l.Key, r.view.Log); log == nil || log.Trimmed <= keyspace.OffsetOf(l.Key) {
					lost, size = append(lost, l), size+int(l.Size)
				}
			}
			return true
		}
		for _, t := range standInTables {
			start, end := r.Table(t)
			if cursor != nil && keyspace.TableOf(cursor) == t {
				start = r.Local(cursor)
			}
			if next == nil && (cursor == nil || keyspace.TableOf(cursor) <= t) {
				r.Check(storage.ScanPastDamage(r.From, start, end, visit))
			}
		}
	})
	return lost, next, ok && !damaged
}

// DescribeLost is Describe for the value behind a stand-in.
func (s *Shard) DescribeLost(l *shardpb.LostValue) string {
	return s.Describe(&engine.Damage{Key: s.keys.Local(l.Key)})
}

// restore stores each value whose stand-in is still there. It is no write: the other region has had these very bytes
// all along.
func (bs *banks) restore(c *change, r *shardpb.Restore) {
	for i, portable := range r.Keys[:min(len(r.Keys), len(r.Values))] {
		if !keyspace.IsPortable(portable) {
			continue
		}
		key := c.Local(portable)
		if keyspace.TableOf(portable) != schema.Records {
			bs.restoreLacking(c, portable, r.Values[i])
		} else if l := lostBehind(portable, c.Get(key)); l != nil &&
			engine.ChecksumOf(r.Values[i]) == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
			c.set(key, r.Values[i])
		}
	}
	if r.OldBankSpentOf != nil {
		if *r.OldBankSpentOf == c.state.Snapshot && c.shardState.Readable() {
			bs.releaseOldBank(c, true)
		}
		return
	}
	// An item may have been set aside since the leader's pass. A shard that was never re-seeded has no snapshot, and no
	// other notes.
	if c.state.PartsSetAside && c.hasNotes(c.Table(schema.ItemParts)) {
		return
	}
	if r.NoneLeftOf == c.state.Snapshot && c.shardState.Readable() && !c.lacksItems("") {
		c.state.PartsSetAside = false
		c.state.MayHaveStandIns = false
		c.state.ItemsSetAside = false
		c.restated = true
		c.deleteRange(c.Table(schema.Lacking))
		bs.releaseOldBank(c, false)
	}
}
