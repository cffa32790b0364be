package replica

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
)

// What a copy applies stays in memory until a checkpoint, which saves it with the applied index. A node
// makes one at a time, of the copy that has most to save, so that the work is spread and each is large.

const (
	// Past so many times its share of memory, applying waits for checkpoints.
	mostUnsavedShares = 4
	// longestUnsaved bounds how long a quiet copy's deletions take to free the disk.
	longestUnsaved = 60 * second
)

// unsavedShare is how much the copies of a node may hold in memory before one is saved.
func unsavedShare(memoryBytes int64) int { return int(min(memoryBytes/16, 64<<20)) }

// checkpoint is where a copy's last one was made.
type checkpoint struct {
	index uint64
	at    ticks
}

// sortKeys keeps the copy's newest keys in order, off the loop.
func (g *Group) sortKeys() {
	if !g.sorting && g.keys.Unsorted() {
		g.sorting = true
		g.host.offLoop(func() error { g.keys.Sort(); return nil }, func(error) { g.sorting = false })
	}
}

// unsealed returns how many bytes a checkpoint of the copy would save.
func (g *Group) unsealed() int {
	if g.installing || g.erasing {
		return 0 // its keys are being replaced
	}
	return g.keys.Unsealed()
}

// settle makes the copy's keys say all that its state machine knows. After a failure they never will.
func (g *Group) settle() error {
	if g.settleErr != nil {
		return g.settleErr
	}
	b := g.keys.Batch()
	if g.settleErr = g.state.Settle(b); g.settleErr == nil {
		b.Commit()
	}
	return g.settleErr
}

// seal begins a checkpoint, which is durable after the next Save of the copy's keys.
func (g *Group) seal() {
	if g.installing || g.erasing || g.applied.Index == g.sealed.index || !g.survives(g.settle(), "settling") {
		return
	}
	b := g.keys.Batch()
	b.Set(g.id.appliedKey(), codec.Encode(g.applied))
	b.Commit()
	g.keys.Seal()
	g.sealed = checkpoint{g.applied.Index, g.host.now}
}

// saveLargest keeps what is unsaved within its share of memory.
func (h *Host) saveLargest() {
	share := unsavedShare(h.config.MemoryBytes)
	if h.store.Unsaved() > share && !h.saving {
		g := slices.MaxFunc(h.sorted, func(a, b *Group) int { return cmp.Compare(a.unsealed(), b.unsealed()) })
		if g.unsealed() > 0 {
			h.save(g)
		}
	}
	if h.store.Unsaved() > mostUnsavedShares*share {
		for _, g := range h.sorted {
			g.survives(g.keys.Save(), "saving a checkpoint")
		}
	}
}

func (h *Host) saveStale() {
	stale := func(g *Group) bool { return h.now > g.sealed.at+longestUnsaved && g.unsealed() > 0 }
	if i := slices.IndexFunc(h.sorted, stale); i >= 0 && !h.saving {
		h.save(h.sorted[i])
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

// awaitSaved calls done once the checkpoints that these copies have begun are durable.
func (h *Host) awaitSaved(groups []*Group, done func()) {
	errs := make([]error, len(groups))
	h.offLoop(func() error {
		for i, g := range groups {
			errs[i] = g.keys.Save()
		}
		return nil
	}, func(error) {
		for i, g := range groups {
			g.survives(errs[i], "saving a checkpoint")
		}
		done()
	})
}
