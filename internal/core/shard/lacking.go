package shard

import (
	"bytes"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A snapshot names every value that its sender has lost. A record has a stand-in under its own key. Any other value has a note in a
// table of its own, which is a stand-in in all other ways: the leader seeks its value, and the old bank is kept while it is there.

// lackingKey returns the portable key of the note for a portable key.
func lackingKey(portable []byte) []byte { return append([]byte{byte(schema.Lacking)}, portable...) }

// noteOf is lackingKey for a key of this bank.
func (k keys) noteOf(key []byte) []byte { return k.local(lackingKey(k.portable(key))) }

func lackingNote(sum engine.Checksum) []byte {
	return codec.Encode(&shardpb.Lacking{Size: sum.Size, Crc: sum.CRC})
}

// notedAsLacking names the value of a note, given the note's portable key. It returns nil if that is malformed.
func notedAsLacking(portable, value []byte) *shardpb.LostValue {
	var note shardpb.Lacking
	if note.UnmarshalVT(value) != nil || !isPortable(portable[1:]) {
		return nil
	}
	return lostValue(bytes.Clone(portable[1:]), engine.Checksum{Size: note.Size, CRC: note.Crc})
}

// logOfRun returns the log that a portable key is a run of, or nil.
func logOfRun(portable []byte, log func(pb.Region) *ownership.Log) *ownership.Log {
	if t := tableOf(portable); isRun(portable) && t != schema.Undo {
		return log(pb.East + pb.Region(t-schema.EastLog))
	}
	return nil
}

// reviewLacking runs as a snapshot is put in use. It drops the notes of values that were added on the way, and trims each
// log past the runs that were not.
func (bs *banks) reviewLacking(c *change) {
	var lacking [][]byte
	start, end := c.table(schema.Lacking)
	c.scan(start, end, func(key, value []byte) bool {
		if l := notedAsLacking(c.portable(key), value); l != nil {
			lacking = append(lacking, l.Key)
		}
		return true
	})
	for _, portable := range lacking {
		if value := c.get(c.local(portable)); value != nil {
			bs.restoreLacking(c, portable, bytes.Clone(value)) // The sender may have noted a decision on it.
			c.delete(c.local(lackingKey(portable)))
		} else if log := logOfRun(portable, c.shardState.Log); log != nil {
			log.Trimmed = max(log.Trimmed, offsetOf(portable))
		}
	}
	c.state.ItemsSetAside = c.lacksItems("")
}

// restoreLacking stores a value in place of its note, if it is the one that was noted.
//
// A run stays out of its readers' reach, since the log has been trimmed past it. The other region may still fetch it.
func (bs *banks) restoreLacking(c *change, portable, value []byte) {
	key, note := c.local(lackingKey(portable)), &shardpb.Lacking{}
	if !c.load(key, note) || engine.ChecksumOf(value) != (engine.Checksum{Size: note.Size, CRC: note.Crc}) {
		return
	}
	c.set(c.local(portable), value)
	c.delete(key)
	if d := note.Decided; d != nil {
		bs.ledger.enactResolution(c, d, note.UnixMs)
	}
	if tableOf(portable) != schema.Ledger {
		return
	}
	if by := note.StrandedDiscardBy; by != nil {
		bs.ledger.noteStrandedDiscard(c, portable[1:], *by)
	}
	if note.Emptied {
		bs.ledger.emptyItem(c, portable[1:])
	}
	c.sweepAgain(tenantOfItem(portable[1:]))
	c.emptyLater() // The last emptying has passed it over.
}

// deferResolution keeps what has been decided about an item that the shard lacks, for when it comes.
// It reports whether the shard does.
func (l *ledger) deferResolution(c *change, name []byte, r *shardpb.Resolution, unixMs int64) bool {
	return l.editNote(c, name, func(note *shardpb.Lacking) {
		if note.Decided == nil {
			note.CountedOpen = new(r.State != open)
		}
		note.Decided, note.UnixMs = r, unixMs
	})
}

// restoreEmptied stores what the tenant's owner has left of an item in place of its note. The whole item is no longer anywhere to be found.
//
// The note must agree that the item is closed. A stranded entry may reach old disks, which never had the decision.
func (l *ledger) restoreEmptied(c *change, name, emptied []byte, stranded bool) {
	key, note, item := c.noteOf(c.item(name)), &shardpb.Lacking{}, &shardpb.Item{}
	if !c.state.MayHaveStandIns || !c.load(key, note) || item.UnmarshalVT(emptied) != nil {
		return
	}
	if d := note.Decided; d == nil && stranded && c.watchOf(item.Write.Tenant).Open > 0 || d != nil && (d.State != item.State || note.CountedOpen == nil) {
		return
	}
	if note.GetCountedOpen() {
		l.countOpen(c, item, -1)
		l.editWatch(c, item.Write.Tenant, func(w *shardpb.Watch) { w.Open-- })
	}
	c.set(c.item(name), emptied)
	c.delete(key)
	c.state.StrandedStates |= 1 << item.State
	c.state.ItemsSetAside, c.restated = c.lacksItems(""), true
}

// editNote reports whether the item has a note. Whatever changes an item must do this too, or the regions will differ once it comes.
func (l *ledger) editNote(c *change, name []byte, edit func(*shardpb.Lacking)) bool {
	key, note := c.noteOf(c.item(name)), &shardpb.Lacking{}
	if !c.state.MayHaveStandIns || !c.load(key, note) {
		return false
	}
	edit(note)
	c.set(key, codec.Encode(note))
	return true
}

// lacksItems reports whether a re-seed has gone without some item of a tenant, or of any tenant for "".
func (s *source) lacksItems(tenant string) (lacks bool) {
	start, end := s.table(schema.Ledger)
	if tenant != "" {
		start, end = s.ofTenant(schema.Ledger, tenant)
	}
	s.scanNotes(start, end, func([]byte) bool { lacks = true; return false })
	return lacks
}

// scanNotes visits the names of the items that have notes, between two keys of the ledger, until visit returns false.
func (s *source) scanNotes(start, end []byte, visit func(name []byte) bool) {
	s.check(s.from.Scan(s.noteOf(start), s.noteOf(end), func(key, _ []byte) bool { return visit(s.rest(key)[1:]) }))
}

// IsItem reports whether a lost value is an item of the ledger.
func IsItem(l *shardpb.LostValue) bool { return tableOf(l.Key) == schema.Ledger }
