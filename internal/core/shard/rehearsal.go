package shard

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// rehearsal runs the code that replays items, over a snapshot, and keeps the changes in memory (trial.go). Whatever
// foretells a replay asks one, and so has no rules of its own: a summary, an item's conflict, and a leader's screening.
type rehearsal struct {
	*change
	resolver *resolver
}

// rehearse returns a rehearsal that shares nothing with the shard but what the reading shows. It returns nil if the
// reading has failed.
func (r *reading) rehearse() *rehearsal {
	state := &shardpb.State{}
	if !r.Load(r.StateKey(), state) || r.Err != nil {
		return nil
	}
	tried := &trial{beneath: r.From}
	c := &change{
		source: sourceOf(keyspace.Source{
			Keys: r.Keys, From: tried, Dictionaries: r.Dictionaries, Level: r.Level, Applying: state,
		}),
		workspace: &workspace{state: state, tenants: newTenantCache(r.Keys, &TenantMemory{}, 0)},
		shard:     r.shard.shared, trial: tried, shardState: state.ShardState, here: r.shard.region,

		commandContext: commandContext{afterFirstRelease: true, defaultMaxBytes: r.defaultQuota()},
	}
	c.rehearsing = true
	c.tenants.partial.Store(true)
	ap := &applier{}
	ap.reset()
	ap.banks.beginBank(c)
	c.findLogEnds()
	return &rehearsal{change: c, resolver: &ap.resolver}
}

// rehearseAsOwner is rehearse, as if this region owned a tenant, and could create it.
func (r *reading) rehearseAsOwner(tenant string) *rehearsal {
	h := r.rehearse()
	if h == nil {
		return nil
	}
	h.edit(tenant).Owner = h.here
	uncreated := h.edit(keyspace.Uncreated)
	if !uncreated.Exists() { // It is stored only once it has changed.
		*uncreated = *firstUncreated(r.shard.ID)
	}
	uncreated.Owner = h.here
	return h
}

// openItem returns nil unless the ledger has the item, and it awaits a decision.
func (h *rehearsal) openItem(name []byte) *shardpb.Item {
	item := &shardpb.Item{}
	if !h.Load(h.Item(name), item) || h.Err != nil || item.State != ledger.Open || h.isDoomed(item) {
		return nil
	}
	return item
}

// replay makes an open item, or returns why it cannot.
func (h *rehearsal) replay(item *shardpb.Item, force bool) *pb.Error {
	h.MetHidden = false
	return h.resolver.replay(h.change, item, &shardpb.Resolve{Request: &pb.ResolveRequest{Force: force}})
}

// canGoOn reports whether the rehearsal has read all that it needed so far, and has time and memory for another item.
func (h *rehearsal) canGoOn() bool {
	return h.Err == nil && h.Fetched < bytesReadPerPage && h.trial.bytes < h.shard.TrialBytes
}
