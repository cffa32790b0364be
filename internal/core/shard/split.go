package shard

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A shard that is to split is two shards that have so far had the same logs, each ignoring the other's tenants. Each
// region lets its two go their own ways by itself, at any moment and in any phase:
//
//  1. The parent's leader copies the child's keys, and both logs, to the child's spare bank (split_copy.go).
//  2. The parent divides, in this file. From then on it refuses the child's tenants, and ignores what its logs say of
//     them (split_foreign.go). That command is the commit: until then nothing has changed that would have to be undone.
//  3. The directory hears of it, and grants the child (lease/releases.go), which adopts the copy (split_birth.go).
//  4. The parent deletes the child's keys, in steps (split_shed.go).
//
// The child begins as a clone. Every token, ETag and item names the same place in its logs, and the two regions'
// children are peer shards like any others. No log says anything of a split, so no takeover can strand one.
//
// Peer shards speak only if they have been through the same splits. Otherwise:
//
//  1. West divides. East has yet to, and sends a write of the child's tenant.
//  2. West's parent ignores the write, and acknowledges its entry. East tells a client that both regions have it.
//  3. West's child takes over without it.

// Holds reports whether a tenant is this shard's, as far as the replica knows. Safe from any goroutine.
func (s *Shard) Holds(tenant string) bool { return holds(s.ahead.Load().descent, tenant) }

// Descent returns the shard's part in splits, or nil. It must not be changed. Safe from any goroutine.
func (s *Shard) Descent() *shardpb.Descent { return s.behind.Load().descent }

// holds takes a shard that has never split to have whatever it is asked for. Each has its own uncreated tenants.
func holds(d *shardpb.Descent, tenant string) bool {
	return d.GetLayout() == nil || tenant == uncreated || d.Layout.ShardOf(tenant) == d.Shard
}

// ErrSplit refuses a request for a tenant that the shard has given up. Safe from any goroutine.
func (s *Shard) ErrSplit() *pb.Error { return errSplit(s.ahead.Load().descent, "try again") }

func errSplit(d *shardpb.Descent, advice string) *pb.Error {
	shards := []uint32{d.Shard}
	for _, release := range d.Releases {
		shards = append(shards, release.Child)
	}
	e := pb.Errorf(pb.Code_CODE_SPLIT, "shard %d has split into shards %v; %s", d.Shard, shards, advice)
	e.Shards = shards
	return e
}

// editDescent returns the shard's, to be changed.
func (c *change) editDescent() *shardpb.Descent {
	if c.state.Descent == nil {
		c.state.Descent = &shardpb.Descent{Shard: c.shard.ID}
	}
	c.descent = c.state.Descent
	c.restated = true
	return c.descent
}

func (c *change) setLayout(layout *pb.Layout) {
	encoded := codec.Encode(layout)
	d := c.editDescent()
	d.Layout = &pb.Layout{}
	c.check(d.Layout.UnmarshalVT(encoded)) // A clone would share its strings with the command.
	c.shardState.ShardCount = layout.Count()
	d.ShedFrom = []byte{byte(schema.First)}
	c.shardState.LayoutId = xxh3.Hash(encoded)
}

// divide gives the child's tenants up.
func (rc *recovery) divide(c *change, m *shardpb.Divide) Result {
	a := c.shardState
	if !sameLogs(a, m.Sealed) || m.Layout.Count() <= a.ShardCount {
		return refused(pb.Errorf(pb.Code_CODE_CONFLICT, "the shard has changed since it was copied"))
	}
	rc.logs.storeRuns(c)
	c.storeRows()
	if !m.Release.Copied {
		c.setAsideForChild(m.Release, m.Layout, m.Child)
	}
	c.setLayout(m.Layout)
	c.descent.Releases = append(slices.Clip(c.descent.Releases), m.Release.CloneVT())
	a.Incarnation = m.Incarnation // so that a span begins, which tells the log's readers

	c.drafts = nil
	c.interrupted = true
	c.loadTenants()
	c.narrowState()
	return Result{}
}

func sameLogs(a, b *ownership.ShardState) bool {
	return a.Incarnation == b.Incarnation && a.Term == b.Term && a.Phase == b.Phase &&
		a.Outbox.End == b.Outbox.End && a.Inbox.End == b.Inbox.End
}

// narrowState takes the foreign tenants out of what the state lists and counts.
func (c *change) narrowState() {
	c.state.Purges = slices.DeleteFunc(c.state.Purges, func(p *shardpb.Purge) bool { return c.isForeign(p.Tenant) })
	c.countOpenItems()
	c.recountOrders()
}

// countOpenItems counts those of the shard's own tenants, from their watches.
func (c *change) countOpenItems() {
	var creations [][]byte
	c.state.StrandedOpen = 0
	start, end := c.table(schema.Watches)
	c.scan(start, end, func(_, value []byte) bool {
		var w shardpb.Watch
		c.check(w.UnmarshalVT(value))
		c.state.StrandedOpen += w.Open
		creations = append(creations, w.Creations...)
		return true
	})
	c.state.CreationsOpen = 0
	for _, name := range creations {
		var item shardpb.ItemOutline
		if c.load(c.item(name), &item) && item.State == open {
			c.state.CreationsOpen++
		}
	}
}

// SetAsideForChild returns a function that must succeed before a parent divides without a copy. That function blocks.
func (s *Shard) SetAsideForChild(m *shardpb.Divide) func() error {
	view, from := s.ahead.Load(), *s.source(s.group.Store())
	unchanged := func() bool { return view.ready && s.ahead.Load() == view }
	return func() error {
		name := fmt.Sprintf("sealed-%x", m.Release.Copy)
		return s.setAsideLacked(name, from, m.Sealed, m.Child, concernsChild(m.Layout, m.Release.Child), unchanged)
	}
}

// setAsideForChild has each replica keep the writes of the child's tenants that these keys have, and that the logs
// which take their place lack. As in trimmed.go, one that cannot goes on without.
func (c *change) setAsideForChild(release *ownership.Release, layout *pb.Layout, successor *ownership.ShardState) {
	if c.holes != nil || c.auditing || c.err != nil || covers(successor, c.shardState) {
		return
	}
	name, keep := fmt.Sprintf("split-%x", release.Copy), concernsChild(layout, release.Child)
	if release.Child == c.shard.ID {
		keep = anyItem
	}
	err := c.shard.setAsideLacked(name, c.apart(), c.shardState.CloneVT(), successor, keep, func() bool { return true })
	if err != nil {
		c.shard.m.Log().Error("could not set aside the writes that a split replaces", "shard", c.shard.ID, "error", err)
	}
}

func anyItem(*shardpb.Item) bool { return true }

func (s *Shard) setAsideLacked(
	name string, from source, own, successor *ownership.ShardState, keep func(*shardpb.Item) bool, unchanged func() bool,
) error {
	return s.group.SetAsideIfRoom(name, func(yield func([]byte)) error {
		old := replica.OldKeys{Unindexed: func() bool { return false }, KeepFiles: func() {}}
		a := newAudit(from, old, successor, func(_ uint64, write []byte) {
			item := &shardpb.Item{}
			if item.UnmarshalVTUnsafe(write) != nil || keep(item) {
				yield(write)
			}
		})
		a.own = own
		a.auditAll()
		if !unchanged() {
			return errChanged
		}
		return a.failure
	})
}
