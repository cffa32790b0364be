package apply

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// The ledger may have items of several tenants under one name, if a takeover has undone a creation (rules/ledger_creations.go). A
// deletion takes only its own tenant's. So they are not dropped as a range: a sweep goes through them in steps, and
// names those that go in an erasure. Each item that is filed later under the name begins another sweep. Until that
// reaches it, no client is shown the item or can replay it.

func (c *Change) isDoomed(item *shardpb.Item) bool {
	name := item.Write.Tenant
	return c.State.HasDeletions && c.DoomedUnder(name, c.current(name))(item)
}

// sweep takes one step. The creations go last, since they say whose the writes are.
func (rs *resolver) sweep(c *Change, p *shardpb.Purge, room Page) {
	tenant := c.current(p.Tenant)
	var creations []*shardpb.Item
	c.CreationsOf(p.Tenant, func(creation *shardpb.Item) { creations = append(creations, creation) })
	for _, creation := range creations {
		if tenant.Deleted && c.IsOneWith(tenant, creation) {
			d := keyspace.Condemnation{Tenant: keyspace.IdentityOf(creation.Write)}
			if !c.BeforeThirdRelease {
				d.FirstEpoch = rules.OriginalEpoch(creation)
			}
			rs.condemn(c, p.Tenant, d)
		}
	}
	doomed := c.DoomedUnder(p.Tenant, tenant)
	names := c.nextDoomedWrites(p, doomed, room)
	if p.Swept && c.State.MayHaveStandIns && !c.BeforeThirdRelease {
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
func (c *Change) nextDoomedWrites(p *shardpb.Purge, doomed func(*shardpb.Item) bool, room Page) (names [][]byte) {
	start, end := c.LedgerOf(p.Tenant)
	if len(p.From) > 0 {
		start = c.Item(p.From)
	}
	p.From = nil
	c.Scan(start, end, func(key, value []byte) bool {
		if !room.Take(len(value)) {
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
			room.Bytes -= item.SizeVT() - len(value)
			keepDictionariesOf(p, item.Write)
		}
		return c.Err == nil
	})
	p.Swept = p.From == nil
	return names
}

// doomedAmongLost names the writes that cannot be read, and are surely a tombstone's: their names show that they were
// made under its epochs, and the ledger knows of no other tenant that may have had those.
func (c *Change) doomedAmongLost(name string, tenant *keyspace.Row, creations []*shardpb.Item) (names [][]byte) {
	if !tenant.Deleted || c.LacksCreation(name) {
		return nil
	}
	start, end := c.LedgerOf(name)
	c.ScanNotes(start, end, func(item []byte) bool {
		epoch := ledger.EpochOf(item)
		mayBeAnothers := slices.ContainsFunc(creations, func(creation *shardpb.Item) bool {
			return rules.BeganAt(creation) <= epoch && !c.CreatesCondemned(creation)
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
func (c *Change) keepDictionariesOfLost(p *shardpb.Purge, erased [][]byte) {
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
func (c *Change) reviewKeptDictionaries(name string) {
	if c.State.HasDeletions && !c.BeforeThirdRelease && c.HasCondemned(name) {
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
