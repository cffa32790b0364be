package shard

import (
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// erasureKind condemns tenants, or erases their items from the ledger (deletions.go). Either region may append one. It
// is never retracted, and has the same effect if it is stranded.
type erasureKind struct{}

func (erasureKind) check(e *shardpb.Entry) error {
	if e.Removal == nil || e.Tenant == keyspace.Uncreated {
		return errors.New("it erases nothing")
	}
	return nil
}

func (erasureKind) enact(c *change, l *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	for _, condemned := range e.Removal.Condemned {
		tenant := keyspace.Identity{FirstHome: condemned.FirstHome, Creation: condemned.Creation}
		d := keyspace.CondemnationBy(e.Removal, tenant)
		c.noteCondemned(e.Tenant, keyspace.Condemnation{Tenant: tenant, FirstEpoch: d.FirstEpoch})
		if !c.HasCondemnation(e.Tenant, d) {
			c.set(c.Condemned(e.Tenant, d), d.Value())
		}
	}
	for _, name := range e.Removal.Items {
		l.erase(c, name)
	}
}

func (k erasureKind) strand(c *change, l *ledgerWriter, _ *ownership.Stranding, origin pb.Region, e *shardpb.Entry) {
	k.enact(c, l, origin, 0, e)
}

func (erasureKind) recover(a *salvage.Audit, _ ownership.Position, e *shardpb.Entry, _ bool) {
	for _, condemned := range e.Removal.GetCondemned() {
		tenant := keyspace.Identity{FirstHome: condemned.FirstHome, Creation: condemned.Creation}
		a.SetAsideCondemned(e.Tenant, keyspace.CondemnationBy(e.Removal, tenant))
	}
}

func (c *change) noteCondemned(name string, d keyspace.Condemnation) {
	if c.HasCondemnation(name, d) {
		return
	}
	tenant := d.Tenant
	c.set(c.Named(schema.Condemned, name), listed)
	c.set(c.Condemned(name, d), d.Value())
	c.state.HasDeletions = true
	first := findPurge(c.state, name) == nil
	p := c.purgeOf(name)
	restartSweep(p)
	p.Removes = true
	if (first || len(p.Only) > 0) && !c.beforeThirdRelease {
		p.Only = append(p.Only, &shardpb.Identity{FirstHome: tenant.FirstHome, Creation: tenant.Creation})
	}
	if t := c.current(name); t.Live() && t.Identity() == tenant && d.Reaches(t.OriginalEpoch()) {
		p.Stage = stageCondemned
	}
}

// erase takes an item out of the ledger. The indexes keep its name and some hashes, as they do of one that is lost.
func (l *ledgerWriter) erase(c *change, name []byte) {
	item := &shardpb.Item{}
	found := c.Load(c.Item(name), item)
	if !found && c.state.MayHaveStandIns && !c.beforeThirdRelease {
		l.eraseLost(c, name)
	}
	if !found || c.Err != nil {
		return
	}
	p := c.purgeOf(item.Write.Tenant)
	p.Removes = true
	if item.State == ledger.Open && !ledger.IsCreation(item) {
		p.UnauditedWrites++
	}
	l.editWatch(c, p.Tenant, func(w *shardpb.Watch) {
		w.Creations = slices.DeleteFunc(w.Creations, func(other []byte) bool { return slices.Equal(other, name) })
		if item.State == ledger.Open {
			l.countOpen(c, item, -1)
			w.Open--
		}
	})
	if !ledger.HasOps(item.Write) {
		c.deleteParts(name)
	}
	c.delete(c.Item(name))
}

// eraseLost is erase for a write that has a note. Nothing says whether it was open, so once the last such write of a
// name has gone, the name's open items are counted again.
func (l *ledgerWriter) eraseLost(c *change, name []byte) {
	tenant, note := tenantOfItem(name), c.NoteOf(c.Item(name))
	isIt := func(creation []byte) bool { return slices.Equal(creation, name) }
	if c.Get(note) == nil || slices.ContainsFunc(c.WatchOf(tenant).Creations, isIt) {
		return
	}
	p := c.purgeOf(tenant)
	p.Removes = true
	c.deleteParts(name)
	c.delete(c.Item(name))
	c.delete(note)
	if c.lacksItems(tenant) {
		return
	}
	open := c.openItemsOf(tenant)
	l.editWatch(c, tenant, func(w *shardpb.Watch) {
		erased := w.Open - min(open, w.Open)
		c.state.StrandedOpen -= erased
		p.UnauditedWrites += erased
		w.Open -= erased
	})
}

func (s *source) openItemsOf(tenant string) (open uint64) {
	start, end := s.LedgerOf(tenant)
	s.Scan(start, end, func(_, value []byte) bool {
		var outline shardpb.ItemOutline
		s.Check(outline.UnmarshalVTUnsafe(value))
		if outline.State == ledger.Open {
			open++
		}
		return s.Err == nil
	})
	return open
}

func (erasureKind) misfit(*change, pb.Region, *shardpb.Entry) error        { return nil }
func (erasureKind) retract(*change, *ledgerWriter, *shardpb.Entry)         {}
func (erasureKind) answer(*change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (erasureKind) answerStranded(*change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (erasureKind) item() itemKind       { return nil }
func (erasureKind) setting() settingKind { return nil }
