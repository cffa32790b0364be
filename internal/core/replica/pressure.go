package replica

// Pressure is how the node's disk is coping.
type Pressure struct {
	// DiskFull comes early: there is still room for replication and compaction, but not for clients' writes.
	DiskFull bool
	// Stalled says that syncs hang or are very slow. The node is handing over what it leads.
	Stalled bool
	// Strained says that compaction is behind, and background work should yield.
	Strained bool
	// Debt is how far checkpoints and compactions are behind. It is zero while they keep up.
	Debt int
	// DiskFree and DiskTotal are in bytes, and zero if the file system does not say.
	DiskFree, DiskTotal uint64
}

// How many files may overlap at the store's top level. Each costs a read one more filter to look in,
// and spares a rewrite of the level beneath.
const (
	usualSublevels    = 6  // before they are compacted
	strainedSublevels = 16 // before the store counts as being behind
)

// Pressure is at most about a second old. Safe from any goroutine.
func (h *Host) Pressure() Pressure {
	p := *h.pressure.Load()
	// Memory fills too fast to be looked at once a second. At twice its share, checkpoints are as far behind as can be.
	share := unsavedShare(h.config.MemoryBytes)
	p.Debt += max(0, h.store.Unsaved()-share) * strainedSublevels / share
	return p
}

func (h *Host) probeDisk() {
	p := *h.pressure.Load()
	p.Stalled = h.syncer.stalled()
	h.pressure.Store(new(p))
	if h.probing {
		return
	}
	h.probing = true
	wasFull := p.DiskFull
	h.offLoop(func() error {
		sublevels := h.store.depth()
		p.Strained = sublevels >= strainedSublevels
		p.Debt = max(0, sublevels-usualSublevels)
		f := h.folder
		if usage, err := f.fs.GetDiskUsage(f.dir); err == nil {
			p.DiskFree, p.DiskTotal = usage.AvailBytes, usage.TotalBytes
			p.DiskFull = diskFull(p.DiskFree, p.DiskTotal, wasFull)
			if p.DiskFree < p.DiskTotal/4 {
				return f.fs.RemoveAll(f.path(damagedFolder))
			}
		}
		return nil
	}, func(err error) {
		if err != nil {
			h.m.Log().Warn("could not remove the damaged store that was set aside", "error", err)
		}
		if p.DiskFull != wasFull {
			h.m.Log().Warn("room on the disk changed", "full", p.DiskFull, "free_bytes", p.DiskFree)
		}
		h.probing, p.Stalled = false, h.syncer.stalled()
		h.pressure.Store(&p)
	})
}

// diskFull keeps a sixteenth of the disk in reserve, up to 1 GiB, and asks for a little more before
// it lets writes in again.
func diskFull(free, total uint64, wasFull bool) bool {
	reserve := min(total/16, 1<<30)
	if wasFull {
		reserve += reserve / 4
	}
	return free < reserve
}
