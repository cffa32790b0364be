package salvage

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// SetAside leaves a document whose dictionary cannot be read to the leader.
func (a *Audit) SetAside(item *shardpb.Item) {
	if a.checked() {
		a.decompress(item)
		a.checked()
		a.noteDeletes(item.Origin, item.LogOffset, item.Write)
		a.yield(a.orderOf(item), codec.Encode(item))
	}
}

// withLogs makes an item of what is no write. It has the place of the inbox's last entry, so that the leader waits for
// what may yet arrive.
func (a *Audit) withLogs(e *shardpb.Entry) *shardpb.Item {
	p := a.own.Position(a.own.Region.Other(), a.own.Inbox.End)
	e.Term = uint64(p.Term)
	return &shardpb.Item{
		Write: e, Origin: p.Origin, LogIncarnation: p.Incarnation, LogOffset: p.Offset, Known: BareLogs(a.own),
	}
}

// setAsideWrite says which tenant an item was written to, since its creation may not be filed with it, and the name may
// have gone to another. It reads through a source of its own, so that damage costs no write. If the item is from the
// replica's ledger, stored is as it was there.
func (a *Audit) setAsideWrite(item, stored *shardpb.Item) {
	s, name := a.Reader, item.Write.Tenant
	to := keyspace.ParseRow(s.Get(s.Named(schema.Tenants, name))).Identity()
	if stored != nil {
		if creation := s.UnmadeCreation(stored, s.WatchOf(name)); creation != nil {
			to = keyspace.IdentityOf(creation.Write)
		}
	}
	if !a.Survives(s.Err) {
		to = a.onlyTenant(item.Write)
	}
	a.setAsideFor(to, item)
}

func (a *Audit) setAsideFor(to keyspace.Identity, item *shardpb.Item) {
	if a.wasPurged(item) {
		return
	}
	if !ledger.IsCreation(item) && !ledger.WrittenTo(item).Known() {
		item.FirstHome, item.Creation = to.FirstHome, to.Creation
	}
	a.SetAside(item)
}
