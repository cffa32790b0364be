package replica

import "go.etcd.io/raft/v3/raftpb"

// A job ends once it has written mostJobBytes, but only between two entries, and one entry may be as large as its state
// machine is: a takeover hands over every tenant of its shard. All shards apply theirs at the same moment, and nothing
// in an entry says that it is one. So a state machine declares the most memory that an entry may need, and each of its
// jobs reserves that much of Config.JobBytes. A job whose entries are large themselves, or give notice that they
// need much (needs.go), reserves for those.
//
// Half of that memory is shared out evenly, and a group that stays within its share never waits. So the rule
// costs an ordinary cluster nothing. The larger groups take turns in the other half.

// jobCopies is about how often a job holds an entry's bytes: in a record or the ledger, in a log, and on the way to
// each.
const jobCopies = 4

// SetJobBytes declares the most memory that applying one entry may need.
func (g *Group) SetJobBytes(bytes int) { g.applier.jobBytes = bytes }

// reservation returns what the group's next job would take of the memory for large jobs.
func (ap *applier) reservation() int {
	h, bytes := ap.host, ap.jobBytes
	if len(ap.committed) > 0 && ap.id != DirectoryGroup {
		bytes = max(bytes, ap.notice.Memory, noticeIn(ap.committed[0].Entries[0]).Memory)
		if next := dataBytes(ap.committed[0].Entries); next > applyBytes {
			bytes = max(bytes, jobCopies*next)
		}
	}
	if h.config.JobBytes == 0 || bytes*len(h.sorted) <= h.config.JobBytes/2 {
		return 0
	}
	return bytes
}

// awaitsLargeJobs reports whether the group must wait until others have given back that memory. What they have
// written stays in memory until a checkpoint, so it counts too, as far as awaitsCheckpoints does not allow for it.
func (ap *applier) awaitsLargeJobs() bool {
	h := ap.host
	written := max(0, h.store.Unsaved()-mostUnsavedShares*h.config.unsavedShare())
	return ap.reservation() > 0 && h.reservedBytes+written >= h.config.JobBytes/2
}

func (ap *applier) awaitsMemory() bool {
	return ap.checkpointer.awaitsCheckpoints() || ap.awaitsLargeJobs()
}

// lacksMemoryFor reports whether a follower should decline a large message for now. Each group may have a backlog of
// its own, but a node that applies more slowly than its leaders would otherwise hold one for each. A replica that is
// held takes what it is sent, since the entry that ends its hold may come after this one.
//
// Only what will be applied without any further entry counts, so the wait always ends.
func (g *Group) lacksMemoryFor(entries []*raftpb.Entry) bool {
	h, waiting := g.host, 0
	if h.config.JobBytes == 0 || dataBytes(entries) <= applyBytes || g.holder.held != nil || g.id == DirectoryGroup {
		return false
	}
	for _, other := range h.sorted {
		if len(other.applier.committed) == 0 || other.holder.held != nil || other.holder.spoiled ||
			other.holder.stopAt != 0 || other.eraser.erasing {
			continue
		}
		for _, e := range other.log.recent {
			if other.applied.Index < e.GetIndex() && e.GetIndex() <= other.log.head.Commit {
				waiting += len(e.GetData())
			}
		}
	}
	return waiting > h.config.JobBytes
}
