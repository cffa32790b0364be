package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// rescue files the items that no replica has sent before.
func (rs *resolver) rescue(c *Change, r *shardpb.Rescue) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESCUE, Rescued: slices.DeleteFunc(r.Items, func(item *shardpb.Item) bool { return rs.ledger.wasRescued(c, item) })}
	if e.Decisions, e.Deferred = r.Decisions, r.Deferred; len(e.Rescued)+len(e.Decisions)+len(e.Deferred) == 0 {
		return Result{}
	}
	for _, item := range e.Rescued {
		// A write that a takeover stranded, and could not file whole, keeps its place among the others. No other has a place in its tenant's order.
		if item.Write.Seq == 0 || c.ShardState.Log(item.Origin).StrandingOf(item.LogIncarnation, item.LogOffset) == nil {
			item.Write.Epoch, item.Write.Seq = c.current(item.Write.Tenant).Epoch, 0
		}
		item.Write.Term = c.ShardState.Term
		item.MayBeInForce = item.MayBeInForce || !ledger.IsCreation(item) && c.mayHaveForgottenRetry(item.Write)
		if item.Origin != c.Here && !ledger.IsPlaced(item) {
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
func (l *ledgerWriter) wasRescued(c *Change, item *shardpb.Item) bool {
	tenant := item.Write.Tenant
	if ledger.IsCreation(item) && rules.JudgeCreation(item, c.current(tenant)).Made {
		return true
	}
	names := slices.Concat(l.findSameKeyItems(c, keyspace.HashKey(tenant, rules.ReplayKey(item))), c.WatchOf(tenant).Creations)
	return slices.ContainsFunc(names, func(name []byte) bool {
		var other shardpb.Item
		if !c.Load(c.Item(name), &other) {
			return false
		}
		sameRequest := ledger.RequestOf(other.Write) == ledger.RequestOf(item.Write) && !c.AreTwins(&other, item)
		return sameRequest || other.State == ledger.Open && SameCreation(&other, item)
	})
}

// enactRescue is never undone, and is repeated if a takeover strands the entry.
func (l *ledgerWriter) enactRescue(c *Change, e *shardpb.Entry) {
	c.keepDeferred(e.Deferred)
	for _, item := range e.Rescued {
		l.addToFiled(c, item)
		if !l.wasFiled(c, item) {
			item = item.CloneVT()
			c.Restated = true
			Stamp(item.Write, ledger.PositionOf(item))
			l.addItem(c, item)
			c.noteRescuedOps(item)
			if item.BaseEpoch != 0 {
				c.noteUndone(item.Write.Tenant, rules.BeganAt(item), item.BaseEpoch)
			}
		}
	}
}

// wasFiled reports whether the ledger has an item, or has erased it. An erasure leaves its name listed under its key.
func (l *ledgerWriter) wasFiled(c *Change, item *shardpb.Item) bool {
	name := ledger.NameOf(item)
	if c.Get(c.Item(name)) != nil || c.Hides(c.Item(name)) {
		return true
	}
	if c.BeforeThirdRelease || ledger.IsCreation(item) {
		return false
	}
	sameKey := l.findSameKeyItems(c, keyspace.HashKey(item.Write.Tenant, rules.ReplayKey(item)))
	return slices.ContainsFunc(sameKey, func(other []byte) bool { return slices.Equal(other, name) }) && c.isDoomed(item)
}

// addToFiled gives the ledger's item what only another copy of it says. Both regions may rescue one write at once, from
// different disks, and each files its own item first. They must end with the same.
func (l *ledgerWriter) addToFiled(c *Change, item *shardpb.Item) {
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
	c.Set(c.Item(ledger.NameOf(item)), codec.Encode(filed))
}

// noteRescued has the tenants' owner close the items that their clients have already made again, make the lost decisions,
// and raise a tenant past a rescued creation of its name.
func (l *ledgerWriter) noteRescued(c *Change, f *filing, e *shardpb.Entry) {
	settings := slices.DeleteFunc(slices.Clone(e.Deferred), func(item *shardpb.Item) bool { return item.Keys != nil })
	f.lost = append(append(f.lost, e.Decisions...), settings...)
	for _, rescued := range e.Rescued {
		if rescued.BaseEpoch != 0 {
			f.rivals = append(f.rivals, &shardpb.Handover{Tenant: rescued.Write.Tenant, Epoch: rules.BeganAt(rescued)})
			f.noteBase(rescued.Write.Tenant, rescued.BaseEpoch)
		}
		if item := (&shardpb.Item{}); c.Load(c.Item(ledger.NameOf(rescued)), item) && item.State == ledger.Open {
			f.writes = append(f.writes, item)
			l.noteIfDecided(c, f, item)
		}
	}
}

// A replica's list of records (reads/rescue_deletes.go) may tell of a delete before anybody knows the record's name:
//
//  1. East puts a new record and deletes it, and both regions lose that.
//  2. A disk returns that has trimmed both entries. Its list lacks the record, and so does the shard.
//  3. An older disk returns with the put alone. To replay that would bring the record back.
//
// So both regions keep each list, and look up every write that they file. If the shard lacks a put and the replica
// still had its record, then the shard lacks the write that last put that record too. Only such records need be kept,
// and each has a far larger item in the ledger.

// fileDeletesAfter files the deletes that the kept lists show to have followed some newly filed writes.
func (rs *resolver) fileDeletesAfter(c *Change, writes []*shardpb.Item) {
	if len(writes) == 0 {
		return
	}
	var lists, deletes []*shardpb.Item
	start, end := c.KeptLists()
	c.Scan(start, end, func(_, value []byte) bool {
		list := &shardpb.Item{}
		c.Check(list.UnmarshalVT(value))
		if c.Err == nil {
			lists = append(lists, list)
		}
		return c.Err == nil
	})
	if len(lists) == 0 {
		return
	}
	added := map[string]bool{}
	for _, put := range writes {
		deletes = append(deletes, c.DeletesOfPut(put, lists, c, added)...)
	}
	for some := range slices.Chunk(deletes, MostLostDeletes) {
		rs.rescue(c, &shardpb.Rescue{Items: some})
	}
}

// SameCreation goes by the identity alone if either is a command, which has no epoch yet.
func SameCreation(a, b *shardpb.Item) bool {
	if !ledger.IsCreation(a) || !ledger.IsCreation(b) {
		return false
	}
	x, y := salvage.CreationOf(a.Write.Handovers[0]), salvage.CreationOf(b.Write.Handovers[0])
	return x == y || x.Identity == y.Identity && min(x.Epoch, y.Epoch) == 0
}

// MostLostDeletes are filed at a time. The replica then sends the same lists again.
const MostLostDeletes = 1000

// noteFiledDeletes is for a new item. The notes outlast its operations (ledger_emptying.go), and name no record.
func (c *Change) noteFiledDeletes(name []byte, e *shardpb.Entry) {
	for _, op := range e.Ops {
		if len(op.Value) == 0 {
			c.Set(append(c.FiledDeletes(e.Tenant, op.Key), name...), nil)
		}
	}
}
