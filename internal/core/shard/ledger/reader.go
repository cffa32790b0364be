package ledger

import (
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/selfcheck"
)

// Reader reads the ledger's tables, and keeps the first error as its source does.
type Reader struct {
	keyspace.Source
	// LastWatch may be nil.
	LastWatch *WatchMemo
}

// WatchMemo keeps the watch that a reader last decoded. Whoever writes a watch must zero it, or have it keep that one.
type WatchMemo struct {
	tenant string
	watch  *shardpb.Watch
}

// KeepWatch is told of a watch that has just been stored.
func (s *Reader) KeepWatch(tenant string, w *shardpb.Watch) {
	if s.LastWatch != nil {
		*s.LastWatch = WatchMemo{tenant, w}
	}
}

// LoadOps gives a stored item its operations, if it lacks them. It must not be stored again afterwards.
// If a re-seed has gone without that part (shard/apply/damage_lacking.go), the item is left with none, and is marked as incomplete.
func (s *Reader) LoadOps(item *shardpb.Item) {
	if !HasOps(item.Write) && !IsCreation(item) && !item.Emptied {
		if !s.Load(s.ItemPart(NameOf(item), keyspace.PartOps), item.Write) { // decoding adds to what a message has
			item.Write.Incomplete = true
		}
	}
}

// LoadParts is like LoadOps, but adds what the write overwrote as well.
func (s *Reader) LoadParts(item *shardpb.Item) {
	s.LoadOps(item)
	if undo := item.Write.Undo; undo != nil && len(undo.Before) == 0 {
		s.Load(s.ItemPart(NameOf(item), keyspace.PartUndo), undo)
	}
}

// WatchOf returns a tenant's watch, which is empty if it has none. Whoever changes it must store it.
func (s *Reader) WatchOf(tenant string) *shardpb.Watch {
	last := s.LastWatch
	if last == nil || last.watch == nil || last.tenant != tenant {
		w := &shardpb.Watch{}
		s.Load(s.Named(schema.Watches, tenant), w)
		s.KeepWatch(tenant, w)
		return w
	}
	if selfcheck.On() {
		stored, apart := &shardpb.Watch{}, s.Apart()
		if apart.Load(s.Named(schema.Watches, tenant), stored); apart.Err == nil && s.Err == nil && !proto.Equal(stored, last.watch) {
			panic("a watch was changed and not stored")
		}
	}
	return last.watch
}

// UnmadeCreation returns the creation that was stranded with a write, if that is open or discarded, and otherwise nil.
func (s *Reader) UnmadeCreation(write *shardpb.Item, watch *shardpb.Watch) *shardpb.Item {
	for _, name := range watch.Creations {
		creation := &shardpb.Item{}
		if s.Load(s.Item(name), creation) && (creation.State == Open || creation.State == Discarded) &&
			Follows(write, creation) {
			return creation
		}
	}
	return nil
}

// AwaitsReplay reports whether a tenant's write is in the ledger, and has not been made again.
func (s *Reader) AwaitsReplay(tenant string, p keyspace.WritePlace) (awaits bool) {
	s.Scan(s.Item(Prefix(tenant, p.Epoch, p.Seq)), s.Item(Prefix(tenant, p.Epoch, p.Seq+1)), func(_, value []byte) bool {
		var item shardpb.Item
		s.Check(item.UnmarshalVTUnsafe(value))
		awaits = item.Offset == p.Offset && (item.State == Open || item.State == Discarded)
		return !awaits
	})
	return awaits
}
