package apply

import (
	"bytes"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A snapshot names every value that its sender has lost. A record has a stand-in under its own key. Any other value has
// a note in a table of its own, which is a stand-in in all other ways: the leader seeks its value, and the old bank is
// kept while it is there.

func LackingNote(sum engine.Checksum) []byte {
	return codec.Encode(&shardpb.Lacking{Size: sum.Size, Crc: sum.CRC})
}

// notedAsLacking names the value of a note, given the note's portable key. It returns nil if that is malformed.
func notedAsLacking(portable, value []byte) *shardpb.LostValue {
	var note shardpb.Lacking
	if note.UnmarshalVT(value) != nil || !keyspace.IsPortable(portable[1:]) {
		return nil
	}
	return LostValue(bytes.Clone(portable[1:]), engine.Checksum{Size: note.Size, CRC: note.Crc})
}

// LogOfRun returns the log that a portable key is a run of, or nil.
func LogOfRun(portable []byte, log func(pb.Region) *ownership.Log) *ownership.Log {
	if t := keyspace.TableOf(portable); keyspace.IsRun(portable) && t != schema.Undo {
		return log(pb.East + pb.Region(t-schema.EastLog))
	}
	return nil
}

// reviewLacking runs as a snapshot is put in use. It drops the notes of values that were added on the way, and trims
// each log past the runs that were not.
func (bs *banks) reviewLacking(c *Change) {
	var lacking [][]byte
	start, end := c.Table(schema.Lacking)
	c.Scan(start, end, func(key, value []byte) bool {
		if l := notedAsLacking(c.Portable(key), value); l != nil {
			lacking = append(lacking, l.Key)
		}
		return true
	})
	for _, portable := range lacking {
		if value := c.Get(c.Local(portable)); value != nil {
			bs.restoreLacking(c, portable, bytes.Clone(value)) // The sender may have noted a decision on it.
			c.delete(c.Local(keyspace.LackingKey(portable)))
		} else if log := LogOfRun(portable, c.ShardState.Log); log != nil {
			log.Trimmed = max(log.Trimmed, keyspace.OffsetOf(portable))
		}
	}
	c.State.ItemsSetAside = c.LacksItems("")
}

// restoreLacking stores a value in place of its note, if it is the one that was noted.
//
// A run stays out of its readers' reach, since the log has been trimmed past it. The other region may still fetch it.
func (bs *banks) restoreLacking(c *Change, portable, value []byte) {
	key, note := c.Local(keyspace.LackingKey(portable)), &shardpb.Lacking{}
	if !c.Load(key, note) || engine.ChecksumOf(value) != (engine.Checksum{Size: note.Size, CRC: note.Crc}) {
		return
	}
	c.Set(c.Local(portable), value)
	c.delete(key)
	if d := note.Decided; d != nil {
		bs.ledger.enactResolution(c, d, note.UnixMs)
	}
	if name := c.ItemNamedBy(c.Local(portable)); name != nil {
		c.reviewKeptDictionaries(TenantOfItem(name))
	}
	if keyspace.TableOf(portable) != schema.Ledger {
		return
	}
	if by := note.StrandedDiscardBy; by != nil {
		bs.ledger.noteStrandedDiscard(c, portable[1:], *by)
	}
	if note.Emptied {
		bs.ledger.emptyItem(c, portable[1:])
	}
	c.sweepAgain(TenantOfItem(portable[1:]))
	c.emptyLater() // The last emptying has passed it over.
}

// deferResolution keeps what has been decided about an item that the shard lacks, for when it comes.
// It reports whether the shard does.
func (l *ledgerWriter) deferResolution(c *Change, name []byte, r *shardpb.Resolution, unixMs int64) bool {
	return l.editNote(c, name, func(note *shardpb.Lacking) {
		if note.Decided == nil {
			note.CountedOpen = new(r.State != ledger.Open)
		}
		note.Decided, note.UnixMs = r, unixMs
	})
}

// restoreEmptied stores what the tenant's owner has left of an item in place of its note. The whole item is no longer
// anywhere to be found.
//
// The note must agree that the item is closed. A stranded entry may reach old disks, which never had the decision.
func (l *ledgerWriter) restoreEmptied(c *Change, name, emptied []byte, stranded bool) {
	key := c.NoteOf(c.Item(name))
	note := &shardpb.Lacking{}
	item := &shardpb.Item{}
	if !c.State.MayHaveStandIns || !c.Load(key, note) || item.UnmarshalVT(emptied) != nil {
		return
	}
	if d := note.Decided; d == nil && stranded && c.WatchOf(item.Write.Tenant).Open > 0 ||
		d != nil && (d.State != item.State || note.CountedOpen == nil) {
		return
	}
	if note.GetCountedOpen() {
		l.countOpen(c, item, -1)
		l.editWatch(c, item.Write.Tenant, func(w *shardpb.Watch) { w.Open-- })
	}
	c.Set(c.Item(name), emptied)
	c.delete(key)
	c.State.StrandedStates |= 1 << item.State
	c.State.ItemsSetAside, c.Restated = c.LacksItems(""), true
}

// editNote reports whether the item has a note. Whatever changes an item must do this too, or the regions will differ
// once it comes.
func (l *ledgerWriter) editNote(c *Change, name []byte, edit func(*shardpb.Lacking)) bool {
	key, note := c.NoteOf(c.Item(name)), &shardpb.Lacking{}
	if !c.State.MayHaveStandIns || !c.Load(key, note) {
		return false
	}
	edit(note)
	c.Set(key, codec.Encode(note))
	return true
}

// IsItem reports whether a lost value is an item of the ledger.
func IsItem(l *shardpb.LostValue) bool { return keyspace.TableOf(l.Key) == schema.Ledger }
