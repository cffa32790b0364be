package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

// Pressure is how the node's disk is coping.
type Pressure struct {
	// DiskFull comes early: there is still room for replication and compaction, and for deletes, but not for clients'
	// other writes. What waits for a checkpoint counts as used. See room.go.
	DiskFull bool
	// OnReserve says that the node started on a disk too full to spare its reserve. See folder/reserve.go.
	OnReserve bool
	// Stalled says that syncs hang or are very slow. The node is handing over what it leads.
	Stalled bool
	// Strained says that compaction is behind, and background work should yield.
	Strained bool
	// Debt is how far checkpoints and compactions are behind. It is zero while they keep up.
	Debt int
	// DiskFree and DiskTotal are in bytes, and zero if the file system does not say. The reserve counts as free.
	DiskFree, DiskTotal uint64
	// ReserveBytes is the part of DiskFree that only a restart can use.
	ReserveBytes uint64
	// RejoinBytes is the part that ReserveRoom keeps from clients. Only Host.Pressure sets it.
	RejoinBytes uint64

	accepted accepted // just before the disk was measured
}

// greatestDebt is what checkpoints add to the debt when they are as far behind as can be.
const greatestDebt = 16

// Pressure is at most about a second old. Safe from any goroutine.
func (h *Host) Pressure() Pressure {
	p := *h.pressure.Load()
	// Memory fills too fast to be looked at once a second. At twice its share, checkpoints are as far behind as can be.
	share := h.config.unsavedShare()
	p.Debt += max(0, h.store.Unsaved()-share) * greatestDebt / share
	p.RejoinBytes = uint64(h.reservedRoom.Load())
	return p
}

// StoredBytes returns what this node's replica of a group took on the disk about a second ago.
func (h *Host) StoredBytes(id GroupID) uint64 { return h.liveBytes[id.space()] }

// StoredBytes is the host's, for this group.
func (g *Group) StoredBytes() uint64 { return g.host.StoredBytes(g.id) }

func (h *Host) probeDisk() {
	h.store.CheckSomeHits()
	p := *h.pressure.Load()
	p.Stalled = h.Health().Hung
	h.pressure.Store(new(p))
	if h.probing {
		return
	}
	h.probing = true
	was, stats := p, engine.Stats{}
	p.accepted = h.accepted()
	p.accepted.unapplied, p.accepted.extraCopies = h.unappliedBytes(), p.accepted.extraCopiesSince(was.accepted)
	p.accepted.lastCompacted = p.accepted.compacted - was.accepted.compacted
	awaitsRoom := slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.checkpointer.awaitsRoom() })
	var exhausted error
	h.offLoop(func() error {
		stats = h.store.Engine().Stats()
		p.Debt, p.Strained = stats.Debt, stats.Debt >= engine.StrainedDebt
		err := h.tendRoom(&p)
		p.DiskFull = p.DiskFull && p.DiskTotal > 0 || awaitsRoom // a quota need not show in the measurement, and there may be none
		if p.OnReserve && !was.OnReserve {
			exhausted = h.reserve.DemandRoom()
		}
		return err
	}, func(err error) {
		h.must(exhausted, "starting on the reserve")
		if err != nil {
			h.m.Log().Warn("could not look after the room on the disk", "error", err)
		}
		if p.DiskFull != was.DiskFull || p.OnReserve != was.OnReserve {
			h.m.Log().Warn("room on the disk changed", "full", p.DiskFull, "on_reserve", p.OnReserve, "free_bytes",
				p.DiskFree)
		}
		h.probing, p.Stalled = false, h.Health().Hung
		h.pressure.Store(&p)
		h.liveBytes = stats.LiveBytes
		if stats.CompactionDue && !h.compacting {
			h.compact()
		}
	})
}

// compact has the store reclaim room, a step at a time, until it has no more to do.
func (h *Host) compact() {
	h.compacting = true
	var more bool
	h.offLoop(func() (err error) {
		more, err = h.store.Engine().Compact()
		return err
	}, func(err error) {
		h.compacting = false
		switch {
		case vfs.NoRoom(err):
			h.m.Log().Warn("a compaction failed, and will be tried again", "error", err)
		case err != nil:
			h.must(err, "compacting the store")
		case more:
			h.compact()
		}
	})
}

// tendRoom measures the disk, and takes or gives up what the node can do without. It runs off the loop.
func (h *Host) tendRoom(p *Pressure) (err error) {
	f := h.folder
	if disk, unknown := f.FS.GetDiskUsage(f.Dir); unknown == nil {
		p.DiskFree = disk.AvailBytes + h.reserve.Held
		p.DiskTotal = disk.TotalBytes
		p.ReserveBytes = h.reserve.Held
		p.DiskFull = diskFull(p.DiskFree-min(uint64(p.accepted.unsaved+p.accepted.extra-p.accepted.savedExtra), p.DiskFree), p.DiskTotal, p.DiskFull)
		p.OnReserve, err = h.reserve.Renew(disk)
	}
	return err
}

// leastFreeBytes is the room that clients' writes must leave: a sixteenth of the disk, up to 1 GiB.
func leastFreeBytes(total uint64) uint64 { return min(total/16, 1<<30) }

// SpareBytes returns how much a disk can take before its node refuses writes. It may be negative.
func SpareBytes(free, total uint64) int64 { return int64(free) - int64(leastFreeBytes(total)) }

// diskFull asks for a little more than the least before it lets writes in again.
func diskFull(free, total uint64, wasFull bool) bool {
	least := leastFreeBytes(total)
	if wasFull {
		least += least / 4
	}
	return free < least
}
