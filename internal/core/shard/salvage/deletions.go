package salvage

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// wasPurged is for a write that is about to be set aside. It reads through a source of its own, so that damage costs
// no write.
func (a *Audit) wasPurged(item *shardpb.Item) bool {
	s := a.Apart()
	inForce := ledger.IsPlaced(item) && HasInForce(a.own.Log(item.Origin), ledger.EntryOf(item))
	return inForce && s.PurgedWrite(item.Write.Tenant, item.Origin, item.LogOffset)
}

// isOfCondemned is for a setting that is about to be set aside. The group would meet it before its tenant's erasure, and
// might give it to a later tenant. It reads as wasPurged does.
func (a *Audit) isOfCondemned(setting *shardpb.Setting) bool {
	s := a.Apart()
	return s.ForCondemned(setting.Tenant, setting.Decision)
}

func (a *Audit) SetAsideCondemned(name string, d keyspace.Condemnation) {
	item := a.withLogs(keyspace.Erasure(name, d.Removal()))
	item.FirstHome, item.Creation = d.Tenant.FirstHome, d.Tenant.Creation
	a.SetAside(item)
}

// auditCondemned is for keys whose logs have trimmed or lost entries that the group lacks.
func (a *Audit) auditCondemned(key, value []byte) {
	name, rest, found := bytes.Cut(a.Rest(key), []byte{0})
	if found {
		a.SetAsideCondemned(string(name), keyspace.ParseCondemnation(rest).WithValue(value))
	}
}
