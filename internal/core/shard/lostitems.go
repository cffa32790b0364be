package shard

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No replica can apply a command that reads a lost item of the ledger. A client's would be made void and cost only
// itself, but the shard would never get past a batch that closes the item, or a step that goes through the ledger. So
// the leader has the item set aside. So it does with a lost part of a large item (items.go).
//
// It is given a note, as if a re-seed had gone without it (lacking.go). Commands then take it for missing on every
// replica, whether or not that can read it, and the note keeps what is decided about it. The item itself is not
// touched: a replica that was down may have the last sound copy. Once the leader finds that, the note goes, and the
// decision takes effect.
//
// Missing is not always a harmless answer, whichever way the item got its note. So get and scan record that they have
// met one, and whatever would replay or close another item on that answer refuses, or leaves the item open.

// LostItems names the items of the ledger, and their parts, that are written off. It runs on the loop.
func (s *Shard) LostItems() (items []*shardpb.LostValue) {
	if !s.group.HasLostValues() {
		return nil
	}
	for _, l := range s.Named(s.WrittenOff()) {
		d, _ := s.group.LostValue(s.keys.Local(l.Key))
		if d != nil && s.keys.ItemNamedBy(d.Key) != nil && d.Checksum == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
			items = append(items, l) // and not one of the spare bank
		}
	}
	return items
}

// AwaitsItem reports whether an item or a part of one is lost and not yet written off. A step that goes through the
// ledger would stop every replica.
func (s *Shard) AwaitsItem() bool {
	return s.group.HasLostValues() && slices.ContainsFunc(s.group.LostValues(), func(d *engine.Damage) bool {
		_, writtenOff := s.group.LostValue(d.Key)
		return s.keys.ItemNamedBy(d.Key) != nil && (!writtenOff || !d.Lasting())
	})
}

// decidesOnLostItem refuses a replay or a discard that would hold every replica, since its item is lost and may not be
// set aside yet. It runs on the loop.
func (s *Shard) decidesOnLostItem(r *shardpb.Resolve) *pb.Error {
	if r == nil || !s.group.HasLostValues() {
		return nil
	}
	name, _, _ := ledger.ParseID(r.Request.Id)
	needed := [][]byte{s.keys.Item(name)}
	if !r.Request.Discard {
		needed = append(needed, s.keys.ItemPart(name, keyspace.PartOps))
	}
	if !r.Request.Discard && !r.Request.Force {
		needed = append(needed, s.keys.ItemPart(name, keyspace.PartUndo))
	}
	isLost := func(key []byte) bool {
		d, _ := s.group.LostValue(key)
		return d != nil
	}
	if !slices.ContainsFunc(needed, isLost) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"that write is damaged on disk, and no replica within reach has supplied it; try again once the alarm has ended")
}

// MayStopOn reports whether a batch decides on items, and could not be made void if one were lost. It runs on the loop.
func (s *Shard) MayStopOn(b *shardpb.Batch) bool {
	return s.state.StrandedOpen+uint64(s.state.StrandedStates) > 0 && s.group.LacksAReplica() &&
		slices.ContainsFunc(b.Entries, namesItems)
}

// namesItems looks at an entry's fields, and does not decode them.
func namesItems(entry []byte) bool {
	const resolutions, emptied, removal = 10, 181, 700
	for len(entry) > 0 {
		field, _, size := protowire.ConsumeField(entry)
		if size < 0 || field == resolutions || field == emptied || field == removal {
			return size >= 0
		}
		entry = entry[size:]
	}
	return false
}

// CanReadItemsOf reports whether each item that a batch names can be read, or has a note. It blocks, and is safe from
// any goroutine.
func (s *readable) CanReadItemsOf(b *shardpb.Batch) bool {
	return s.look(func(r *reading) {
		r.JudgingListed = true
		for _, raw := range b.Entries {
			e := keyspace.LooseEntry(raw)
			for _, resolution := range e.Resolutions {
				r.Get(r.Item(resolution.Item))
			}
			for _, name := range slices.Concat(e.Emptied, e.Removal.GetItems()) {
				r.Get(r.Item(name))
			}
		}
	})
}

// setAside passes over an item that has changed since the leader lost it. Every replica knows its checksum, even if not
// its bytes.
func (l *ledgerWriter) setAside(c *change, items []*shardpb.LostValue) {
	for _, item := range items {
		note, sum := c.Local(keyspace.LackingKey(item.Key)), engine.Checksum{Size: item.Size, CRC: item.Crc}
		value, err := c.From.Get(c.Local(item.Key))
		stored := engine.ChecksumOf(value)
		if d := engine.DamagedValue(err); d != nil {
			stored, err = d.Checksum, nil
		}
		c.Check(err)
		if stored == sum && c.Get(note) == nil {
			c.set(note, lackingNote(sum))
			c.state.ItemsSetAside = c.state.ItemsSetAside || IsItem(item)
			c.state.PartsSetAside = c.state.PartsSetAside || !IsItem(item)
			c.state.MayHaveStandIns = true
			c.restated = true
		}
	}
}

// errRestsOnHidden refuses a decision whose checks have met such an item. It may be the creation that makes the write
// another tenant's.
func errRestsOnHidden() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "that depends on another of the tenant's stranded writes, which was lost to damage; "+
		"try again once the alarm has ended, or have an admin discard this one")
}

// hiddenEpoch returns the highest epoch among a tenant's items that have notes. Their names have it.
func (s *source) hiddenEpoch(tenant string) (epoch uint64) {
	if s.MayHide() {
		start, end := s.OfTenant(schema.Ledger, tenant)
		s.ScanNotes(start, end, func(name []byte) bool {
			epoch = ledger.EpochOf(name)
			return true
		})
	}
	return epoch
}

// lacksCreation reports whether one of a tenant's items that have notes may be a creation, which has no seq.
func (s *source) lacksCreation(tenant string) (lacks bool) {
	start, end := s.OfTenant(schema.Ledger, tenant)
	s.ScanNotes(start, end, func(name []byte) bool {
		lacks = bytes.HasPrefix(name, ledger.Prefix(tenant, ledger.EpochOf(name), 0))
		return !lacks
	})
	return lacks
}

// surelySame reports whether two namesakes stand for one write, whatever the items that have notes may say.
func (s *source) surelySame(a, b *shardpb.Item) bool {
	metBefore := s.MetHidden
	s.MetHidden = false
	same := !s.different(a, b) && (!s.MetHidden || bytes.Equal(ledger.NameOf(a), ledger.NameOf(b)))
	s.MetHidden = s.MetHidden || metBefore
	return same
}

// mayHaveOutlived reports whether an item that has a note could change what outlived says. One that is alone under its
// key can only if the write that has the key came before it, and so under no later epoch.
func (l *ledgerWriter) mayHaveOutlived(c *change, r *pb.CommitRequest, first *keyspace.IdempotencyRecord) bool {
	if !c.state.ItemsSetAside {
		return false
	}
	names := l.findNamesakes(c, keyspace.HashKey(r.Tenant, r.GetIdempotencyKey()))
	return slices.ContainsFunc(names, func(name []byte) bool {
		return c.Hides(c.Item(name)) && (len(names) > 1 || first.Epoch <= ledger.EpochOf(name))
	})
}

func errRetryOfHidden() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a stranded write with this idempotency key was lost to damage, and only that can show whether this one "+
		"has been made; try again once the alarm has ended, or read the records and write under a new key")
}

// mayRepeatHidden reports whether a write has the idempotency key of an item that has a note.
func (l *ledgerWriter) mayRepeatHidden(c *change, tenant, key string) bool {
	if c.state.ItemsSetAside {
		for _, name := range l.findNamesakes(c, keyspace.HashKey(tenant, key)) {
			if c.Hides(c.Item(name)) {
				return true
			}
		}
	}
	return false
}
