package shard

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No replica can apply a command that reads a lost item of the ledger. A client's would be made void and cost only
// itself, but the shard would never get past a batch that closes the item, or a step that goes through the ledger. So
// the leader has the item set aside. So it does with a lost part of a large item (apply/ledger.go).
//
// It is given a note, as if a re-seed had gone without it (apply/damage_lacking.go). Commands then take it for missing on every
// replica, whether or not that can read it, and the note keeps what is decided about it. The item itself is not
// touched: a replica that was down may have the last sound copy. Once the leader finds that, the note goes, and the
// decision takes effect.
//
// Missing is not always a harmless answer, whichever way the item got its note. So get and scan record that they have
// met one, and whatever would replay or close another item on that answer refuses, or leaves the item open.

// LostItems names the items of the ledger, and their parts, that are written off. It runs on the loop.
func (s *Shard) LostItems() (items []*shardpb.LostValue) {
	if !s.Group.HasLostValues() {
		return nil
	}
	for _, l := range s.Named(s.WrittenOff()) {
		d, _ := s.Group.LostValue(s.keys.Local(l.Key))
		if d != nil && s.keys.ItemNamedBy(d.Key) != nil && d.Checksum == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
			items = append(items, l) // and not one of the spare bank
		}
	}
	return items
}

// AwaitsItem reports whether an item or a part of one is lost and not yet written off. A step that goes through the
// ledger would stop every replica.
func (s *Shard) AwaitsItem() bool {
	return s.Group.HasLostValues() && slices.ContainsFunc(s.Group.LostValues(), func(d *engine.Damage) bool {
		_, writtenOff := s.Group.LostValue(d.Key)
		return s.keys.ItemNamedBy(d.Key) != nil && (!writtenOff || !d.Lasting())
	})
}

// decidesOnLostItem refuses a replay or a discard that would hold every replica, since its item is lost and may not be
// set aside yet. It runs on the loop.
func (s *Shard) decidesOnLostItem(r *shardpb.Resolve) *pb.Error {
	if r == nil || !s.Group.HasLostValues() {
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
		d, _ := s.Group.LostValue(key)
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
	return s.state.StrandedOpen+uint64(s.state.StrandedStates) > 0 && s.Group.LacksAReplica() &&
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
