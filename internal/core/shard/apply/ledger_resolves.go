package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DisplacedBit is set in State.StrandedStates once any item has been displaced.
const DisplacedBit = 1 << 31

func (c *Change) HasDisplaced() bool { return c.State.StrandedStates&DisplacedBit != 0 }

// judgeResolves refuses a commit that resolves what it may not, or that retries a displaced write.
func (l *ledgerWriter) judgeResolves(c *Change, r *pb.CommitRequest, fingerprint uint64) *pb.Error {
	if c.HasDisplaced() && r.GetIdempotencyKey() != "" {
		sameKey := c.ItemsNamed(l.findSameKeyItems(c, keyspace.HashKey(r.Tenant, r.GetIdempotencyKey())))
		retried := func(item *shardpb.Item) bool {
			return rules.IsDisplaced(item, fingerprint) && !item.Emptied && (!c.IsAnothers(item, c) || c.MayBeOwn(item, c))
		}
		if slices.ContainsFunc(sameKey, retried) {
			return pb.Errorf(pb.Code_CODE_CONFLICT, "this repeats a stranded write, and a commit has taken its place; "+
				"read the records, and use a new idempotency key if you still want the write")
		}
	}
	if len(r.Resolves) == 0 {
		return nil
	}
	if c.holes != nil { // The items may lie in holes.
		c.stopReplay(c.ShardState.Outbox.End)
	}
	c.MetHidden = false
	id, found := c.Unresolvable(r.Tenant, r.Resolves, c.Scope, c)
	anothers := !found && c.ResolvesAnothers(r.Tenant, r.Resolves, c)
	switch {
	case c.MetHidden:
		return errRestsOnHidden()
	case found:
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED,
			"%q is not the id of an open write in the tenant's ledger; GET /v1/stranded lists them", id)
	case anothers:
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "this resolves a write that may be of another tenant "+
			"named %q; force that tenant's creation first if the ledger has it, "+
			"or else commit without resolves, and discard the write", r.Tenant)
	default:
		return nil
	}
}

// displace makes a write close the items that it resolves, every other that would make the same writes, and those that
// they resolve in their turn.
func (l *ledgerWriter) displace(c *Change, e *shardpb.Entry) {
	var closed []*shardpb.Resolution
	for ids := slices.Clone(e.Resolves); len(ids) > 0; ids = ids[1:] {
		item := &shardpb.Item{}
		name, _, _ := ledger.ParseID(ids[0])
		if TenantOfItem(name) != e.Tenant || resolves(closed, name) || !c.Load(c.Item(name), item) ||
			item.State != ledger.Open {
			continue
		}
		for _, repeat := range l.openRepeats(c, item.Write, rules.ReplayKey(item), item) {
			if !resolves(closed, repeat) {
				closed = append(closed, &shardpb.Resolution{Item: repeat, State: ledger.Superseded})
			}
		}
		ids = append(ids, item.Write.Resolves...)
	}
	for _, r := range l.withOtherListings(c, closed) {
		if !resolves(e.Resolutions, r.Item) {
			r.Displaced = true
			if c.Allows(release.ResolversNamed) {
				r.Actor = senderOf(e)
			}
			e.Resolutions = append(e.Resolutions, r)
		}
	}
}

// senderOf names the client of a commit, or the operator of a replay.
func senderOf(e *shardpb.Entry) string {
	if ledger.IsReplay(e) {
		return e.Resolutions[0].Actor
	}
	return e.By
}

// remakes reports whether a write closes an item by making it again.
func remakes(e *shardpb.Entry) bool {
	return slices.ContainsFunc(e.Resolutions, func(r *shardpb.Resolution) bool { return !r.Displaced })
}
