package reads

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/numbering"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An archive restores tenants, and not only their records. So a consumer that asks with for_archive is also told who
// each tenant is and what its settings are, and of each write that a deletion has kept from it.
//
// A reset has the settings as they are when it is given. A change in the log is given even while its tenant awaits a
// reset, so whichever comes last is never the older.

// settingsOf describes a tenant as it is now.
func (f *feeding) settingsOf(name string, t *keyspace.Row) *pb.Tenant {
	described := f.shard.DescribeTenant(name, t)
	described.History, described.Numbers = f.EpochChanges(name), f.HighestNumber(name, t, f.View.ShardState)
	described.Indexes = f.DescribeIndexes(name, t)
	described.Created = f.Created(name)
	return described
}

// describeReset adds the tenant to the reset of a walk.
func (f *feeding) describeReset(reset *pb.Change, t *keyspace.Row, shown *pb.SnapshotResponse) {
	described := f.settingsOf(reset.Tenant, t)
	described.Epoch, described.Seq = shown.Epoch, shown.Seq
	described.Token, described.Records = shown.Token, shown.Records
	reset.Tenants = []*pb.Tenant{described}
}

// describeCreation adds the tenant to the reset of a new one. The tenant may be gone, so all is from its entry.
func (f *feeding) describeCreation(reset *pb.Change, at ownership.Position, e *shardpb.Entry) {
	h := e.Handovers[0]
	reset.Tenants = []*pb.Tenant{{
		Name: h.Tenant, Home: h.Home, FirstHome: h.Home, Creation: h.Creation,
		Epoch: h.Epoch, FirstEpoch: cmp.Or(h.ReplayedEpoch, h.Epoch), Token: f.tokenOf(at, h.Tenant), Numbers: new(uint64(0)),
		Indexes: changedIndexes(e),
		History: []*pb.EpochChange{{Epoch: h.Epoch, Owner: h.Owner, Cause: pb.KindCreation, UnixMs: e.UnixMs}},
	}}
}

// describeNumbers adds the tenant's highest number to a write at which its sequences leap. A restore allows for all
// that they can rise by one at a time, between two copies.
func describeNumbers(write *pb.Change, e *shardpb.Entry) {
	if now := e.Numbers.GetNow(); now.GetShift() != e.Numbers.GetWas().GetShift() {
		write.Tenants = []*pb.Tenant{{Name: e.Tenant, Numbers: new(numbering.Highest(now))}}
	}
}

// describeReplay dates the stranded write that a write replays, given the name of its item. An item that cannot be read
// costs only that date.
func (f *feeding) describeReplay(write *pb.Change, name []byte) {
	if !f.q.ForArchive || f.Err != nil {
		return
	}
	if item := f.PeekItem(name); item != nil {
		write.FirstMadeUnixMs = f.Original(item).Write.GetUnixMs()
	}
	if apply.IsDamage(f.Err) {
		f.Err = nil
		write.FirstMadeUnixMs = 0
	}
}

// passSettings gives what an entry that changes no record does to the settings of the consumer's tenants. It reports
// whether the place may move past the entry.
func (f *feeding) passSettings(e *shardpb.Entry) bool {
	item := &pb.Change{Kind: pb.ChangeHomes, UnixMs: e.UnixMs}
	if e.Kind == shardpb.Kind_KIND_QUOTA && f.wants(e.Tenant) {
		item.Kind, item.Tenant = pb.ChangeQuota, e.Tenant
		item.Tenants = []*pb.Tenant{{Name: e.Tenant, OwnQuota: e.MaxBytes != nil, MaxBytes: e.MaxBytes}}
	}
	if changed := changedIndexes(e); changed != nil && f.wants(e.Tenant) {
		item.Kind, item.Tenant = pb.ChangeIndex, e.Tenant
		item.Tenants = []*pb.Tenant{{Name: e.Tenant, Indexes: changed}}
	}
	for _, h := range e.Handovers {
		if h.Home != h.WasHome && f.wants(h.Tenant) {
			item.Tenants = append(item.Tenants, &pb.Tenant{Name: h.Tenant, Home: h.Home})
		}
	}
	return len(item.Tenants) == 0 || f.give(item)
}

// changedIndexes returns, in order, each index that an entry defines, and only the name of each that it drops or that has
// failed. It leaves out a step of building or clearing one.
func changedIndexes(e *shardpb.Entry) (changed []*pb.Index) {
	counts := func(x *shardpb.Index) bool { return x.GetName() != "" && x.Failure == "" }
	for _, change := range apply.IndexingsOf(e) {
		switch was, now := change.GetWas(), change.GetNow(); {
		case counts(now) && change.Defines:
			changed = append(changed, keyspace.DescribeIndex(now))
		case counts(was) && !counts(now):
			changed = append(changed, &pb.Index{Name: was.Name})
		}
	}
	return changed
}

// giveErased tells of a write whose tenant has since been deleted.
func (f *feeding) giveErased(write *pb.Change) bool {
	return f.give(&pb.Change{
		Kind: pb.ChangeErased, Tenant: write.Tenant, Epoch: write.Epoch, Seq: write.Seq, UnixMs: write.UnixMs,
		ReplayOf: write.ReplayOf, FirstMadeUnixMs: write.FirstMadeUnixMs,
	})
}

// giveSettings is for a tenant that a walk passes. The entries that the logs no longer have may have changed them.
func (f *feeding) giveSettings(name string, t *keyspace.Row) bool {
	return f.give(&pb.Change{Kind: pb.ChangeSettings, Tenant: name, Tenants: []*pb.Tenant{f.settingsOf(name, t)}})
}
