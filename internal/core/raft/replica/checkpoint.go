package replica

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// What a replica applies stays in memory until a checkpoint, which saves it with the applied index. A node
// makes one at a time, of the replica that has most to save, so that the work is spread and each is large.

const (
	// Past so many times its share of memory, shards apply nothing until checkpoints have caught up.
	mostUnsavedShares = 4
	// longestUnsaved bounds how long a quiet replica's deletions take to free the disk. A full disk cannot wait that long.
	longestUnsaved       = 60 * second
	longestUnsavedIfFull = 2 * second
)

// unsavedShare is how much the replicas of a node may hold in memory before one is saved.
func unsavedShare(memoryBytes int64) int { return int(min(memoryBytes/16, 64<<20)) }

// checkpoint is where a replica's last one was made.
type checkpoint struct {
	applied *replicapb.Applied
	at      ticks
}

// sortKeys keeps the replica's newest keys in order, off the loop.
func (g *Group) sortKeys() {
	if !g.sorting && g.keys.Unsorted() {
		g.sorting = true
		g.host.offLoop(func() error { g.keys.Sort(); return nil }, func(error) { g.sorting = false })
	}
}

// unsealed returns how many bytes a checkpoint of the replica would save.
func (g *Group) unsealed() int {
	if g.installing || g.erasing || g.spoiled {
		return 0 // its keys are being replaced
	}
	return g.keys.Unsealed()
}

// settle makes the replica's keys say all that its state machine knows, and then calls settled on the loop, before
// anything more is applied. If damage prevents that, settled is not called.
func (g *Group) settle(settled func()) {
	g.whenIdle(func() {
		switch b := g.keys.Batch(); {
		case g.erasing || g.spoiled:
		case g.held != nil:
			settled() // It has applied nothing since its last checkpoint.
		case g.id == DirectoryGroup:
			settled() // It keeps nothing back, and must never wait for a worker.
		default:
			g.occupy(g.host.m.Compute, func() error { return g.state.Settle(b) }, func(err error) {
				if !g.erasing && g.survives(err, "settling") {
					b.Commit()
					g.summarize()
					settled()
				}
			})
		}
	})
}

// seal begins a checkpoint, which awaitSaved makes durable.
func (g *Group) seal() {
	if g.installing || g.applied.Index == g.sealed.applied.Index {
		return
	}
	g.settle(func() {
		if g.applied.Index == g.sealed.applied.Index {
			return // another was queued before this one
		}
		g.logSummary()
		b := g.keys.Batch()
		b.Set(g.id.appliedKey(), codec.Encode(g.applied))
		b.Set(g.id.spareAppliedKey(), codec.Encode(g.applied))
		b.Commit()
		g.keys.Seal()
		g.sealed = checkpoint{g.applied, g.host.now}
	})
}

// checkpointsBehind reports whether what is unsaved has all the memory that it may.
func (h *Host) checkpointsBehind() bool {
	return h.store.Unsaved() > mostUnsavedShares*unsavedShare(h.config.MemoryBytes)
}

// awaitsCheckpoints reports whether the group may apply nothing until memory is freed. One that has little of that memory
// goes on, so that one tenant's bulk writes hold only its own shard. All such together can take one share more.
func (g *Group) awaitsCheckpoints() bool {
	h := g.host
	return g.id != DirectoryGroup && h.checkpointsBehind() && g.keys.Unsaved() > unsavedShare(h.config.MemoryBytes)/len(h.sorted)
}

// saveLargest keeps what is unsaved within its share of memory, and lets the shards that were held for it go on.
func (h *Host) saveLargest() {
	if h.store.Unsaved() > unsavedShare(h.config.MemoryBytes) && !h.saving {
		g := slices.MaxFunc(h.sorted, func(a, b *Group) int { return cmp.Compare(a.unsealed(), b.unsealed()) })
		if g.unsealed() > 0 {
			h.save(g)
		}
	}
	if slices.ContainsFunc(h.unapplied, func(g *Group) bool { return !g.awaitsMemory() }) {
		h.turnSoon()
	}
}

func (h *Host) saveStale() {
	longest := longestUnsaved
	if h.pressure.Load().DiskFull {
		longest = longestUnsavedIfFull
	}
	stale := slices.DeleteFunc(slices.Clone(h.sorted), func(g *Group) bool { return h.now <= g.sealed.at+longest || g.unsealed() == 0 })
	if len(stale) > 0 && !h.saving {
		h.save(slices.MinFunc(stale, func(a, b *Group) int { return cmp.Compare(a.sealed.at, b.sealed.at) }))
	}
}

func (h *Host) save(g *Group) {
	h.saving = true
	g.seal()
	h.awaitSaved([]*Group{g}, func() {
		h.saving = false
		h.saveLargest()
	})
}

// awaitSaved calls done once the checkpoints that these replicas have begun are durable.
func (h *Host) awaitSaved(groups []*Group, done func()) {
	unsealed := len(groups) + 1
	sealed := func() {
		if unsealed--; unsealed == 0 {
			h.saveSealed(groups, done)
		}
	}
	for _, g := range groups {
		g.whenIdle(sealed)
	}
	sealed()
}

func (h *Host) saveSealed(groups []*Group, done func()) {
	errs, sealed := make([]error, len(groups)), make([]uint64, len(groups))
	for i, g := range groups {
		sealed[i] = g.sealed.applied.Index
	}
	h.offLoop(func() error {
		for i, g := range groups {
			errs[i] = g.keys.Save()
		}
		return nil
	}, func(error) {
		for i, g := range groups {
			if g.survives(errs[i], "saving a checkpoint") {
				g.saved = min(max(g.saved, sealed[i]), g.sealed.applied.Index) // a snapshot may have come between
			}
		}
		done()
	})
}
