package reads

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// OnlyNamesLogs reports whether something that a replica has set aside is there only to say which entries its keys had.
func OnlyNamesLogs(item *shardpb.Item) bool {
	return item.Known != nil && item.Keys == nil && item.Write.SizeVT() == (&shardpb.Entry{Term: item.Write.Term}).SizeVT()
}

// UnlistedLosses returns the windows that a shard must list if it has begun again from nothing, and no re-seed has said so:
//
//  1. West loses its disks while East's shard is too damaged to greet it.
//  2. An operator gives East's up. Both are now empty, and confirm each other as those of a new cluster would.
//  3. Only East's old keys show that the logs ever had entries, even if no write can be read from them.
func (r *Reading) UnlistedLosses(setAside []*shardpb.Item, unixMs int64) (records []*shardpb.LossRecord) {
	unrelated := func(item *shardpb.Item) bool {
		return OnlyNamesLogs(item) && item.Known.Outbox.Common(r.View.Outbox) == 0 && item.Known.Inbox.Common(r.View.Inbox) == 0
	}
	byReseed := func(record *shardpb.LossRecord) bool { return record.Loss.Cause == apply.ReasonReseed }
	if !slices.ContainsFunc(setAside, unrelated) || slices.ContainsFunc(r.View.Losses, byReseed) {
		return nil
	}
	for _, region := range []pb.Region{pb.East, pb.West} {
		window := &pb.LossWindow{Log: pb.LogName(region, r.shard.ID), ToUnixMs: unixMs}
		id := fmt.Sprintf(apply.LossIDFormat, r.shard.ID, xxh3.Hash(codec.Encode(window)))
		records = append(records, &shardpb.LossRecord{Loss: &pb.Loss{Id: id, Region: region, Cause: apply.ReasonReseed, Window: window}})
	}
	return records
}

// listLosses names the shard's tenants in its first item only, since they are the same for all.
func (r *Reading) listLosses() *pb.Response {
	r.preferLeader()
	list := &pb.ListLossesResponse{}
	for _, record := range r.View.Losses {
		list.Items = append(list.Items, record.Loss.CloneVT())
	}
	if len(list.Items) > 0 {
		start, end := r.Table(schema.Tenants)
		r.Scan(start, end, func(key, _ []byte) bool {
			if name := string(r.Rest(key)); name != keyspace.Uncreated {
				list.Items[0].Tenants = append(list.Items[0].Tenants, name)
			}
			return true
		})
	}
	return &pb.Response{Body: &pb.Response_ListLosses{ListLosses: list}}
}
