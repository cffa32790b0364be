package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A stranded creation of a tenant is an item of the ledger with seq zero, so it comes before the
// tenant's stranded writes, and a replay in order brings back the tenant and then its records.
//
// The name may have been created again meanwhile. To the API, a creation with the same home is a repeat
// and one with another home is a conflict, and the ledger judges alike. A repeat supersedes the item,
// and the stranded writes are judged record by record. A tenant with another home may be somebody
// else's, so none of the stranded writes goes into it until an operator has forced the creation.

func isCreation(item *shardpb.Item) bool { return item.Write.Kind == shardpb.Kind_KIND_CREATION }

func homeOf(creation *shardpb.Item) pb.Region { return creation.Write.Handovers[0].Home }

func judgeCreation(item *shardpb.Item, tenant *row) verdict {
	switch {
	case !tenant.exists():
		return verdict{}
	case tenant.firstHome == homeOf(item):
		return verdict{made: true}
	default:
		return verdict{conflict: conflictTenant}
	}
}

// judgeTenant says whether a stranded write's tenant is the one that it was written to.
func (s *source) judgeTenant(write *shardpb.Item, watch *shardpb.Watch, tenant *row) pb.StrandedConflict {
	for _, name := range watch.Creations {
		var creation shardpb.Item
		if !s.load(s.item(name), &creation) || creation.Write.Term != write.Write.Term && !slices.Equal(branchOf(&creation), branchOf(write)) {
			continue
		}
		switch creation.State {
		case open:
			return conflictEarlier
		case discarded:
			return conflictTenant
		}
	}
	if !tenant.exists() {
		return conflictTenant
	}
	return noConflict
}

// replayCreation creates the tenant again. This region owns it, whatever its home, as it does the
// tenants of a takeover: so its writes can follow at once, even while the other region is away.
func (c *change) replayCreation(name []byte, item *shardpb.Item, actor string) {
	tenant := item.Write.Tenant
	done := &shardpb.Resolution{Item: name, State: replayed, Actor: actor}
	if c.tenants.current(tenant).exists() {
		c.close(done) // it was forced, which says that the two tenants are one
		return
	}
	epoch := ownership.NextEpoch(item.Write.Epoch+2*uint64(len(c.state.Takeovers)), c.here)
	c.appendCreation(&shardpb.Handover{Tenant: tenant, Home: homeOf(item), Owner: c.here, Epoch: epoch}, done)
}

// appendCreation creates a tenant, and closes the stranded creations that this repeats.
func (c *change) appendCreation(h *shardpb.Handover, resolutions ...*shardpb.Resolution) {
	if c.state.StrandedOpen > 0 {
		for _, name := range c.watchOf(h.Tenant).Creations {
			var item shardpb.Item
			if !resolves(resolutions, name) && c.load(c.item(name), &item) && item.State == open && homeOf(&item) == h.Home {
				resolutions = append(resolutions, &shardpb.Resolution{Item: name, State: superseded})
			}
		}
	}
	c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_CREATION, Handovers: []*shardpb.Handover{h}, Resolutions: resolutions})
}

func resolves(resolutions []*shardpb.Resolution, item []byte) bool {
	return slices.ContainsFunc(resolutions, func(r *shardpb.Resolution) bool { return slices.Equal(r.Item, item) })
}
