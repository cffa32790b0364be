package apply

import (
	"errors"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// standsInFor returns the checksum that a stand-in has.
func standsInFor(stored []byte) engine.Checksum {
	sum := keyspace.ParseRecord(stored).Offset
	return engine.Checksum{Size: uint32(sum >> 32), CRC: uint32(sum)}
}

func IsDamage(err error) bool { return errors.Is(err, engine.ErrDamaged) }

// replaced returns the record that a commit's operation replaces, or a stand-in if that is lost.
func (cm *committer) replaced(c *Change, key []byte, op int, lost []*shardpb.LostRecord) []byte {
	for _, l := range lost {
		if int(l.Op) != op {
			continue
		}
		value, err := c.From.Get(key)
		sum := engine.ChecksumOf(value)
		if d := engine.DamagedValue(err); d != nil {
			sum = d.Checksum
		}
		if sum == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
			return keyspace.StandIn(l.DocumentBytes, sum)
		}
	}
	if stored := c.Get(key); !c.inHole(key, stored) {
		return stored
	}
	// It may not have existed, so it has no size. A write that fits its quota now did so before.
	return keyspace.Record{}.AppendTo(nil)
}

// abandonOutbox trims it all. The other region's shard then finds that it lacks entries which are gone, and asks to be
// re-seeded.
func (l *logStore) abandonOutbox(c *Change) {
	c.preserveLog()
	c.ShardState.IrreversibleAt = c.ShardState.Outbox.End
	l.trim(c, c.Here, c.ShardState.Outbox.End)
}
