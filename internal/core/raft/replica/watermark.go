package replica

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/wal"
)

// WatermarkBytes is the length of Config.Watermark.
const WatermarkBytes = 32

// A disk cannot show that it is current: a copy taken before the last write looks exactly like a disk
// whose process died before that write. The proof must be kept somewhere else.
//
// So after each sync, and before anything is acknowledged, the host stores how far the log is durable in
// memory that outlives the process but not the machine. A later process whose log reaches that far has
// all that its predecessors acknowledged. After a reboot the memory is blank, and nothing is proved.
//
// Position alone would not do. Suppose that a backup is restored and runs to position 20, and that the
// original disk, which had reached 30, is then put back: it passes 20, and lacks the backup's writes. So
// a disk that is not proved current gets a new random name, and the watermark holds the name too.
//
// The proof speaks only of what ran with this memory. That the node has not run elsewhere meanwhile is for its peers to
// say (disk_id.go).
type watermark struct {
	// memory holds the disk's name, or zeros while the watermark proves nothing, then the position, and then the
	// revision of the disk records. The rest is uptime_date.go's.
	memory []byte
	// inherited says that an earlier process had armed it.
	inherited bool
	name      uint64
	// armsAfter is the sync after which the watermark can be armed, or zero if none is awaited.
	armsAfter uint64
}

// Where the memory's second and third numbers begin.
const diskNameBytes, revisionAt = 8, 16

// openWatermark reports whether the replicas that were just read hold all that this node ever acknowledged.
func (h *Host) openWatermark(replicas []storedReplica) (current bool) {
	w := &h.watermark
	w.memory = h.config.Watermark
	if w.memory == nil {
		w.memory = make([]byte, WatermarkBytes)
	}
	w.inherited = !w.blank()
	h.loadDisks()
	w.name = h.peerSet.Disk(h.name).Name // a disk without one is not proved current
	durableTo := binary.LittleEndian.Uint64(w.memory[diskNameBytes:])
	reaches := h.logs.AtOpen.End.Position() >= durableTo && h.peerSet.SavedRevision() >= binary.LittleEndian.Uint64(w.memory[revisionAt:])
	reaches = reaches && w.armed() && !slices.ContainsFunc(replicas, func(c storedReplica) bool { return c.shortened })
	if reaches && h.logs.AtOpen.LastGap == 0 {
		return true
	}
	// A write that was torn before this machine booted leaves the disk unproved, but is no sign that it lacks anything
	// since.
	old := !w.blank() && (!reaches || h.logs.AtOpen.TornSince(durableTo))
	if old || h.logs.AtOpen.Damaged { // the disk is not merely unproved but known to lack something, which no standing word covers
		for _, c := range replicas {
			c.log.noteForgotten()
		}
		// The watermark is the only evidence of that until the notes are durable, so it is cleared only afterwards.
		// A gap is no lasting evidence either: with more damage after it, it passes for the torn end of the log.
		sync, synced := h.logs.Seal()
		if err := sync(); err != nil {
			h.m.Soon(func() { h.must(err, "syncing the log") })
			return false
		}
		synced()
	}
	h.renameDisk()
	h.peerSet.SaveDisksWith(h.writeDisks)
	return false
}

func (w *watermark) armed() bool { return !w.blank() && binary.LittleEndian.Uint64(w.memory) == w.name }

func (w *watermark) blank() bool { return binary.LittleEndian.Uint64(w.memory) == 0 }

// raise records that the log is durable up to a location.
func (w *watermark) raise(to wal.Location) {
	binary.LittleEndian.PutUint64(w.memory[diskNameBytes:], to.Position())
}

// noteRevision records that the disk records are durable up to a revision.
func (w *watermark) noteRevision(revision uint64) {
	binary.LittleEndian.PutUint64(w.memory[revisionAt:], revision)
}

// disarm must be called whenever a replica may lack something that this node once acknowledged.
// Otherwise a node that died before it had caught up would pass for current at its next start.
//
// A new, empty replica is the exception, since its own log says that it has yet to catch up. A node is given
// one just when a voter is gone, which is when its other replicas most need their proof.
func (w *watermark) disarm() {
	clear(w.memory[:diskNameBytes])
	w.armsAfter = 0
}

// armWatermark runs once a tick. It waits until every replica has caught up, and then until that is durable.
func (h *Host) armWatermark() {
	switch w := &h.watermark; {
	case w.armed() || slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.verifier.behind() }):
	case w.armsAfter == 0:
		w.armsAfter = h.syncer.request()
		h.turnSoon()
	case h.syncer.durable >= w.armsAfter:
		binary.LittleEndian.PutUint64(w.memory, w.name)
	}
}

func (vf *verifier) behind() bool { return !vf.status.Ready }
