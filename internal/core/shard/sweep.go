package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// The ledger may have items of several tenants under one name, if a takeover has undone a creation (creations.go). A
// deletion takes only its own tenant's. So they are not dropped as a range: a sweep goes through them in steps, and
// names those that go in an erasure. Each item that is filed later under the name begins another sweep. Until that
// reaches it, no client is shown the item or can replay it.

// doomedUnder returns a test for the items under a name that are of a condemned tenant.
func (s *source) doomedUnder(name string, tenant *keyspace.Row) func(*shardpb.Item) bool {
	if !s.hasCondemned(name) {
		return func(*shardpb.Item) bool { return false }
	}
	var creations []*shardpb.Item
	s.creationsOf(name, func(creation *shardpb.Item) { creations = append(creations, creation) })
	lastEpoch := s.DeletionOf(name).GetEpoch()
	return func(item *shardpb.Item) bool {
		if tenant.Deleted && s.wasRemadeIn(tenant, item) {
			return true
		}
		if of := tenantAmong(creations, item); of.Known() {
			return s.isCondemned(name, of, s.firstEpochFor(item, of, creations, tenant))
		}
		ofTombstone := tenant.Deleted && tenant.FirstEpoch <= madeUnder(item)
		if !ofTombstone && !s.beforeThirdRelease && s.mayBeOfSpared(creations, item) {
			return false
		}
		// Its tenant's creation was in force, so the epochs tell which tenant that was.
		return tenant.Deleted || madeUnder(item) != 0 && madeUnder(item) <= lastEpoch
	}
}

// wasRemadeIn reports whether a write has entered a tenant, whichever creation it was stranded with.
func (s *source) wasRemadeIn(tenant *keyspace.Row, item *shardpb.Item) bool {
	if s.beforeThirdRelease || item.RemadeBy == 0 {
		return false
	}
	return ledger.WrittenTo(item) == tenant.Identity() || s.wentByName(item, tenant)
}

// isOneWith reports whether a creation in the ledger was replayed or forced into a tenant, or the tenant's own has
// repeated it.
func (s *source) isOneWith(tenant *keyspace.Row, creation *shardpb.Item) bool {
	repeated := creation.State == ledger.Superseded && keyspace.IdentityOf(creation.Write) == tenant.Identity() &&
		beganAt(creation) < tenant.FirstEpoch
	return creation.State == ledger.Replayed || repeated && !s.beforeThirdRelease
}

// firstEpochFor returns the last epoch at which an item's tenant may have begun, or zero if no creation of it is known.
func (s *source) firstEpochFor(
	item *shardpb.Item, of keyspace.Identity, creations []*shardpb.Item, row *keyspace.Row,
) uint64 {
	if ledger.IsCreation(item) {
		return originalEpoch(item)
	}
	var epoch uint64
	if row.Identity() == of && (madeUnder(item) == 0 || row.FirstEpoch <= madeUnder(item)) {
		epoch = row.OriginalEpoch()
	}
	for _, creation := range creations {
		if keyspace.IdentityOf(creation.Write) == of && mayPrecede(creation, item) && !s.isOfWinner(item, row, creation) {
			epoch = max(epoch, originalEpoch(creation))
		}
	}
	return epoch
}

// isOfWinner reports whether a write was made to the row's tenant after that had passed a rival attempt at its creation.
func (s *source) isOfWinner(write *shardpb.Item, row *keyspace.Row, rival *shardpb.Item) bool {
	if s.beforeThirdRelease || row.Identity() != keyspace.IdentityOf(rival.Write) || ledger.Follows(write, rival) {
		return false
	}
	return beganAt(rival) < madeUnder(write) && s.hasHadEpoch(write.Write.Tenant, row, madeUnder(write))
}

// mayBeOfSpared reports whether a write that does not say whose it is may be of one of the ledger's creations whose
// tenant is not condemned. It is then left for an operator to discard, since nothing could bring it back.
func (s *source) mayBeOfSpared(creations []*shardpb.Item, write *shardpb.Item) bool {
	return slices.ContainsFunc(creations, func(creation *shardpb.Item) bool {
		return mayPrecede(creation, write) && !s.createsCondemned(creation)
	})
}

func mayPrecede(creation, write *shardpb.Item) bool {
	return madeUnder(write) == 0 || beganAt(creation) <= madeUnder(write)
}

// madeUnder returns the epoch in which a write was made, or zero if that is unknown.
func madeUnder(item *shardpb.Item) uint64 {
	if ledger.IsRescued(item) {
		return item.WrittenEpoch
	}
	return item.Write.Epoch
}

// tenantAmong returns an item's tenant, if the item or one of the ledger's creations says which that is.
func tenantAmong(creations []*shardpb.Item, item *shardpb.Item) keyspace.Identity {
	if ledger.IsCreation(item) {
		return keyspace.IdentityOf(item.Write)
	}
	for _, creation := range slices.Backward(creations) {
		if ledger.Follows(item, creation) && mayPrecede(creation, item) {
			return keyspace.IdentityOf(creation.Write)
		}
	}
	return ledger.WrittenTo(item)
}

func (c *change) isDoomed(item *shardpb.Item) bool {
	name := item.Write.Tenant
	return c.state.HasDeletions && c.doomedUnder(name, c.current(name))(item)
}

// doomedItems is doomedUnder for any name. It is quick if a name's items come together.
func (r *reading) doomedItems() func(*shardpb.Item) bool {
	var name string
	doomed := func(*shardpb.Item) bool { return false }
	return func(item *shardpb.Item) bool {
		if r.view.hasDeletions && item.Write.Tenant != name {
			name = item.Write.Tenant
			doomed = r.doomedUnder(name, r.storedRow(name))
		}
		return doomed(item)
	}
}

// sweep takes one step. The creations go last, since they say whose the writes are.
func (rs *resolver) sweep(c *change, p *shardpb.Purge, room page) {
	tenant := c.current(p.Tenant)
	var creations []*shardpb.Item
	c.creationsOf(p.Tenant, func(creation *shardpb.Item) { creations = append(creations, creation) })
	for _, creation := range creations {
		if tenant.Deleted && c.isOneWith(tenant, creation) {
			d := keyspace.Condemnation{Tenant: keyspace.IdentityOf(creation.Write)}
			if !c.beforeThirdRelease {
				d.FirstEpoch = originalEpoch(creation)
			}
			rs.condemn(c, p.Tenant, d)
		}
	}
	doomed := c.doomedUnder(p.Tenant, tenant)
	names := c.nextDoomedWrites(p, doomed, room)
	if p.Swept && c.state.MayHaveStandIns && !c.beforeThirdRelease {
		names = append(names, c.doomedAmongLost(p.Tenant, tenant, creations)...)
		c.keepDictionariesOfLost(p, names)
	}
	for _, creation := range creations {
		if p.Swept && doomed(creation) {
			names = append(names, ledger.NameOf(creation))
		}
	}
	if len(names) > 0 && c.Err == nil {
		rs.outbox.append(c, keyspace.Erasure(p.Tenant, &shardpb.Removal{Items: names}))
	}
}

// nextDoomedWrites names those among the next items, and moves the sweep past all of them.
func (c *change) nextDoomedWrites(p *shardpb.Purge, doomed func(*shardpb.Item) bool, room page) (names [][]byte) {
	start, end := c.LedgerOf(p.Tenant)
	if len(p.From) > 0 {
		start = c.Item(p.From)
	}
	p.From = nil
	c.Scan(start, end, func(key, value []byte) bool {
		if !room.take(len(value)) {
			p.From = bytes.Clone(c.Rest(key))
			return false
		}
		item := &shardpb.Item{}
		c.Check(item.UnmarshalVTUnsafe(value))
		switch {
		case c.Err != nil || ledger.IsCreation(item):
		case doomed(item):
			names = append(names, bytes.Clone(c.Rest(key)))
		default:
			c.LoadParts(item)
			room.bytes -= item.SizeVT() - len(value)
			keepDictionariesOf(p, item.Write)
		}
		return c.Err == nil
	})
	p.Swept = p.From == nil
	return names
}

// doomedAmongLost names the writes that cannot be read, and are surely a tombstone's: their names show that they were
// made under its epochs, and the ledger knows of no other tenant that may have had those.
func (c *change) doomedAmongLost(name string, tenant *keyspace.Row, creations []*shardpb.Item) (names [][]byte) {
	if !tenant.Deleted || c.lacksCreation(name) {
		return nil
	}
	start, end := c.LedgerOf(name)
	c.ScanNotes(start, end, func(item []byte) bool {
		epoch := ledger.EpochOf(item)
		mayBeAnothers := slices.ContainsFunc(creations, func(creation *shardpb.Item) bool {
			return beganAt(creation) <= epoch && !c.createsCondemned(creation)
		})
		if tenant.FirstEpoch <= epoch && epoch <= tenant.Epoch && !mayBeAnothers {
			names = append(names, bytes.Clone(item))
		}
		return true
	})
	return names
}

// keepDictionariesOfLost keeps all of a name's if a write is spared that cannot be read. It may yet be found, and
// nothing says which it needs.
func (c *change) keepDictionariesOfLost(p *shardpb.Purge, erased [][]byte) {
	spared := false
	for _, t := range []schema.Table{schema.Ledger, schema.ItemParts} {
		start, end := c.OfTenant(t, p.Tenant)
		c.ScanNotes(start, end, func(lost []byte) bool {
			spared = spared || !slices.ContainsFunc(erased, func(name []byte) bool { return bytes.HasPrefix(lost, name) })
			return !spared
		})
	}
	p.KeepsAllDictionaries = spared
}

// reviewKeptDictionaries must follow when such a write is found, or its documents are no longer wanted.
func (c *change) reviewKeptDictionaries(name string) {
	if c.state.HasDeletions && !c.beforeThirdRelease && c.hasCondemned(name) {
		c.sweepAgain(name)
		c.purgeOf(name).Removes = true
	}
}

func keepDictionariesOf(p *shardpb.Purge, write *shardpb.Entry) {
	keep := func(compressed []byte) {
		if id := compression.Needs(compressed); id != 0 && !slices.Contains(p.KeptDictionaries, uint64(id)) {
			p.KeptDictionaries = append(p.KeptDictionaries, uint64(id))
		}
	}
	for _, op := range write.Ops {
		keep(op.Value)
	}
	for _, stored := range write.Undo.GetBefore() {
		if !keyspace.IsStandIn(stored) {
			keep(keyspace.ParseRecord(stored).Compressed)
		}
	}
}
