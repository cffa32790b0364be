package reads

import (
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// rehearse returns a rehearsal that shares nothing with the shard but what the reading shows. It returns nil if the
// reading has failed.
func (r *Reading) rehearse() *apply.Rehearsal {
	state := &shardpb.State{}
	if !r.Load(r.StateKey(), state) || r.Err != nil {
		return nil
	}
	tried := &cache.Trial{Beneath: r.From}
	c := &apply.Change{
		Source: rules.SourceOf(keyspace.Source{
			Keys: r.Keys, From: tried, Dictionaries: r.Dictionaries, Level: r.Level, Applying: state,
		}),
		Workspace: &apply.Workspace{State: state, Tenants: cache.NewTenants(r.Keys, &cache.TenantMemory{}, 0)},
		Shard:     r.shard.Shared, Trial: tried, ShardState: state.ShardState, Here: r.shard.Region,

		CommandContext: apply.CommandContext{AfterFirstRelease: true, DefaultMaxBytes: r.DefaultQuota()},
	}
	c.Rehearsing = true
	c.Tenants.Partial.Store(true)
	ap := &apply.Applier{}
	ap.Reset()
	ap.Banks.BeginBank(c)
	c.FindLogEnds()
	return &apply.Rehearsal{Change: c, Resolver: &ap.Resolver}
}

// rehearseAsOwner is rehearse, as if this region owned a tenant, and could create it.
func (r *Reading) rehearseAsOwner(tenant string) *apply.Rehearsal {
	h := r.rehearse()
	if h == nil {
		return nil
	}
	h.Edit(tenant).Owner = h.Here
	uncreated := h.Edit(keyspace.Uncreated)
	if !uncreated.Exists() { // It is stored only once it has changed.
		*uncreated = *cache.FirstUncreated(r.shard.ID)
	}
	uncreated.Owner = h.Here
	return h
}

// Screen rehearses a request. It blocks, and is safe from any goroutine.
func (s *Replica) Screen(request *pb.Request) apply.Screening {
	var found apply.Screening
	screened := false
	s.Look(func(r *Reading) {
		r.atOneMoment(func() {
			if h := r.rehearse(); h != nil {
				h.Scope = request.Scope
				found, screened = h.Screen(request)
			}
		})
	})
	if !screened {
		return apply.Screening{Refusal: pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"shard %d cannot read all that this depends on; try again, or finish the upgrade", s.ID)}
	}
	return found
}

// ExplainRefusal is Rehearsal.Explain on the shard as it is now, which may be later than the refusal. It blocks, and is
// safe from any goroutine.
func (s *Replica) ExplainRefusal(id string, refusal *pb.Error) *pb.Error {
	name, _, _ := ledger.ParseID(id)
	explained := refusal
	s.Look(func(r *Reading) {
		r.atOneMoment(func() {
			if h := r.rehearse(); h != nil {
				explained = h.Explain(name, refusal)
			}
		})
	})
	return explained
}
