package shard

import (
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// erasureKind condemns tenants, or erases their items from the ledger (deletions.go). Either region may append one. It
// is never retracted, and has the same effect if it is stranded.
type erasureKind struct{}

func erasure(name string, r *shardpb.Removal) *shardpb.Entry {
	return &shardpb.Entry{Kind: shardpb.Kind_KIND_ERASURE, Tenant: name, Removal: r}
}

func (erasureKind) check(e *shardpb.Entry) error {
	if e.Removal == nil || e.Tenant == uncreated {
		return errors.New("it erases nothing")
	}
	return nil
}

func (erasureKind) enact(c *change, l *ledger, _ pb.Region, _ uint64, e *shardpb.Entry) {
	for _, condemned := range e.Removal.Condemned {
		c.noteCondemned(e.Tenant, identity{condemned.FirstHome, condemned.Creation})
	}
	for _, name := range e.Removal.Items {
		l.erase(c, name)
	}
}

func (k erasureKind) strand(c *change, l *ledger, _ *ownership.Stranding, origin pb.Region, e *shardpb.Entry) {
	k.enact(c, l, origin, 0, e)
}

func (erasureKind) recover(a *audit, _ ownership.Position, e *shardpb.Entry, _ bool) {
	for _, condemned := range e.Removal.GetCondemned() {
		a.setAsideCondemned(e.Tenant, identity{condemned.FirstHome, condemned.Creation})
	}
}

func (c *change) noteCondemned(name string, tenant identity) {
	if c.isCondemned(name, tenant) {
		return
	}
	c.set(c.named(schema.Condemned, name), condemnedMark)
	c.set(c.condemned(name, tenant), condemnedMark)
	c.state.HasDeletions = true
	c.sweepAgain(name)
	p := c.purgeOf(name)
	p.Removes = true
	if t := c.current(name); t.live() && t.identity() == tenant {
		p.Stage = stageCondemned
	}
}

// erase takes an item out of the ledger. The indexes keep its name and some hashes, as they do of one that is lost.
func (l *ledger) erase(c *change, name []byte) {
	item := &shardpb.Item{}
	found := c.load(c.item(name), item)
	if !found || c.err != nil {
		return
	}
	p := c.purgeOf(item.Write.Tenant)
	p.Removes = true
	if item.State == open && !isCreation(item) {
		p.UnauditedWrites++
	}
	l.editWatch(c, p.Tenant, func(w *shardpb.Watch) {
		w.Creations = slices.DeleteFunc(w.Creations, func(other []byte) bool { return slices.Equal(other, name) })
		if item.State == open {
			l.countOpen(c, item, -1)
			w.Open--
		}
	})
	if !hasOps(item.Write) {
		c.deleteParts(name)
	}
	c.delete(c.item(name))
}

func (erasureKind) misfit(*change, pb.Region, *shardpb.Entry) error                              { return nil }
func (erasureKind) retract(*change, *ledger, *shardpb.Entry)                                     {}
func (erasureKind) answer(*change, *ledger, *filing, *shardpb.Entry)                             {}
func (erasureKind) answerStranded(*change, *ledger, *filing, ownership.Position, *shardpb.Entry) {}
func (erasureKind) item() itemKind                                                               { return nil }
func (erasureKind) setting() settingKind                                                         { return nil }
