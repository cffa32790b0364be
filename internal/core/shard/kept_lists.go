package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A replica's list of records (lost_deletes.go) may tell of a delete before anybody knows the record's name:
//
//  1. East puts a new record and deletes it, and both regions lose that.
//  2. A disk returns that has trimmed both entries. Its list lacks the record, and so does the shard.
//  3. An older disk returns with the put alone. To replay that would bring the record back.
//
// So both regions keep each list, and look up every write that they file. If the shard lacks a put and the replica
// still had its record, then the shard lacks the write that last put that record too. Only such records need be kept,
// and each has a far larger item in the ledger.

// listsToKeep returns what is to be kept of the lists among some items, and is not yet.
func (r *reading) listsToKeep(items []*shardpb.Item) (lists []*shardpb.Item) {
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
			return next <= kept.Known.Log(origin).End && reaches(kept.Keys, origin, next)
		}
		if (speaksOfPuts(pb.East) || speaksOfPuts(pb.West)) && r.Get(r.KeptList(kept)) == nil {
			lists = append(lists, kept)
		}
	}
	return lists
}

// fileDeletesAfter files the deletes that the kept lists show to have followed some newly filed writes.
func (rs *resolver) fileDeletesAfter(c *change, writes []*shardpb.Item) {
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
		deletes = append(deletes, c.deletesOfPut(put, lists, c, added)...)
	}
	for some := range slices.Chunk(deletes, mostLostDeletes) {
		rs.rescue(c, &shardpb.Rescue{Items: some})
	}
}
