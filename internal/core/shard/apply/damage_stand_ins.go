package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// LostBehind names what a value stands in for, or returns nil if it is no stand-in and no note (damage_lacking.go), or does
// not say.
func LostBehind(portable, value []byte) *shardpb.LostValue {
	if keyspace.TableOf(portable) == schema.Lacking {
		return notedAsLacking(portable, value)
	}
	if keyspace.TableOf(portable) != schema.Records || !keyspace.IsStandIn(value) || standsInFor(value).Size == 0 {
		return nil
	}
	return LostValue(portable, standsInFor(value))
}

func LostValue(portable []byte, sum engine.Checksum) *shardpb.LostValue {
	return &shardpb.LostValue{Key: portable, Size: sum.Size, Crc: sum.CRC}
}

// restore stores each value whose stand-in is still there. It is no write: the other region has had these very bytes
// all along.
func (bs *banks) restore(c *Change, r *shardpb.Restore) {
	for i, portable := range r.Keys[:min(len(r.Keys), len(r.Values))] {
		if !keyspace.IsPortable(portable) {
			continue
		}
		key := c.Local(portable)
		if keyspace.TableOf(portable) != schema.Records {
			bs.restoreLacking(c, portable, r.Values[i])
		} else if l := LostBehind(portable, c.Get(key)); l != nil &&
			engine.ChecksumOf(r.Values[i]) == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
			c.Set(key, r.Values[i])
		}
	}
	if r.OldBankSpentOf != nil {
		if *r.OldBankSpentOf == c.State.Snapshot && c.ShardState.Readable() {
			bs.releaseOldBank(c, true)
		}
		return
	}
	// An item may have been set aside since the leader's pass. A shard that was never re-seeded has no snapshot, and no
	// other notes.
	if c.State.PartsSetAside && c.HasNotes(c.Table(schema.ItemParts)) {
		return
	}
	if r.NoneLeftOf == c.State.Snapshot && c.ShardState.Readable() && !c.LacksItems("") {
		c.State.PartsSetAside = false
		c.State.MayHaveStandIns = false
		c.State.ItemsSetAside = false
		c.Restated = true
		c.DeleteRange(c.Table(schema.Lacking))
		bs.releaseOldBank(c, false)
	}
}
