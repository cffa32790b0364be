package shard

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A stranded creation of a tenant is an item of the ledger with seq zero, so it comes before the
// tenant's stranded writes, and a replay in order brings back the tenant and then its records.
//
// The name may have been created again meanwhile. A retry, which has the same identity (scope.go), supersedes
// the item, and the stranded writes are judged record by record. Any other tenant may be somebody
// else's, so none of the stranded writes goes into it until an operator has forced the creation.

func isCreation(item *shardpb.Item) bool { return item.Write.Kind == shardpb.Kind_KIND_CREATION }

func homeOf(creation *shardpb.Item) pb.Region { return creation.Write.Handovers[0].Home }

func judgeCreation(item *shardpb.Item, tenant *row) verdict {
	switch {
	case !tenant.exists():
		return verdict{}
	case tenant.identity() == identityOf(item.Write):
		return verdict{made: true}
	default:
		return verdict{conflict: conflictTenant}
	}
}

// judgeTenant says whether a stranded write's tenant is the one that it was written to.
func (s *source) judgeTenant(write *shardpb.Item, watch *shardpb.Watch, tenant *row) pb.StrandedConflict {
	switch state := s.unmadeCreation(write, watch).GetState(); {
	case state == open:
		return conflictEarlier
	case state == discarded || !tenant.exists() || s.isStray(write, watch, tenant):
		return conflictTenant
	default:
		return noConflict
	}
}

// isStray reports whether a write may be of another tenant than the one that has its name, and no forced creation says that the two are one.
// Force on the write itself cannot say that, since every rescued write needs it. If damage has hidden whose the write is, it is taken
// for the present tenant's only if that has had the write's epoch, or the ledger has its creation from before.
func (s *source) isStray(write *shardpb.Item, watch *shardpb.Watch, tenant *row) bool {
	name, to := write.Write.Tenant, writtenTo(write)
	if !tenant.exists() || to == tenant.identity() {
		return false
	}
	if !isRescued(write) {
		return s.isOfEarlierTenant(write, tenant)
	}
	unknown, joined, rival := to == identity{}, false, false
	isJoined := func(creation *shardpb.Item) bool {
		return creation.State == replayed || identityOf(creation.Write) == tenant.identity()
	}
	visit := func(creation *shardpb.Item) {
		joined = joined || isJoined(creation) && (unknown && mayHaveHad(creation, write.WrittenEpoch) || to == identityOf(creation.Write))
	}
	for _, name := range watch.Creations {
		if creation := (&shardpb.Item{}); s.load(s.item(name), creation) && s.err == nil {
			visit(creation)
			rival = rival || unknown && !isJoined(creation)
		}
	}
	s.creationsOf(name, visit) // The watch forgets them once all its items are closed.
	return rival || !joined && !(unknown && s.hasHadEpoch(name, tenant, write.WrittenEpoch))
}

// isOfEarlierTenant is for a write that was stranded apart from its tenant's creation, as when that was lost with a
// region's disks, and the write was made under a takeover whose rival won. Only the epochs then tell whose it is.
func (s *source) isOfEarlierTenant(write *shardpb.Item, tenant *row) bool {
	if write.Write.Epoch >= tenant.firstEpoch {
		return false
	}
	var last *shardpb.Item
	strandedTogether := false
	s.creationsOf(write.Write.Tenant, func(creation *shardpb.Item) {
		strandedTogether = strandedTogether || follows(write, creation)
		if beganAt(creation) <= write.Write.Epoch && (last == nil || beganAt(last) <= beganAt(creation)) {
			last = creation
		}
	})
	return !strandedTogether && last != nil && last.State != replayed && identityOf(last.Write) != tenant.identity()
}

// mayHaveHad reports whether a creation's tenant may have had an epoch, which is zero if unknown. One that a takeover undid got no further than its first.
func mayHaveHad(creation *shardpb.Item, epoch uint64) bool {
	return epoch == 0 || beganAt(creation) == epoch || isRescued(creation) && beganAt(creation) < epoch
}

func (s *source) hasHadEpoch(name string, tenant *row, epoch uint64) bool {
	return epoch == tenant.firstEpoch || slices.ContainsFunc(s.history(name), func(change *pb.EpochChange) bool { return change.Epoch == epoch })
}

// unmadeCreation returns the creation that was stranded with a write, if that is open or discarded, and otherwise nil.
func (s *source) unmadeCreation(write *shardpb.Item, watch *shardpb.Watch) *shardpb.Item {
	for _, name := range watch.Creations {
		creation := &shardpb.Item{}
		if s.load(s.item(name), creation) && (creation.State == open || creation.State == discarded) && follows(write, creation) {
			return creation
		}
	}
	return nil
}

// mayBeAnothersTenant reports whether a write's tenant was undone, and its name now belongs to another.
func (s *source) mayBeAnothersTenant(write *shardpb.Item, tenant *row) bool {
	creation := s.unmadeCreation(s.original(write), s.watchOf(write.Write.Tenant))
	return creation != nil && judgeCreation(creation, tenant).conflict == conflictTenant
}

// errTenantUndone refuses the replay of a write whose tenant does not exist. It names the creation, since
// a caller that lists only writes has never seen it.
func (s *source) errTenantUndone(write *shardpb.Item) *pb.Error {
	tenant := write.Write.Tenant
	remedy := "repeat it with PUT /v1/tenants/" + tenant + " and the same Idempotency-Key"
	if creation := s.unmadeCreation(write, s.watchOf(tenant)); creation.GetState() == open {
		remedy = "replay that with POST /v1/stranded/" + idSpelling.EncodeToString(nameOf(creation)) + "/replay, or " + remedy
	}
	return pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND, "the creation of tenant %q was undone; %s, and then replay this write again", tenant, remedy)
}

// creationsOf visits those that the ledger has of a name. Each comes before the writes of its epoch, but several may have been rescued in one.
func (s *source) creationsOf(tenant string, visit func(*shardpb.Item)) {
	creationIn := func(stored []byte) *shardpb.Item {
		item := &shardpb.Item{}
		if s.check(item.UnmarshalVT(stored)); s.err != nil || !isCreation(item) {
			return nil
		}
		visit(item)
		return item
	}
	var rescued [][]byte
	s.firstOfEachEpoch(tenant, func(name, stored []byte) {
		if item := creationIn(stored); item != nil && isRescued(item) {
			rescued = append(rescued, slices.Clone(name))
		}
	})
	for _, first := range rescued {
		end := s.item(binary.BigEndian.AppendUint64(itemPrefix(tenant, epochOf(first), 0), 1))
		s.scan(append(s.item(first), 0), end, func(_, stored []byte) bool { return creationIn(stored) != nil })
	}
}

// firstOfEachEpoch visits the first of a tenant's items in each epoch, in order.
func (s *source) firstOfEachEpoch(tenant string, visit func(name, stored []byte)) {
	for next, found := uint64(0), true; found; {
		found = false
		s.scan(s.item(itemPrefix(tenant, next, 0)), s.item(append([]byte(tenant), 1)), func(key, value []byte) bool {
			next, found = epochOf(s.rest(key))+1, true
			visit(s.rest(key), value)
			return false
		})
	}
}

// strandedEpoch returns the highest epoch among a tenant's items of the ledger, open or closed.
func (s *source) strandedEpoch(tenant string) (epoch uint64) {
	s.firstOfEachEpoch(tenant, func(name, _ []byte) { epoch = epochOf(name) })
	return max(epoch, s.hiddenEpoch(tenant))
}

// replayCreation creates the tenant again. This region owns it, whatever its home, as it does the
// tenants of a takeover: so its writes can follow at once, even while the other region is away.
func (rs *resolver) replayCreation(c *change, item *shardpb.Item, r *shardpb.Resolve) {
	tenant := item.Write.Tenant
	done := &shardpb.Resolution{Item: nameOf(item), State: replayed, Actor: r.Actor, Order: r.Order}
	if c.current(tenant).exists() {
		rs.close(c, done) // it was forced, which says that the two tenants are one
		return
	}
	// The undone tenant may have been through every takeover and every raise.
	used := max(c.aboveStranded(item.Write.Epoch, item), item.BaseEpoch+c.epochsOfTakeovers(), c.aboveDeleted(tenant))
	epoch := ownership.NextEpoch(used, c.here)
	rs.handovers.appendCreation(c, &shardpb.Handover{Tenant: tenant, Home: homeOf(item), Owner: c.here, Epoch: epoch, Creation: identityOf(item.Write).creation}, done)
	// An item of an earlier release may carry its tenant's quota, and a later home.
	if maxBytes := item.Write.MaxBytes; maxBytes != nil {
		rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_QUOTA, Tenant: tenant, MaxBytes: maxBytes})
	}
	if home, t := lastOf(item.Write.Handovers, 1)[0].Home, c.current(tenant); home != homeOf(item) {
		rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_MOVE, Handovers: []*shardpb.Handover{t.handOver(tenant, home, t.owner, t.epoch)}})
	}
}

// appendCreation creates a tenant, closes the stranded creations that this repeats, and makes the settings that were lost with those.
func (w *handoverWriter) appendCreation(c *change, h *shardpb.Handover, resolutions ...*shardpb.Resolution) {
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_CREATION, EpochBumps: c.shardState.Outbox.EpochBumps, Handovers: []*shardpb.Handover{h}, Resolutions: resolutions}
	w.ledger.supersedeRepeats(c, e)
	w.outbox.append(c, e)
	for _, setting := range c.deferredFor(h) {
		w.setAgain(c, setting)
		w.outbox.keepKeys(c, h.Tenant, c.keysReplacedBy(setting)...)
	}
}

func resolves(resolutions []*shardpb.Resolution, item []byte) bool {
	return slices.ContainsFunc(resolutions, func(r *shardpb.Resolution) bool { return slices.Equal(r.Item, item) })
}
