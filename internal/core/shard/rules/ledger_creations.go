package rules

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A stranded creation of a tenant is an item of the ledger with seq zero, so it comes before the
// tenant's stranded writes, and a replay in order brings back the tenant and then its records.
//
// The name may have been created again meanwhile. A retry, which has the same identity (scope.go), supersedes
// the item, and the stranded writes are judged record by record. Any other tenant may be somebody
// else's, so none of the stranded writes goes into it until an operator has forced the creation.

func HomeOf(creation *shardpb.Item) pb.Region { return creation.Write.Handovers[0].Home }

func JudgeCreation(item *shardpb.Item, tenant *keyspace.Row) Verdict {
	switch {
	case !tenant.Exists():
		return Verdict{}
	case tenant.Identity() == keyspace.IdentityOf(item.Write):
		return Verdict{Made: true}
	default:
		return Verdict{Conflict: ConflictTenant}
	}
}

// JudgeTenant says whether a stranded write's tenant is the one that it was written to.
func (s *Source) JudgeTenant(write *shardpb.Item, watch *shardpb.Watch, tenant *keyspace.Row) pb.StrandedConflict {
	switch state := s.UnmadeCreation(write, watch).GetState(); {
	case s.goesByName(write, tenant):
		return NoConflict
	case state == ledger.Open:
		return ConflictEarlier
	case state == ledger.Discarded || !tenant.Exists() || s.IsStray(write, watch, tenant):
		return ConflictTenant
	case s.BeforeThirdRelease:
		return NoConflict
	case ledger.WrittenTo(write).Known() || !s.HasCondemned(write.Write.Tenant):
		return NoConflict
	case !s.hasHadEpoch(write.Write.Tenant, tenant, madeUnder(write)):
		return ConflictTenant // Old disks may have revived the deleted one, under an epoch that nobody had used.
	default:
		return NoConflict
	}
}

// goesByName reports whether a write is for whichever tenant has its name. So it is if the two tenants' creators and
// its own sender have all given nothing but that name. Its replay then does only what its sender's retry would. The
// tenants stay two: neither gets the other's secrets or settings, sees its items, or is deleted with it.
//
// The discard of the write's creation ends that, unless a commit has taken the write's place, and so excludes it.
func (s *Source) goesByName(write *shardpb.Item, tenant *keyspace.Row) bool {
	if !s.wentByName(write, tenant) {
		return false
	}
	write = s.Original(write)
	if write.Displaced && !s.BeforeThirdRelease {
		return true
	}
	return s.UnmadeCreation(write, s.WatchOf(write.Write.Tenant)).GetState() != ledger.Discarded
}

// AwaitsRejoinToGoByName reports whether a write would enter another tenant, whose deletion may be stranded. That
// deletion came first, and would yet take the write and its item.
func (s *Source) AwaitsRejoinToGoByName(write *shardpb.Item, now present) bool {
	return !now.Logs().LedgerComplete() && s.goesByName(write, now.StoredRow(write.Write.Tenant))
}

// wentByName stays true once the write's own creation is discarded.
func (s *Source) wentByName(write *shardpb.Item, tenant *keyspace.Row) bool {
	if !tenant.Identity().ByName() || ledger.WrittenTo(write) == tenant.Identity() && len(write.ReplayOf) == 0 {
		return false
	}
	write = s.Original(write)
	to := ledger.WrittenTo(write)
	repeated := to != tenant.Identity() && to.ByName() && to.FirstHome == tenant.FirstHome
	if !repeated || write.Write.Scoped || ledger.IsRescued(write) {
		return false
	}
	return !s.IsCondemned(write.Write.Tenant, to, 0)
}

// IsStray reports whether a write may be of another tenant than the one that has its name, and no forced creation says
// that the two are one. Force on the write itself cannot say that, since every rescued write needs it. If damage has
// hidden whose the write is, it is taken for the present tenant's only if that has had the write's epoch, or the ledger
// has its creation from before.
func (s *Source) IsStray(write *shardpb.Item, watch *shardpb.Watch, tenant *keyspace.Row) bool {
	name, to := write.Write.Tenant, ledger.WrittenTo(write)
	if !tenant.Exists() || to == tenant.Identity() || s.goesByName(write, tenant) {
		return false
	}
	if !to.Known() && !ledger.IsRescued(write) {
		return s.isOfEarlierTenant(write, tenant)
	}
	unknown := !to.Known()
	joined := false
	rival := false
	isJoined := func(creation *shardpb.Item) bool {
		return creation.State == ledger.Replayed || keyspace.IdentityOf(creation.Write) == tenant.Identity()
	}
	visit := func(creation *shardpb.Item) {
		joined = joined ||
			isJoined(creation) &&
				(unknown && mayHaveHad(creation, write.WrittenEpoch) || to == keyspace.IdentityOf(creation.Write))
	}
	for _, name := range watch.Creations {
		if creation := (&shardpb.Item{}); s.Load(s.Item(name), creation) && s.Err == nil {
			visit(creation)
			rival = rival || unknown && !isJoined(creation)
		}
	}
	s.CreationsOf(name, visit) // The watch forgets them once all its items are closed.
	return rival || !joined && !(unknown && s.hasHadEpoch(name, tenant, write.WrittenEpoch))
}

// isOfEarlierTenant is for a write that does not say whose it is. If it was stranded apart from its tenant's creation,
// only the epochs tell.
func (s *Source) isOfEarlierTenant(write *shardpb.Item, tenant *keyspace.Row) bool {
	if write.Write.Epoch >= tenant.FirstEpoch {
		return false
	}
	var last *shardpb.Item
	strandedTogether := false
	s.CreationsOf(write.Write.Tenant, func(creation *shardpb.Item) {
		strandedTogether = strandedTogether || ledger.Follows(write, creation)
		if BeganAt(creation) <= write.Write.Epoch && (last == nil || BeganAt(last) <= BeganAt(creation)) {
			last = creation
		}
	})
	return !strandedTogether && last != nil && last.State != ledger.Replayed &&
		keyspace.IdentityOf(last.Write) != tenant.Identity()
}

// mayHaveHad reports whether a creation's tenant may have had an epoch, which is zero if unknown. One that a takeover
// undid got no further than its first.
func mayHaveHad(creation *shardpb.Item, epoch uint64) bool {
	return epoch == 0 || BeganAt(creation) == epoch || ledger.IsRescued(creation) && BeganAt(creation) < epoch
}

func (s *Source) hasHadEpoch(name string, tenant *keyspace.Row, epoch uint64) bool {
	return epoch == tenant.FirstEpoch ||
		slices.ContainsFunc(s.EpochChanges(name), func(change *pb.EpochChange) bool { return change.Epoch == epoch })
}

// MayBeAnothersTenant reports whether a write's tenant was undone, and its name now belongs to another.
func (s *Source) MayBeAnothersTenant(write *shardpb.Item, tenant *keyspace.Row) bool {
	creation := s.UnmadeCreation(s.Original(write), s.WatchOf(write.Write.Tenant))
	return creation != nil && JudgeCreation(creation, tenant).Conflict == ConflictTenant && !s.goesByName(write, tenant)
}

// ErrTenantUndone refuses the replay of a write whose tenant does not exist. It names the creation, since
// a caller that lists only writes has never seen it.
func (s *Source) ErrTenantUndone(write *shardpb.Item) *pb.Error {
	tenant := write.Write.Tenant
	remedy := "repeat it with PUT /v1/tenants/" + tenant + " and the same Idempotency-Key"
	if creation := s.UnmadeCreation(write, s.WatchOf(tenant)); creation.GetState() == ledger.Open {
		remedy = "replay that with POST /v1/stranded/" + ledger.IDSpelling.EncodeToString(ledger.NameOf(creation)) + "/replay, or " + remedy
	}
	return pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND,
		"the creation of tenant %q was undone; %s, and then replay this write again", tenant, remedy)
}

// CreationsOf visits those that the ledger has of a name. Each comes before the writes of its epoch, but several may
// have been rescued in one.
func (s *Source) CreationsOf(tenant string, visit func(*shardpb.Item)) {
	creationIn := func(stored []byte) *shardpb.Item {
		item := &shardpb.Item{}
		s.Check(item.UnmarshalVT(stored))
		if s.Err != nil || !ledger.IsCreation(item) {
			return nil
		}
		visit(item)
		return item
	}
	var rescued [][]byte
	s.FirstOfEachEpoch(tenant, func(name, stored []byte) {
		if item := creationIn(stored); item != nil && ledger.IsRescued(item) {
			rescued = append(rescued, slices.Clone(name))
		}
	})
	for _, first := range rescued {
		end := s.Item(binary.BigEndian.AppendUint64(ledger.Prefix(tenant, ledger.EpochOf(first), 0), 1))
		s.Scan(append(s.Item(first), 0), end, func(_, stored []byte) bool { return creationIn(stored) != nil })
	}
}

// FirstOfEachEpoch visits the first of a tenant's items in each epoch, in order.
func (s *Source) FirstOfEachEpoch(tenant string, visit func(name, stored []byte)) {
	for next, found := uint64(0), true; found; {
		found = false
		s.Scan(s.Item(ledger.Prefix(tenant, next, 0)), s.Item(append([]byte(tenant), 1)), func(key, value []byte) bool {
			next, found = ledger.EpochOf(s.Rest(key))+1, true
			visit(s.Rest(key), value)
			return false
		})
	}
}

// StrandedEpoch returns the highest epoch among a tenant's items of the ledger, open or closed.
func (s *Source) StrandedEpoch(tenant string) (epoch uint64) {
	s.FirstOfEachEpoch(tenant, func(name, _ []byte) { epoch = ledger.EpochOf(name) })
	return max(epoch, s.hiddenEpoch(tenant))
}

// OriginalEpoch is Row.OriginalEpoch for a creation in the ledger.
func OriginalEpoch(creation *shardpb.Item) uint64 {
	return cmp.Or(creation.Write.Handovers[0].ReplayedEpoch, BeganAt(creation))
}
