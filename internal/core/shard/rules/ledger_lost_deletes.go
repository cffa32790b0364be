package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func Reaches(list *shardpb.KeyList, origin pb.Region, offset uint64) bool {
	return (list.Through == nil || offset <= keyspace.EndOf(list.Through, origin)) && (!list.Kept || offset > keyspace.EndOf(list.Shared, origin))
}

// IsListed needs the hashes in order.
func IsListed(list *shardpb.KeyList, name string) bool {
	_, listed := slices.BinarySearch(list.Hashes, salvage.HashRecordName(name))
	return listed
}

// DeletesOfPut returns one for each record that an item puts, if a list's replica had that write and not the record, and the
// ledger has no later delete. It leaves out the records that are among the added, and adds the others.
func (s *Source) DeletesOfPut(put *shardpb.Item, lists []*shardpb.Item, now present, added map[string]bool) (deletes []*shardpb.Item) {
	w, at := put.Write, ledger.EntryOf(put)
	if IsLostDelete(put) || put.MayBeInForce || salvage.HasInForce(now.Logs().Log(put.Origin), at) {
		return nil
	}
	for _, item := range lists {
		if !salvage.HasInForce(item.Known.Log(put.Origin), at) || !Reaches(item.Keys, put.Origin, at.Offset) {
			continue
		}
		s.LoadOps(put)
		for _, op := range w.Ops {
			name, list := w.Tenant+"\x00"+op.Key, item.Keys
			inRange := string(list.Start) <= name && (len(list.End) == 0 || name < string(list.End))
			if len(op.Value) == 0 || !inRange || IsListed(list, name) || added[name] {
				continue
			}
			d := cache.LostDelete(now.Logs(), name, item.Known.Position(put.Origin, at.Offset), item.Known)
			if !s.deletesAfter(put, d) && s.Err == nil {
				d.FirstHome, d.Creation = s.tenantOf(put, now)
				deletes, added[name] = append(deletes, d), true
			}
		}
	}
	return deletes
}

// deletesAfter reports whether the ledger has a lost delete already, or another that follows a put.
func (s *Source) deletesAfter(put, d *shardpb.Item) (has bool) {
	s.DeletesOf(d.Write.Tenant, d.Write.Ops[0].Key, func(other *shardpb.Item) {
		has = has || other.Origin == put.Origin && ledger.EntryOf(other).Offset >= ledger.EntryOf(put).Offset || other.Origin == d.Origin && ledger.EntryOf(other) == ledger.EntryOf(d)
	})
	return has || s.Get(s.SameKeyItems(keyspace.HashKey(d.Write.Tenant, ReplayKey(d)))) != nil
}

// tenantOf returns the tenant that an item was written to.
func (s *Source) tenantOf(item *shardpb.Item, now present) (firstHome pb.Region, creation uint64) {
	to := ledger.WrittenTo(item)
	if !to.Known() && !ledger.IsRescued(item) {
		to = now.StoredRow(item.Write.Tenant).Identity()
		if undone := s.UnmadeCreation(item, s.WatchOf(item.Write.Tenant)); undone != nil {
			to = keyspace.IdentityOf(undone.Write)
		}
	}
	return to.FirstHome, to.Creation
}

// DeletesOf visits the ledger's items that delete a record.
func (s *Source) DeletesOf(tenant, key string, visit func(*shardpb.Item)) {
	start := s.FiledDeletes(tenant, key)
	s.Scan(start, keyspace.Past(start), func(key, _ []byte) bool {
		if item := (&shardpb.Item{}); s.Load(s.Item(key[len(start):]), item) && s.Err == nil {
			visit(item)
		}
		return s.Err == nil
	})
}

// IsLostDelete reports whether an item is one that DeleteOf made. Its place is that of its write, or a later one.
func IsLostDelete(item *shardpb.Item) bool {
	return ledger.IsRescued(item) && item.Write.Incomplete && len(item.Write.Ops) == 1 && len(item.Write.Ops[0].Value) == 0
}
