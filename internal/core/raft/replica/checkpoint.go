package replica

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/vfs"
)

// What a replica applies stays in memory until a checkpoint, which saves it with the applied index. A node
// makes one at a time, of the replica that has most to save, so that the work is spread and each is large.
// It makes several at once only as it falls behind.

const (
	// Past so many times its share of memory, shards apply nothing until checkpoints have caught up.
	mostUnsavedShares = 4
	// mostSaves is how many checkpoints run at once by the time that twice the share is unsaved.
	mostSaves = 4
	// longestUnsaved bounds how long a quiet replica's deletions take to free the disk. A full disk cannot wait that
	// long.
	longestUnsaved       = 60 * second
	longestUnsavedIfFull = 2 * second
	// roomRetryAfter is how long a checkpoint that found no room waits before it is tried again.
	roomRetryAfter = 5 * second
)

// checkpointer takes what a replica has applied to the store, and says which entries of its log are still needed.
type checkpointer struct {
	*Group

	sealed checkpoint
	saved  uint64 // the index of the last checkpoint that is durable
	saving bool   // it is among the host's saves
	// savesBegun and savesEnded count the attempts to make what is sealed durable. One that fails may have saved some
	// of it.
	savesBegun, savesEnded uint64
	// retryAt is set while a checkpoint waits for room. Nobody can tell what an entry will leave to save until it is
	// applied, so this can happen however carefully the replica takes entries. What it has applied stays in memory and
	// in its log meanwhile, and awaitsCheckpoints bounds that.
	retryAt ticks
}

// unsavedShare is how much the replicas of a node may hold in memory before one is saved.
//
// A checkpoint rewrites every page of the index that has changed, however little, so the larger they are the less is
// written for each change. A small node needs its memory for the index. A larger one gives checkpoints a third of what
// it has beyond that, up to about where cutting the log back would call for them anyway (retire.go).
func unsavedShare(memoryBytes int64) int {
	return int(min(max(memoryBytes/16, (memoryBytes-512<<20)/3), 160<<20))
}

func (c *Config) unsavedShare() int { return max(unsavedShare(c.MemoryBytes), c.LeastUnsavedBytes) }

// checkpoint is where a replica's last one was made.
type checkpoint struct {
	applied *replicapb.Applied
	at      ticks
}

// unsealed returns how many bytes a checkpoint of the replica would save.
func (cp *checkpointer) unsealed() int {
	if cp.snapshotter.installing || cp.eraser.erasing || cp.holder.spoiled {
		return 0 // its keys are being replaced
	}
	if cp.awaitsRoom() {
		return 0 // another could only queue behind the one that waits
	}
	return cp.keys.Unsealed()
}

// due is unsealed, unless the replica is having its turn already.
func (cp *checkpointer) due() int {
	if cp.saving {
		return 0
	}
	return cp.unsealed()
}

// settle makes the replica's keys say all that its state machine knows, and then calls settled on the loop, before
// anything more is applied. If damage prevents that, settled is not called.
func (cp *checkpointer) settle(settled func()) {
	cp.whenIdle(func() {
		switch b := cp.keys.Batch(); {
		case cp.eraser.erasing || cp.holder.spoiled:
		case cp.holder.held != nil:
			settled() // It has applied nothing since its last checkpoint.
		case cp.id == DirectoryGroup:
			settled() // It keeps nothing back, and must never wait for a worker.
		default:
			cp.occupy(cp.host.m.Compute, func() error { return cp.state.Settle(b) }, func(err error) {
				if !cp.eraser.erasing && cp.holder.survives(err, "settling") {
					b.Commit()
					cp.repairer.summarize()
					settled()
				}
			})
		}
	})
}

// seal begins a checkpoint, which awaitSaved makes durable.
func (cp *checkpointer) seal() {
	if cp.snapshotter.installing || cp.isSealed() {
		return
	}
	cp.settle(func() {
		if cp.isSealed() {
			return // another was queued before this one
		}
		cp.repairer.logSummary()
		b := cp.keys.Batch()
		b.Set(cp.id.appliedKey(), codec.Encode(cp.applied))
		b.Set(cp.id.spareAppliedKey(), codec.Encode(cp.applied))
		cp.repairer.dropLastCopies(b)
		b.Commit()
		cp.keys.Seal()
		cp.sealed = checkpoint{cp.applied, cp.host.now}
	})
}

// isSealed reports whether the last checkpoint has all that the replica has applied, and any checksum that it has
// adopted.
func (cp *checkpointer) isSealed() bool {
	return cp.applied.Index == cp.sealed.applied.Index && cp.applied.Checksum == cp.sealed.applied.Checksum
}

func (cp *checkpointer) awaitsRoom() bool { return cp.retryAt != 0 }

// checkpointsBehind reports whether what is unsaved has all the memory that it may.
func (h *Host) checkpointsBehind() bool {
	return h.store.Unsaved() > mostUnsavedShares*h.config.unsavedShare()
}

// awaitsCheckpoints reports whether the group may apply nothing until memory is freed. One that has little of that
// memory goes on, so that one tenant's bulk writes hold only its own shard. All such together can take one share more.
func (cp *checkpointer) awaitsCheckpoints() bool {
	h := cp.host
	return cp.id != DirectoryGroup && h.checkpointsBehind() &&
		cp.keys.Unsaved() > h.config.unsavedShare()/len(h.sorted)
}

// saveLargest keeps what is unsaved within its share of memory, and lets the shards that were held for it go on.
func (h *Host) saveLargest() {
	share := h.config.unsavedShare()
	if h.saves < mostSaves && h.store.Unsaved() > share+h.saves*share/mostSaves {
		g := slices.MaxFunc(h.sorted, func(a, b *Group) int {
			return cmp.Compare(a.checkpointer.due(), b.checkpointer.due())
		})
		// If one replica has nearly all that is unsaved, to save the others beside it would free nothing.
		if g.checkpointer.due() > min(h.saves, 1)*share/len(h.sorted) {
			h.save(g)
		}
	}
	if slices.ContainsFunc(h.unapplied, func(g *Group) bool { return !g.applier.awaitsMemory() }) {
		h.turnSoon()
	}
}

// retrySaves does not wait its turn, since the memory that these checkpoints hold keeps the others going without a
// pause.
func (h *Host) retrySaves() {
	for _, g := range h.sorted {
		if cp := &g.checkpointer; cp.awaitsRoom() && h.now >= cp.retryAt {
			cp.retryAt = h.now + roomRetryAfter
			h.awaitSaved([]*Group{g}, h.saveLargest)
		}
	}
}

func (h *Host) saveStale() {
	longest := longestUnsaved
	if h.pressure.Load().DiskFull || h.shortOfRoom() {
		longest = longestUnsavedIfFull
	}
	stale := slices.DeleteFunc(slices.Clone(h.sorted), func(g *Group) bool {
		return h.now <= g.checkpointer.sealed.at+longest || g.checkpointer.unsealed() == 0
	})
	if len(stale) > 0 && h.saves == 0 {
		h.save(slices.MinFunc(stale, func(a, b *Group) int {
			return cmp.Compare(a.checkpointer.sealed.at, b.checkpointer.sealed.at)
		}))
	}
}

func (h *Host) save(g *Group) {
	h.saves++
	g.checkpointer.saving = true
	g.checkpointer.seal()
	h.awaitSaved([]*Group{g}, func() {
		h.saves--
		g.checkpointer.saving = false
		h.saveLargest()
	})
}

// awaitSaved calls done once the checkpoints that these replicas have begun are durable, or damage or a lack of room
// has stopped them.
func (h *Host) awaitSaved(groups []*Group, done func()) {
	h.awaitSavedBy((*storage.Space).Save, groups, done)
}

// saveAndReadBack is for a checkpoint that is about to replace a part of the log, which could repair it until then.
func saveAndReadBack(keys *storage.Space) error {
	err := keys.Save()
	keys.ReadBack()
	return err
}

func (h *Host) awaitSavedBy(save func(*storage.Space) error, groups []*Group, done func()) {
	unsealed := len(groups) + 1
	sealed := func() {
		unsealed--
		if unsealed == 0 {
			h.saveSealed(save, groups, done)
		}
	}
	for _, g := range groups {
		g.whenIdle(sealed)
	}
	sealed()
}

func (h *Host) saveSealed(save func(*storage.Space) error, groups []*Group, done func()) {
	errs, sealed := make([]error, len(groups)), make([]uint64, len(groups))
	for i, g := range groups {
		sealed[i] = g.checkpointer.sealed.applied.Index
		g.checkpointer.savesBegun++
	}
	h.offLoop(func() error {
		for i, g := range groups {
			errs[i] = save(g.keys)
		}
		return nil
	}, func(error) {
		for i, g := range groups {
			g.checkpointer.savesEnded++
			g.checkpointer.noteRoom(errs[i])
			if !g.checkpointer.awaitsRoom() && g.holder.survives(errs[i], "saving a checkpoint") {
				// a snapshot may have come between
				g.checkpointer.saved = min(max(g.checkpointer.saved, sealed[i]), g.checkpointer.sealed.applied.Index)
			}
		}
		done()
	})
}

// noteRoom takes the outcome of a checkpoint. One that found no room has removed what it wrote, and changed nothing.
func (cp *checkpointer) noteRoom(err error) {
	if !vfs.NoRoom(err) {
		cp.retryAt = 0
		return
	}
	if !cp.awaitsRoom() {
		cp.logger().Error("a checkpoint waits for room on the disk; nothing is lost (see docs/runbooks/disk-filling.md)", "error", err)
	}
	cp.retryAt = cp.host.now + roomRetryAfter
}
