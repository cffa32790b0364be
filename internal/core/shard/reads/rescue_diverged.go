package reads

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A replica that has diverged, and may have led, lists a possible loss. Of its writes, those that the group is seen to
// lack go to the ledger (rescue_diverged_writes.go).

const causeDivergence = "divergence"

// UnlistedDivergences returns a possible loss for each diverged replica that may have led, until it is listed. Nothing
// says since when it differed. Nor need it have been the wrong one: one of the two that outvoted it may be a copy of
// the other.
func (r *Reading) UnlistedDivergences(setAside []*shardpb.Item, unixMs int64) (records []*shardpb.LossRecord) {
	for _, item := range setAside {
		if item.Diverged == nil {
			continue
		}
		id := fmt.Sprintf(apply.LossIDFormat, r.shard.ID, xxh3.Hash(codec.Encode(item)))
		if apply.IndexOfLoss(r.View.Losses, id) >= 0 {
			continue
		}
		window := &pb.LossWindow{Log: pb.LogName(r.shard.Region, r.shard.ID), ToUnixMs: unixMs}
		loss := &pb.Loss{Id: id, Region: r.shard.Region, Cause: causeDivergence, Window: window}
		records = append(records, &shardpb.LossRecord{Loss: loss, Serial: apply.NextSerial(r.View.Losses)})
	}
	return records
}

// isDivergedToken reports whether only a diverged leader can have given a tenant a token for a place that is in force:
// the ledger has its write from there, and the group's entry is not the tenant's. If that is the tenant's too, two
// writes have one token, and nothing tells their holders apart.
func (r *Reading) isDivergedToken(tenant string, p ownership.Position) bool {
	diverged := func(l *shardpb.LossRecord) bool { return l.Loss.GetCause() == causeDivergence }
	return slices.ContainsFunc(r.View.Losses, diverged) && r.lacksWriteFrom(tenant, p) && r.isAnothersPlace(tenant, p)
}

// lacksWriteFrom reports whether the ledger has a write that was set aside from an offset, and not made again since.
func (r *Reading) lacksWriteFrom(tenant string, p ownership.Position) bool {
	var names [][]byte
	r.FirstOfEachEpoch(tenant, func(first, _ []byte) {
		write := &shardpb.Entry{Kind: shardpb.Kind_KIND_WRITE, Tenant: tenant, Epoch: ledger.EpochOf(first)}
		place := ownership.Position{Origin: p.Origin, Offset: p.Offset}
		names = append(names, ledger.NameOf(ledger.PlacedItem(place, write)))
	})
	return slices.ContainsFunc(r.ItemsNamed(names), func(item *shardpb.Item) bool {
		return item.Origin == p.Origin && item.LogOffset == p.Offset && item.RemadeBy == 0
	})
}

// isAnothersPlace reports whether an entry that is in force is surely not a tenant's.
func (r *Reading) isAnothersPlace(tenant string, p ownership.Position) bool {
	if row := r.StoredRow(tenant); row.LastOrigin == p.Origin && row.LastOffset < p.Offset {
		return true
	}
	if p.Offset <= r.View.Log(p.Origin).Trimmed {
		return false
	}
	s, e := rules.SourceOf(r.Apart()), &shardpb.Entry{} // It may be trimmed meanwhile.
	s.Check(e.UnmarshalVT(s.ItemAt(&keyspace.Cursor{Series: s.Log(p.Origin)}, p.Offset)))
	return s.Err == nil && e.Kind == shardpb.Kind_KIND_WRITE && e.Tenant != "" && e.Tenant != tenant
}
