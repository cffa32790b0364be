package rules

import (
	"slices"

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

// ResolvesAnothers reports whether a commit would take the place of a write which may be of the tenant's namesake. None
// may: a retry that reaches this tenant counts as a new write, so nothing would keep the two apart.
func (s *Source) ResolvesAnothers(tenant string, ids []string, now present) bool {
	_, found := s.findResolved(tenant, ids, func(item *shardpb.Item) bool { return s.IsAnothers(item, now) })
	return found
}

// MayBeOwn reports whether a displaced write that may be another tenant's may as well be the present one's. Only a
// deletion tells the two apart. Release 0.2.0 let a commit resolve such a write, and its retry must not undo the
// commit.
func (s *Source) MayBeOwn(displaced *shardpb.Item, now present) bool {
	name := displaced.Write.Tenant
	return s.refusesStrictly() && s.IsAnothers(displaced, now) && !s.DoomedUnder(name, now.StoredRow(name))(displaced)
}

func IsDisplaced(item *shardpb.Item, fingerprint uint64) bool {
	return item.Displaced && item.Write.Fingerprint == fingerprint
}

// Unresolvable finds an id that is not that of an open write of the tenant's. One that has been made again counts as
// closed, even if the owner has yet to notice, and so does the retry or replay of one that is displaced. The items that
// those resolve must be open too:
//
//  1. X is stranded. R1 resolves it, and is stranded too. X is replayed.
//  2. If R2 could resolve R1, it would be in force beside X, whose place it takes.
func (s *Source) Unresolvable(tenant string, ids []string, scope *pb.TenantScope, now present) (id string, found bool) {
	if len(ids) == 0 {
		return "", false
	}
	foreign := s.ForeignItems(scope, tenant, now)
	return s.findResolved(tenant, ids, func(item *shardpb.Item) bool {
		if item.State != ledger.Open || ledger.IsCreation(item) || foreign(item) || s.JudgeRetry(item, now).Made {
			return true
		}
		return !s.BeforeThirdRelease && s.repeatsDisplaced(item, now)
	})
}

// findResolved goes through ids, and those that their items resolve in their turn. It finds the first that names no item
// under the tenant's name, or an unfit one.
func (s *Source) findResolved(tenant string, ids []string, unfit func(*shardpb.Item) bool) (id string, found bool) {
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

// ExcludedByResolves reports whether a stranded write resolves one that is closed or another tenant's, or repeats one
// that is displaced.
func (s *Source) ExcludedByResolves(item *shardpb.Item, now present) bool {
	w := item.Write
	_, found := s.Unresolvable(w.Tenant, w.Resolves, nil, now)
	anothers := !found && s.ResolvesAnothers(w.Tenant, w.Resolves, now) && !s.IsAnothers(item, now)
	return found || anothers || s.repeatsDisplaced(item, now)
}

// repeatsDisplaced reports whether a commit has taken the place of another item of the same write. That closed all that
// the ledger had then, so this one was filed later.
func (s *Source) repeatsDisplaced(item *shardpb.Item, now present) bool {
	if !now.HasDisplaced() {
		return false
	}
	if !s.BeforeThirdRelease { // These are listed under other keys. A lost delete may stand for a later write.
		first := s.Original(item)
		if s.OtherListing(first).GetDisplaced() || s.WholeOf(first).GetDisplaced() && !IsLostDelete(first) {
			return true
		}
	}
	w := item.Write
	return slices.ContainsFunc(s.ItemsWithKeyOf(w.Tenant, ReplayKey(item)), func(other *shardpb.Item) bool {
		return IsDisplaced(other, w.Fingerprint) && !s.Different(other, item) &&
			(s.OfOneTenant(other, item, now) || s.MayBeOwn(other, now) && !s.IsAnothers(item, now))
	})
}
