package replica

import (
	"unsafe"

	"tidewell.dev/homeport/internal/core/raft/wal"
)

// A follower that was away catches up from a snapshot and then from the log after it. If the log were
// trimmed meanwhile it would need another snapshot, and under a steady load another after that. Two rules
// see to it that one is enough, however large the snapshot and however heavy the load:
//
//   - A leader keeps the log that a follower still needs, up to a budget (this file).
//   - A snapshot outruns the log: it has been sent whole before half of that budget is used (snapshot_send.go).
//
// The budget is the size of the node's replicas, since beyond that it is cheaper to send them again.
// So a follower misses it only if it takes bytes more slowly than clients write them. Such a follower
// could keep up only by slowing the clients down, which one sick machine must not be able to do. It stays
// behind instead, and says so.

// awaitedFor is how long the log is kept for a follower that is down. A machine that only restarts then
// needs no snapshot, and one that has died does not hold the log for long.
const awaitedFor = 60 * second

// retentionBudget returns how many bytes of log may be kept for followers, beyond the usual.
func (h *Host) retentionBudget() int64 {
	usual := h.logs.UsualBytes()
	budget := 2 * usual
	var entries int64
	for _, g := range h.sorted {
		budget += int64(h.StoredBytes(g.id))
		entries += int64(len(g.log.slots))
	}
	logBytes := h.logs.BytesThrough(h.logs.LastSegment())
	// Every entry has a slot in memory, so a log of small ones must be shorter.
	mostEntries := h.config.MemoryBytes / 4 / int64(unsafe.Sizeof(wal.Slot{}))
	budget = min(budget, mostEntries*(logBytes/max(entries, 1)))
	if p := h.pressure.Load(); p.DiskTotal > 0 {
		// The log leaves as much for clients' writes as it takes.
		spare := int64(p.DiskFree) - int64(leastFreeBytes(p.DiskTotal)) + max(logBytes-usual, 0)
		budget = min(budget, spare/2)
	}
	return max(budget, 0)
}

// retainedFrom returns the oldest segment that a follower needs. It leaves out the followers that need one
// which must go in any case, since the rest of the log is of no use to them.
func (h *Host) retainedFrom(mustGo uint32) (oldest uint32, found bool) {
	spare := func(segment uint32, needed bool) {
		if needed && segment > mustGo && (!found || segment < oldest) {
			oldest, found = segment, true
		}
	}
	for _, g := range h.sorted {
		if g.lead == nil {
			continue
		}
		for _, node := range g.replicator.others() {
			spare(g.checkpointer.neededBy(node))
		}
	}
	return oldest, found
}

// neededBy returns the segment with the first entry that a follower lacks, or will lack once it has its snapshot.
func (cp *checkpointer) neededBy(node string) (segment uint32, needed bool) {
	if match := cp.replicator.progress(node).Match; match != 0 && match >= cp.log.head.BaseIndex {
		cp.lead.reached[node] = match
	}
	reached, p := cp.lead.reached[node], cp.host.peers[raftID(node)]
	if p == nil || !p.Up() && p.Unchanged() > awaitedFor || reached < cp.log.head.BaseIndex ||
		reached >= cp.log.last().index {
		return 0, false
	}
	return cp.log.slot(reached + 1).At.Segment, true
}
