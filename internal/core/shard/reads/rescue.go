package reads

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// If an entry of the Raft log is lost on all three replicas, the commands after it cannot be applied (replica/rescue.go).
// Those that had crossed the link come back from the other region, as after any loss of disks. The rest are filed in the
// ledger, by an entry of the outbox, so that both regions have them.
//
// Such an item is a request, and not a write: nobody knows what its client was answered, nor what it overwrote. It has
// no seq and no token, keeps its conditions, and is replayed only by force. Its name ends in its order in the Raft log
// and the ID of its command, in place of a position in the outbox.
//
// The commands may include batches of the other region's log. That region sends those again, unless it has lost them
// too, and then they are filed as well. Both regions may file the same request, so it is known by its time and its content.
//
// The writes that a replica sets aside before its keys are destroyed (package salvage) are filed in the same way. They have a place in a log, as
// do those of a batch, and that says whether they are in force. A bare command has none. It is looked for in the outbox, and if that
// has been trimmed of where it may have been, its item says that it may be in force.

// DecompressRescued decompresses some items with the store's dictionaries, and leaves out those whose dictionary is lost. It reports
// false if a re-seed may yet bring that.
func (r *Reading) DecompressRescued(rescue *shardpb.Rescue) (settled bool) {
	decompress, all := r.Decompressor(r.StoredDictionary), len(rescue.Items)
	for _, item := range rescue.Items {
		decompress(item)
	}
	rescue.Items = slices.DeleteFunc(rescue.Items, func(item *shardpb.Item) bool { return apply.NeedsDictionary(item.Write.Ops) })
	if len(rescue.Items) == all {
		return true
	}
	if r.Err != nil || r.View.Regaining() || r.shard.Ahead.Load().Interruptions != r.View.Interruptions {
		return false
	}
	r.shard.M.Log().Error("writes that were given up cannot be decompressed, since their dictionary is lost", "shard", r.shard.ID, "writes", all-len(rescue.Items))
	return true
}

// Has reports whether an item's place is in force, or the ledger has all that it tells of its write.
func (r *Reading) Has(item *shardpb.Item) (has bool) {
	if !ledger.IsPlaced(item) {
		return false
	}
	if ledger.IsCreation(item) && r.HasCreation(item) {
		return true
	}
	if salvage.AccountsFor(r.View.Log(item.Origin), item.LogIncarnation, item.LogOffset) || item.LogIncarnation == 0 && (r.showsWrite(item) || r.logsWrite(item)) {
		return true
	}
	if s := rules.SourceOf(r.Apart()); s.WholeOf(item) != nil { // A damaged item must not hold this one up.
		return true
	}
	w := item.Write // A shard that was reassembled may have given it another incarnation.
	r.Scan(r.Item(ledger.Prefix(w.Tenant, w.Epoch, w.Seq)), r.Item(ledger.Prefix(w.Tenant, w.Epoch, w.Seq+1)), func(_, value []byte) bool {
		other := &shardpb.Item{}
		if r.Check(other.UnmarshalVT(value)); r.Err != nil || ledger.IsRescued(other) || other.Origin != item.Origin || other.Offset != item.LogOffset {
			return w.Seq != 0
		}
		switch r.LoadOps(other); {
		case w.Incomplete:
			has = r.HasPuts(w.Tenant, other.Write.Ops, w.Ops) ||
				other.Write.Incarnation == item.LogIncarnation && (other.Emptied || !other.Write.Incomplete)
		case !other.Write.Incomplete:
			has = ledger.RequestOf(other.Write) == ledger.RequestOf(w)
		case len(other.Write.Ops) > 0 && r.HasPuts(w.Tenant, w.Ops, other.Write.Ops):
			item.LogIncarnation = other.Write.Incarnation // so that the two are known for one write (rules/ledger_pieces.go)
		}
		return !has && w.Seq != 0
	})
	return has
}

// showsWrite reports whether each record that an item wrote is still just as it left it. It reads through a source of its own, so
// that a damaged record holds up no item.
func (r *Reading) showsWrite(item *shardpb.Item) bool {
	s, w := rules.SourceOf(r.Apart()), item.Write
	return len(w.Ops) > 0 && !slices.ContainsFunc(w.Ops, func(op *pb.Op) bool {
		now := keyspace.ParseRecord(s.Get(s.Record(w.Tenant, op.Key)))
		return now.Origin != item.Origin || now.Place() != keyspace.WritePlace{Epoch: w.Epoch, Seq: w.Seq, Offset: item.LogOffset} ||
			!s.SameDocument(w.Tenant, now.Compressed, op.Value)
	})
}

// logsWrite reports whether the log accounts for the same request at an item's offset. An item that was made up from a record
// has no request, and is known as showsWrite knows it. It too reads through a source of its own.
func (r *Reading) logsWrite(item *shardpb.Item) bool {
	s, log, e := rules.SourceOf(r.Apart()), r.View.Log(item.Origin), &shardpb.Entry{}
	if item.LogOffset <= log.Trimmed || item.LogOffset > log.End || !salvage.AccountsFor(log, log.SpanAt(item.LogOffset).Incarnation, item.LogOffset) {
		return false
	}
	s.Check(e.UnmarshalVT(s.ItemAt(&keyspace.Cursor{Series: s.Log(item.Origin)}, item.LogOffset)))
	if s.Err != nil || e.Kind != shardpb.Kind_KIND_WRITE || !ledger.HasOps(e) || e.Incomplete {
		return false
	}
	if w := item.Write; w.Incomplete {
		return e.Tenant == w.Tenant && e.Epoch == w.Epoch && e.Seq == w.Seq && len(w.Ops) > 0 &&
			s.HasPuts(w.Tenant, e.Ops, w.Ops)
	}
	return ledger.RequestOf(e) == ledger.RequestOf(item.Write)
}

// ReachedOutbox counts the items up to the last bare command that the outbox has. The outbox is a prefix of what was
// accepted, so any of those that it lacks was refused. It marks the later ones that it may have had, and has trimmed.
func (r *Reading) ReachedOutbox(items []*shardpb.Item) (n int) {
	isCommand := func(item *shardpb.Item) bool { return !ledger.IsPlaced(item) && item.Write.Term == 0 } // one from a ledger has a term
	if !slices.ContainsFunc(items, isCommand) {
		return 0
	}
	made, retained, log := map[uint64]int{}, map[uint64]bool{}, r.View.Outbox
	for _, item := range items {
		made[ledger.RequestOf(item.Write)] = 0
	}
	r.WritesIn(r.shard.Region, log.Trimmed+1, func(_ uint64, e *shardpb.Entry) {
		if count, wanted := made[ledger.RequestOf(e)]; wanted {
			made[ledger.RequestOf(e)], retained[ledger.RequestOf(e)] = count+1, true
		}
	})
	for _, span := range log.Spans { // they outlive the entries
		made[span.AfterRequest] = max(made[span.AfterRequest], 1)
	}
	known := log.Trimmed == 0
	for i, item := range items {
		if q := ledger.RequestOf(item.Write); made[q] > 0 && isCommand(item) {
			made[q], n, known = made[q]-1, i+1, known || retained[q]
		}
	}
	for _, item := range items[n:] {
		item.MayBeInForce = item.MayBeInForce || isCommand(item) && !ledger.IsCreation(item) && !known
	}
	return n
}

// ListsToKeep returns what is to be kept of the lists among some items, and is not yet.
func (r *Reading) ListsToKeep(items []*shardpb.Item) (lists []*shardpb.Item) {
	for _, item := range items {
		if item.Keys == nil {
			continue
		}
		kept := item.CloneVT()
		if list := kept.Keys; !list.Kept {
			list.Hashes, list.Recent, list.Kept = slices.Sorted(slices.Values(list.Recent)), nil, true
		}
		speaksOfPuts := func(origin pb.Region) bool {
			next := keyspace.EndOf(kept.Keys.Shared, origin) + 1
			return next <= kept.Known.Log(origin).End && rules.Reaches(kept.Keys, origin, next)
		}
		if (speaksOfPuts(pb.East) || speaksOfPuts(pb.West)) && r.Get(r.KeptList(kept)) == nil {
			lists = append(lists, kept)
		}
	}
	return lists
}

// A piece (rules/ledger_pieces.go) is made up from a record, which does not have its write's idempotency key. Without that:
//
//  1. A write of a is lost, and a returning disk gives the ledger the record. No disk has the entry.
//  2. An operator forces the piece, and another client overwrites a.
//  3. The first client retries, and undoes that.
//
// But the same disk has the write's idempotency record, which names the same entry as the record does. So a piece is
// given the hash of the key and the fingerprint. A retry then supersedes it, or is refused if it has been forced.

// givePiecesTheirKeys does the same for the writes that a salvage has made up, which are given by their offsets.
func (r *Reading) givePiecesTheirKeys(of pb.Region, writes map[uint64]*shardpb.Entry) {
	if len(writes) == 0 {
		return
	}
	requests := salvage.RequestsByPlace{}
	madeUp := func(origin pb.Region, offset uint64) bool { return origin == of && writes[offset] != nil }
	start, end := r.Table(schema.IdempotencyRecords)
	err := storage.ScanPastDamage(r.shard.Group.Store(), start, end, func(key, value []byte, d *engine.Damage) bool {
		if d == nil {
			requests.Add(key, value, madeUp)
		}
		return true
	})
	if !apply.IsDamage(err) { // Damage to the keys must not cost the writes.
		r.Check(err)
	}
	for offset, e := range writes {
		e.PieceOf = requests.Of(keyspace.Record{Origin: of, Offset: offset, Epoch: e.Epoch, Seq: e.Seq})
	}
}

// Once a creation has left every log, only its tenant's row tells of it, and that does not say which entry it was. So a
// replica whose logs have trimmed or lost entries that its group lacks sets aside all its tenants. Its leader files the
// creation of each that it has neither in force nor in the ledger.

// HasCreation reports whether a creation's tenant exists, or the ledger has that creation, open or closed. It passes
// over an item that is damaged.
func (r *Reading) HasCreation(item *shardpb.Item) (has bool) {
	if rules.JudgeCreation(item, r.StoredRow(item.Write.Tenant)).Made {
		return true
	}
	start, end := r.OfTenant(schema.Ledger, item.Write.Tenant)
	r.Check(storage.ScanPastDamage(r.From, start, end, func(_, value []byte, _ *engine.Damage) bool {
		var other shardpb.Item
		has = other.UnmarshalVTUnsafe(value) == nil && other.Write != nil && apply.SameCreation(&other, item)
		return !has
	}))
	return has
}

// LostDecisions returns those among some items that are still to be made, those that have only their keys to give, and
// those that are still to be kept for a tenant's creation.
func (r *Reading) LostDecisions(items []*shardpb.Item) (due, keyed, deferred []*shardpb.Item) {
	for _, item := range items {
		if item.Keys != nil || ledger.IsCreation(item) {
			continue
		}
		w, t := item.Write, r.StoredRow(item.Write.Tenant)
		isSetting := len(w.Settings) > 0
		switch {
		case isSetting &&
			salvage.AccountsFor(r.View.Log(rules.DecisionOf(item).Origin), rules.DecisionOf(item).Incarnation, rules.DecisionOf(item).Offset):
		case isSetting && r.ForCondemned(w.Tenant, rules.DecisionOf(item)):
		case isSetting && !rules.IsForTenant(item, t):
			if r.OutranksDeferred(item) {
				deferred = append(deferred, item)
			}
		case r.IsStillToMake(item, t, r.View.ShardState):
			due = append(due, item)
		case isSetting && len(r.MissingKeys(w.Tenant, rules.DecisionOf(item), r.FindIdempotencyRecord)) > 0:
			keyed = append(keyed, item)
		}
	}
	return due, keyed, deferred
}

// Recovery meets a deletion from both sides. A replica may have one that its group lacks: it then hands over the
// erasure as a lost decision, and none of the tenant's writes. Or the group has one that the replica lacks: the tenant
// is then no lost creation, and its writes are counted, but their documents go no further than the leader's memory.

// isPurged reports whether an entry that is being salvaged is a write of which the shard has kept nothing else.
func (r *Reading) isPurged(p ownership.Position, e *shardpb.Entry, stranded bool) bool {
	if !r.View.HasDeletions || e.Kind != shardpb.Kind_KIND_WRITE {
		return false
	}
	if !stranded {
		return r.PurgedWrite(e.Tenant, p.Origin, p.Offset)
	}
	return r.hasFiled(p) && !r.View.Damaged && !r.LacksItems(e.Tenant) && r.isErased(p, e, true)
}

// WithoutDeleted returns what is to be filed of some rescued items. A write of a condemned tenant is filed without its
// documents, and only so that the purge which erases it counts it. The list under its key outlasts that, so it is counted once.
func (r *Reading) WithoutDeleted(items []*shardpb.Item) []*shardpb.Item {
	doomed := r.doomedItems()
	return slices.DeleteFunc(items, func(item *shardpb.Item) bool {
		if !doomed(item) {
			return false
		}
		w := item.Write
		w.Ops, w.Asked = nil, nil
		w.Incomplete, w.PieceOf = false, nil
		item.Emptied = true
		return ledger.IsCreation(item) || r.Get(r.SameKeyItems(keyspace.HashKey(w.Tenant, rules.ReplayKey(item)))) != nil
	})
}

// identifySalvaged leaves alone a write that has been filed, whose name may since have gone to another tenant. It reads
// through a source of its own, so that damage costs no write.
func (r *Reading) identifySalvaged(p ownership.Position, e *shardpb.Entry) {
	if e.Kind == shardpb.Kind_KIND_WRITE && !r.hasFiled(p) {
		s := rules.SourceOf(r.Apart())
		keyspace.ParseRow(s.Get(s.Named(schema.Tenants, e.Tenant))).Identify(e)
	}
}

// hasFiled reports whether an entry is stranded, and is not still to be undone.
func (r *Reading) hasFiled(p ownership.Position) bool {
	in := r.View.Log(p.Origin).StrandingOf(p.Incarnation, p.Offset)
	return in != nil && p.Offset >= in.First+in.ToUndo
}

type OffsetRange struct{ First, Last uint64 }
