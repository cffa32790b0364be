package reads

import (
	"tidewell.dev/homeport/internal/core/shard/apply"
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

var StandInTables = []schema.Table{schema.Records, schema.Lacking}

// NameRecords renames each of the other region's lost values that was a stand-in for a record which this replica has,
// so that it names that record. The sender knows only the checksum of what it has lost, and no search for a stand-in
// would find the record. It blocks, and is safe from any goroutine.
func (s *Replica) NameRecords(lost []*shardpb.LostValue) {
	s.Look(func(r *Reading) {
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
				lost[i] = apply.LostValue(l.Key, own)
			}
		}
	})
}

// StandIns returns those among the next few records and notes from a cursor on, and the cursor to go on from. That is
// nil at the start and at the end. It blocks, and is safe from any goroutine.
//
// It passes over a damaged value, which may be a stand-in, and then reports that it has not seen all. It leaves out a
// run once its log has been trimmed further, since the run would be gone by then in any case.
func (s *Replica) StandIns(cursor []byte) (lost []*shardpb.LostValue, next []byte, seenAll bool) {
	damaged := false
	ok := s.Look(func(r *Reading) {
		size := 0
		visit := func(key, value []byte, d *engine.Damage) bool {
			if size >= PieceBytes {
				next = r.Portable(key)
				return false
			}
			damaged, size = damaged || d != nil, size+len(key)+len(value)
			if l := apply.LostBehind(r.Portable(key), value); l != nil && d == nil {
				if log := apply.LogOfRun(l.Key, r.View.Log); log == nil || log.Trimmed <= keyspace.OffsetOf(l.Key) {
					lost, size = append(lost, l), size+int(l.Size)
				}
			}
			return true
		}
		for _, t := range StandInTables {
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
