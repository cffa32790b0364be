package apply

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

func (erasureKind) enact(c *Change, l *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	for _, condemned := range e.Removal.Condemned {
		tenant := keyspace.Identity{FirstHome: condemned.FirstHome, Creation: condemned.Creation}
		d := keyspace.CondemnationBy(e.Removal, tenant)
		c.noteCondemned(e.Tenant, keyspace.Condemnation{Tenant: tenant, FirstEpoch: d.FirstEpoch})
		if !c.HasCondemnation(e.Tenant, d) {
			c.Set(c.Condemned(e.Tenant, d), d.Value())
		}
	}
	for _, name := range e.Removal.Items {
		l.erase(c, name)
	}
}

func (k erasureKind) strand(c *Change, l *ledgerWriter, _ *ownership.Stranding, origin pb.Region, e *shardpb.Entry) {
	k.enact(c, l, origin, 0, e)
}

func (erasureKind) recover(a *salvage.Audit, _ ownership.Position, e *shardpb.Entry, _ bool) {
	for _, condemned := range e.Removal.GetCondemned() {
		tenant := keyspace.Identity{FirstHome: condemned.FirstHome, Creation: condemned.Creation}
		a.SetAsideCondemned(e.Tenant, keyspace.CondemnationBy(e.Removal, tenant))
	}
}

func (c *Change) noteCondemned(name string, d keyspace.Condemnation) {
	if c.HasCondemnation(name, d) {
		return
	}
	tenant := d.Tenant
	c.Set(c.Named(schema.Condemned, name), listed)
	c.Set(c.Condemned(name, d), d.Value())
	c.State.HasDeletions = true
	first := FindPurge(c.State, name) == nil
	p := c.purgeOf(name)
	restartSweep(p)
	p.Removes = true
	if (first || len(p.Only) > 0) && !c.BeforeThirdRelease {
		p.Only = append(p.Only, &shardpb.Identity{FirstHome: tenant.FirstHome, Creation: tenant.Creation})
	}
	if t := c.current(name); t.Live() && t.Identity() == tenant && d.Reaches(t.OriginalEpoch()) {
		p.Stage = stageCondemned
	}
}

// erase takes an item out of the ledger. The indexes keep its name and some hashes, as they do of one that is lost.
func (l *ledgerWriter) erase(c *Change, name []byte) {
	item := &shardpb.Item{}
	found := c.Load(c.Item(name), item)
	if !found && c.State.MayHaveStandIns && !c.BeforeThirdRelease {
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
func (l *ledgerWriter) eraseLost(c *Change, name []byte) {
	tenant, note := TenantOfItem(name), c.NoteOf(c.Item(name))
	isIt := func(creation []byte) bool { return slices.Equal(creation, name) }
	if c.Get(note) == nil || slices.ContainsFunc(c.WatchOf(tenant).Creations, isIt) {
		return
	}
	p := c.purgeOf(tenant)
	p.Removes = true
	c.deleteParts(name)
	c.delete(c.Item(name))
	c.delete(note)
	if c.LacksItems(tenant) {
		return
	}
	open := c.OpenItemsOf(tenant)
	l.editWatch(c, tenant, func(w *shardpb.Watch) {
		erased := w.Open - min(open, w.Open)
		c.State.StrandedOpen -= erased
		p.UnauditedWrites += erased
		w.Open -= erased
	})
}

func (erasureKind) misfit(*Change, pb.Region, *shardpb.Entry) error        { return nil }
func (erasureKind) retract(*Change, *ledgerWriter, *shardpb.Entry)         {}
func (erasureKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (erasureKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (erasureKind) item() itemKind       { return nil }
func (erasureKind) setting() settingKind { return nil }
