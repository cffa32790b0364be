package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// setAside passes over an item that has changed since the leader lost it. Every replica knows its checksum, even if not
// its bytes.
func (l *ledgerWriter) setAside(c *Change, items []*shardpb.LostValue) {
	for _, item := range items {
		note, sum := c.Local(keyspace.LackingKey(item.Key)), engine.Checksum{Size: item.Size, CRC: item.Crc}
		value, err := c.From.Get(c.Local(item.Key))
		stored := engine.ChecksumOf(value)
		if d := engine.DamagedValue(err); d != nil {
			stored, err = d.Checksum, nil
		}
		c.Check(err)
		if stored == sum && c.Get(note) == nil {
			c.Set(note, LackingNote(sum))
			c.State.ItemsSetAside = c.State.ItemsSetAside || IsItem(item)
			c.State.PartsSetAside = c.State.PartsSetAside || !IsItem(item)
			c.State.MayHaveStandIns = true
			c.Restated = true
		}
	}
}

// errRestsOnHidden refuses a decision whose checks have met such an item. It may be the creation that makes the write
// another tenant's.
func errRestsOnHidden() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "that depends on another of the tenant's stranded writes, which was lost to damage; "+
		"try again once the alarm has ended, or have an admin discard this one")
}

// mayHaveOutlived reports whether an item that has a note could change what outlived says. One that is alone under its
// key can only if the write that has the key came before it, and so under no later epoch.
func (l *ledgerWriter) mayHaveOutlived(c *Change, r *pb.CommitRequest, first *keyspace.IdempotencyRecord) bool {
	if !c.State.ItemsSetAside {
		return false
	}
	names := l.findSameKeyItems(c, keyspace.HashKey(r.Tenant, r.GetIdempotencyKey()))
	return slices.ContainsFunc(names, func(name []byte) bool {
		return c.Hides(c.Item(name)) && (len(names) > 1 || first.Epoch <= ledger.EpochOf(name))
	})
}

func errRetryOfHidden() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a stranded write with this idempotency key was lost to damage, and only that can show whether this one "+
		"has been made; try again once the alarm has ended, or read the records and write under a new key")
}

// mayRepeatHidden reports whether a write has the idempotency key of an item that has a note.
func (l *ledgerWriter) mayRepeatHidden(c *Change, tenant, key string) bool {
	if c.State.ItemsSetAside {
		for _, name := range l.findSameKeyItems(c, keyspace.HashKey(tenant, key)) {
			if c.Hides(c.Item(name)) {
				return true
			}
		}
	}
	return false
}
