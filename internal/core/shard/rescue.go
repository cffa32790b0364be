package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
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

// decompressRescued decompresses some items with the store's dictionaries, and leaves out those whose dictionary is lost. It reports
// false if a re-seed may yet bring that.
func (r *reading) decompressRescued(rescue *shardpb.Rescue) (settled bool) {
	decompress, all := r.Decompressor(r.StoredDictionary), len(rescue.Items)
	for _, item := range rescue.Items {
		decompress(item)
	}
	rescue.Items = slices.DeleteFunc(rescue.Items, func(item *shardpb.Item) bool { return needsDictionary(item.Write.Ops) })
	if len(rescue.Items) == all {
		return true
	}
	if r.Err != nil || r.view.Regaining() || r.shard.ahead.Load().interruptions != r.view.interruptions {
		return false
	}
	r.shard.m.Log().Error("writes that were given up cannot be decompressed, since their dictionary is lost", "shard", r.shard.ID, "writes", all-len(rescue.Items))
	return true
}

// Rescue implements replica.Rescuer. It files nothing until the shard has all that the other region has of either log.
func (s *Shard) Rescue(writes [][]byte, done func(ok, hadFirst bool)) {
	rescue := &shardpb.Rescue{}
	var settled, hadFirst, more bool
	var unlisted []*shardpb.LossRecord
	now := s.m.Wall().UnixMilli()
	// Once the other region has taken an entry of this incarnation, it has no entry of this log that is not here. A vouch proves no such thing.
	a := s.ShardState()
	agreed := a.Outbox.Head().Incarnation == a.Incarnation && a.UndoFloor >= a.Outbox.Head().First && !a.ForkOpen()
	lastDecisionsArrived := a.UndoFloor >= min(s.decisionsSentAt, a.Outbox.End)
	s.m.Go(func() {
		read := s.look(func(r *reading) {
			var others []*shardpb.Item // decisions, tenants and lists of keys
			for _, write := range writes {
				item := &shardpb.Item{}
				r.Check(item.UnmarshalVT(write))
				r.Check(checkKind(item.Write.GetKind())) // If that is unknown, the replica keeps its file.
				if item.Known == nil {
					rescue.Items = append(rescue.Items, item)
				} else if item.Diverged != nil || !salvage.Covers(r.view.ShardState, item.Known) {
					others = append(others, item)
				}
			}
			if r.Err != nil || !r.view.Writable() {
				return
			}
			unlisted = slices.Concat(r.unlistedLosses(others, now), r.unlistedDivergences(others, now))
			if others = slices.DeleteFunc(others, onlyNamesLogs); unlisted != nil || slices.ContainsFunc(slices.Concat(rescue.Items, others), r.view.mayYetArrive) {
				return
			}
			rescue.Items = r.withoutShared(rescue.Items)
			had := r.reachedOutbox(rescue.Items)
			rescue.Items, hadFirst = slices.DeleteFunc(rescue.Items[had:], r.has), had > 0
			others = slices.DeleteFunc(others, func(item *shardpb.Item) bool { return ledger.IsCreation(item) && r.hasCreation(item) })
			if settled = (agreed || len(rescue.Items)+len(others) == 0) && r.decompressRescued(rescue); settled {
				deletes, moreDeletes := r.lostDeletes(others)
				rescue.Items = slices.Concat(r.view.lostCreations(others), rescue.Items, deletes)
				rescue.Items = r.withoutDeleted(rescue.Items)
				var keyed []*shardpb.Item
				rescue.Decisions, keyed, rescue.Deferred = r.lostDecisions(others)
				rescue.Deferred = append(rescue.Deferred, r.listsToKeep(others)...)
				more = moreDeletes || len(rescue.Decisions)+len(rescue.Deferred) > 0
				// Keys are passed on once. The regions drop their records at different times, so this one might never see them kept.
				rescue.Decisions, more = append(rescue.Decisions, keyed...), more || len(keyed) > 0 && !lastDecisionsArrived
			}
		})
		settled = settled && read
	}, func() {
		if unlisted != nil {
			s.Propose(&shardpb.Command{Body: &shardpb.Command_Losses{Losses: &shardpb.Losses{Records: unlisted}}}, func(Result) { done(false, false) })
			return
		}
		if !lastDecisionsArrived {
			rescue.Decisions = nil
		}
		if !settled || len(rescue.Items)+len(rescue.Decisions)+len(rescue.Deferred) == 0 {
			done(settled && !more, hadFirst)
			return
		}
		s.Propose(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: rescue}}, func(r Result) {
			if len(rescue.Decisions) > 0 {
				s.decisionsSentAt = s.ShardState().Outbox.End
			}
			done(r.Response == nil && !more, hadFirst)
		})
	})
}

// has reports whether an item's place is in force, or the ledger has all that it tells of its write.
func (r *reading) has(item *shardpb.Item) (has bool) {
	if !ledger.IsPlaced(item) {
		return false
	}
	if ledger.IsCreation(item) && r.hasCreation(item) {
		return true
	}
	if salvage.AccountsFor(r.view.Log(item.Origin), item.LogIncarnation, item.LogOffset) || item.LogIncarnation == 0 && (r.showsWrite(item) || r.logsWrite(item)) {
		return true
	}
	if s := sourceOf(r.Apart()); s.wholeOf(item) != nil { // A damaged item must not hold this one up.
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
			item.LogIncarnation = other.Write.Incarnation // so that the two are known for one write (pieces.go)
		}
		return !has && w.Seq != 0
	})
	return has
}

// showsWrite reports whether each record that an item wrote is still just as it left it. It reads through a source of its own, so
// that a damaged record holds up no item.
func (r *reading) showsWrite(item *shardpb.Item) bool {
	s, w := sourceOf(r.Apart()), item.Write
	return len(w.Ops) > 0 && !slices.ContainsFunc(w.Ops, func(op *pb.Op) bool {
		now := keyspace.ParseRecord(s.Get(s.Record(w.Tenant, op.Key)))
		return now.Origin != item.Origin || now.Place() != keyspace.WritePlace{Epoch: w.Epoch, Seq: w.Seq, Offset: item.LogOffset} ||
			!s.SameDocument(w.Tenant, now.Compressed, op.Value)
	})
}

// logsWrite reports whether the log accounts for the same request at an item's offset. An item that was made up from a record
// has no request, and is known as showsWrite knows it. It too reads through a source of its own.
func (r *reading) logsWrite(item *shardpb.Item) bool {
	s, log, e := sourceOf(r.Apart()), r.view.Log(item.Origin), &shardpb.Entry{}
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

// mayYetArrive reports whether an item is of the other region's log, and that region may still have it to send.
func (v *view) mayYetArrive(item *shardpb.Item) bool {
	p := ownership.Position{Origin: item.Origin, Incarnation: item.LogIncarnation, Offset: item.LogOffset, Term: ownership.Term(item.Write.Term)}
	if p.Origin == v.Region || !ledger.IsPlaced(item) || v.Inbox.Has(p.Incarnation, p.Offset) {
		return false
	}
	return v.Regaining() || v.ForkOpen() || v.Fate(p) == ownership.NotYet && p.Incarnation == v.Inbox.Head().Incarnation
}

// reachedOutbox counts the items up to the last bare command that the outbox has. The outbox is a prefix of what was
// accepted, so any of those that it lacks was refused. It marks the later ones that it may have had, and has trimmed.
func (r *reading) reachedOutbox(items []*shardpb.Item) (n int) {
	isCommand := func(item *shardpb.Item) bool { return !ledger.IsPlaced(item) && item.Write.Term == 0 } // one from a ledger has a term
	if !slices.ContainsFunc(items, isCommand) {
		return 0
	}
	made, retained, log := map[uint64]int{}, map[uint64]bool{}, r.view.Outbox
	for _, item := range items {
		made[ledger.RequestOf(item.Write)] = 0
	}
	r.WritesIn(r.shard.region, log.Trimmed+1, func(_ uint64, e *shardpb.Entry) {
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

// rescue files the items that no replica has sent before.
func (rs *resolver) rescue(c *change, r *shardpb.Rescue) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESCUE, Rescued: slices.DeleteFunc(r.Items, func(item *shardpb.Item) bool { return rs.ledger.wasRescued(c, item) })}
	if e.Decisions, e.Deferred = r.Decisions, r.Deferred; len(e.Rescued)+len(e.Decisions)+len(e.Deferred) == 0 {
		return Result{}
	}
	for _, item := range e.Rescued {
		// A write that a takeover stranded, and could not file whole, keeps its place among the others. No other has a place in its tenant's order.
		if item.Write.Seq == 0 || c.shardState.Log(item.Origin).StrandingOf(item.LogIncarnation, item.LogOffset) == nil {
			item.Write.Epoch, item.Write.Seq = c.current(item.Write.Tenant).Epoch, 0
		}
		item.Write.Term = c.shardState.Term
		if item.Origin != c.here && !ledger.IsPlaced(item) {
			item.Write.Incarnation = item.Offset // so that it sorts before those that its own region has kept
		}
		if ledger.IsCreation(item) { // It must sort before its tenant's writes, which may have lower offsets in the other log.
			item.Offset, item.Write.Incarnation = item.Offset+item.Write.Incarnation, 0
		}
	}
	rs.outbox.append(c, e)
	var filed filing
	rs.ledger.noteRescued(c, &filed, e)
	rs.actOn(c, &filed)
	return Result{}
}

// wasRescued also skips the creation of a tenant that exists.
func (l *ledgerWriter) wasRescued(c *change, item *shardpb.Item) bool {
	tenant := item.Write.Tenant
	if ledger.IsCreation(item) && judgeCreation(item, c.current(tenant)).made {
		return true
	}
	names := slices.Concat(l.findNamesakes(c, keyspace.HashKey(tenant, replayKey(item))), c.WatchOf(tenant).Creations)
	return slices.ContainsFunc(names, func(name []byte) bool {
		var other shardpb.Item
		return c.Load(c.Item(name), &other) && (ledger.RequestOf(other.Write) == ledger.RequestOf(item.Write) || other.State == ledger.Open && sameCreation(&other, item))
	})
}

// enactRescue is never undone, and is repeated if a takeover strands the entry.
func (l *ledgerWriter) enactRescue(c *change, e *shardpb.Entry) {
	c.keepDeferred(e.Deferred)
	for _, item := range e.Rescued {
		l.addToFiled(c, item)
		if !l.wasFiled(c, item) {
			item = item.CloneVT()
			c.restated = true
			stamp(item.Write, ledger.PositionOf(item))
			l.addItem(c, item)
			c.noteRescuedOps(item)
			if item.BaseEpoch != 0 {
				c.noteUndone(item.Write.Tenant, beganAt(item), item.BaseEpoch)
			}
		}
	}
}

// wasFiled reports whether the ledger has an item, or has erased it. An erasure leaves its name among its namesakes.
func (l *ledgerWriter) wasFiled(c *change, item *shardpb.Item) bool {
	name := ledger.NameOf(item)
	if c.Get(c.Item(name)) != nil || c.Hides(c.Item(name)) {
		return true
	}
	if c.beforeThirdRelease || ledger.IsCreation(item) {
		return false
	}
	namesakes := l.findNamesakes(c, keyspace.HashKey(item.Write.Tenant, replayKey(item)))
	return slices.ContainsFunc(namesakes, func(other []byte) bool { return slices.Equal(other, name) }) && c.isDoomed(item)
}

// addToFiled gives the ledger's item what only another copy of it says. Both regions may rescue one write at once, from
// different disks, and each files its own item first. They must end with the same.
func (l *ledgerWriter) addToFiled(c *change, item *shardpb.Item) {
	if !item.MayBeInForce && item.Write.PieceOf == nil {
		return
	}
	filed := &shardpb.Item{}
	if found := c.Load(c.Item(ledger.NameOf(item)), filed); !found || c.Err != nil {
		return
	}
	filed.MayBeInForce = filed.MayBeInForce || item.MayBeInForce
	if filed.Write.PieceOf == nil {
		filed.Write.PieceOf = item.Write.PieceOf
		l.listPiece(c, filed)
	}
	c.set(c.Item(ledger.NameOf(item)), codec.Encode(filed))
}

// beganAt returns the first epoch of a rescued creation's tenant. A command tells only which one it was to begin after.
func beganAt(creation *shardpb.Item) uint64 {
	return max(creation.Write.Handovers[0].Epoch, creation.BaseEpoch)
}

// noteRescued has the tenants' owner close the items that their clients have already made again, make the lost decisions,
// and raise a tenant past a rescued creation of its name.
func (l *ledgerWriter) noteRescued(c *change, f *filing, e *shardpb.Entry) {
	settings := slices.DeleteFunc(slices.Clone(e.Deferred), func(item *shardpb.Item) bool { return item.Keys != nil })
	f.lost = append(append(f.lost, e.Decisions...), settings...)
	for _, rescued := range e.Rescued {
		if rescued.BaseEpoch != 0 {
			f.rivals = append(f.rivals, &shardpb.Handover{Tenant: rescued.Write.Tenant, Epoch: beganAt(rescued)})
			f.noteBase(rescued.Write.Tenant, rescued.BaseEpoch)
		}
		if item := (&shardpb.Item{}); c.Load(c.Item(ledger.NameOf(rescued)), item) && item.State == ledger.Open {
			f.writes = append(f.writes, item)
			l.noteIfDecided(c, f, item)
		}
	}
}
