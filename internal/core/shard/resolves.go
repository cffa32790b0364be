package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A commit may resolve items of the ledger: it takes their place, as when someone has merged a stranded order into the
// current one by hand. Only one of the two may ever be in force, whichever is stranded, retried or replayed:
//
//   - The commit, and any retry or replay of it, is made only while those items are open, and closes them.
//   - An item that it has closed is displaced. No retry of that is made, whether it comes from a client or the ledger.
//
// The commit does not count as the item made again. To the stranded writes that follow, it is a later write.

// displacedBit is set in State.StrandedStates once any item has been displaced.
const displacedBit = 1 << 31

func (c *change) hasDisplaced() bool  { return c.state.StrandedStates&displacedBit != 0 }
func (r *reading) hasDisplaced() bool { return r.shard.ahead.Load().strandedStates&displacedBit != 0 }

// judgeResolves refuses a commit that resolves what it may not, or that retries a displaced write.
func (l *ledgerWriter) judgeResolves(c *change, r *pb.CommitRequest, fingerprint uint64) *pb.Error {
	if c.hasDisplaced() && r.GetIdempotencyKey() != "" {
		namesakes := c.itemsNamed(l.findNamesakes(c, keyspace.HashKey(r.Tenant, r.GetIdempotencyKey())))
		retried := func(item *shardpb.Item) bool {
			return isDisplaced(item, fingerprint) && !item.Emptied && (!c.isAnothers(item, c) || c.mayBeOwn(item, c))
		}
		if slices.ContainsFunc(namesakes, retried) {
			return pb.Errorf(pb.Code_CODE_CONFLICT, "this repeats a stranded write, and a commit has taken its place; "+
				"read the records, and use a new idempotency key if you still want the write")
		}
	}
	if len(r.Resolves) == 0 {
		return nil
	}
	if c.holes != nil { // The items may lie in holes.
		c.stopReplay(c.shardState.Outbox.End)
	}
	c.MetHidden = false
	id, found := c.unresolvable(r.Tenant, r.Resolves, c.scope, c)
	anothers := !found && c.resolvesAnothers(r.Tenant, r.Resolves, c)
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

// resolvesAnothers reports whether a commit would take the place of a write which may be of the tenant's namesake. None
// may: a retry that reaches this tenant counts as a new write, so nothing would keep the two apart.
func (s *source) resolvesAnothers(tenant string, ids []string, now present) bool {
	_, found := s.findResolved(tenant, ids, func(item *shardpb.Item) bool { return s.isAnothers(item, now) })
	return found
}

// mayBeOwn reports whether a displaced write that may be another tenant's may as well be the present one's. Only a
// deletion tells the two apart. Release 0.2.0 let a commit resolve such a write, and its retry must not undo the
// commit.
func (s *source) mayBeOwn(displaced *shardpb.Item, now present) bool {
	name := displaced.Write.Tenant
	return s.refusesStrictly() && s.isAnothers(displaced, now) && !s.doomedUnder(name, now.storedRow(name))(displaced)
}

func isDisplaced(item *shardpb.Item, fingerprint uint64) bool {
	return item.Displaced && item.Write.Fingerprint == fingerprint
}

// unresolvable finds an id that is not that of an open write of the tenant's. One that has been made again counts as
// closed, even if the owner has yet to notice, and so does the retry or replay of one that is displaced. The items that
// those resolve must be open too:
//
//  1. X is stranded. R1 resolves it, and is stranded too. X is replayed.
//  2. If R2 could resolve R1, it would be in force beside X, whose place it takes.
func (s *source) unresolvable(tenant string, ids []string, scope *pb.TenantScope, now present) (id string, found bool) {
	if len(ids) == 0 {
		return "", false
	}
	foreign := s.foreignItems(scope, tenant, now)
	return s.findResolved(tenant, ids, func(item *shardpb.Item) bool {
		if item.State != ledger.Open || ledger.IsCreation(item) || foreign(item) || s.judgeRetry(item, now).made {
			return true
		}
		return !s.beforeThirdRelease && s.repeatsDisplaced(item, now)
	})
}

// findResolved goes through ids, and those that their items resolve in their turn. It finds the first that names no item
// under the tenant's name, or an unfit one.
func (s *source) findResolved(tenant string, ids []string, unfit func(*shardpb.Item) bool) (id string, found bool) {
	seen := map[string]bool{}
	for ids = slices.Clone(ids); len(ids) > 0; ids = ids[1:] {
		id := ids[0]
		if seen[id] {
			continue
		}
		seen[id] = true
		item := &shardpb.Item{}
		name, of, ok := ledger.ParseID(id)
		known := ok && of == tenant && s.Load(s.Item(name), item) && s.Err == nil
		if !known || unfit(item) {
			return id, true
		}
		ids = append(ids, item.Write.Resolves...)
	}
	return "", false
}

// excludedByResolves reports whether a stranded write resolves one that is closed or another tenant's, or repeats one
// that is displaced.
func (s *source) excludedByResolves(item *shardpb.Item, now present) bool {
	w := item.Write
	_, found := s.unresolvable(w.Tenant, w.Resolves, nil, now)
	anothers := !found && s.resolvesAnothers(w.Tenant, w.Resolves, now) && !s.isAnothers(item, now)
	return found || anothers || s.repeatsDisplaced(item, now)
}

// repeatsDisplaced reports whether a commit has taken the place of another item of the same write. That closed all that
// the ledger had then, so this one was filed later.
func (s *source) repeatsDisplaced(item *shardpb.Item, now present) bool {
	if !now.hasDisplaced() {
		return false
	}
	if !s.beforeThirdRelease { // These are listed under other keys. A lost delete may stand for a later write.
		first := s.original(item)
		if s.otherListing(first).GetDisplaced() || s.wholeOf(first).GetDisplaced() && !isLostDelete(first) {
			return true
		}
	}
	w := item.Write
	return slices.ContainsFunc(s.namesakesOf(w.Tenant, replayKey(item)), func(other *shardpb.Item) bool {
		return isDisplaced(other, w.Fingerprint) && !s.different(other, item) &&
			(s.ofOneTenant(other, item, now) || s.mayBeOwn(other, now) && !s.isAnothers(item, now))
	})
}

// displace makes a write close the items that it resolves, every other that would make the same writes, and those that
// they resolve in their turn.
func (l *ledgerWriter) displace(c *change, e *shardpb.Entry) {
	var closed []*shardpb.Resolution
	for ids := slices.Clone(e.Resolves); len(ids) > 0; ids = ids[1:] {
		item := &shardpb.Item{}
		name, _, _ := ledger.ParseID(ids[0])
		if tenantOfItem(name) != e.Tenant || resolves(closed, name) || !c.Load(c.Item(name), item) ||
			item.State != ledger.Open {
			continue
		}
		for _, repeat := range l.openRepeats(c, item.Write, replayKey(item), item) {
			if !resolves(closed, repeat) {
				closed = append(closed, &shardpb.Resolution{Item: repeat, State: ledger.Superseded})
			}
		}
		ids = append(ids, item.Write.Resolves...)
	}
	for _, r := range l.withOtherListings(c, closed) {
		if !resolves(e.Resolutions, r.Item) {
			r.Displaced = true
			e.Resolutions = append(e.Resolutions, r)
		}
	}
}

// remakes reports whether a write closes an item by making it again.
func remakes(e *shardpb.Entry) bool {
	return slices.ContainsFunc(e.Resolutions, func(r *shardpb.Resolution) bool { return !r.Displaced })
}
