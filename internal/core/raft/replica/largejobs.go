package replica

// A job ends once it has written mostJobBytes, but only between two entries, and one entry may be as large as its
// state machine is: a takeover hands over every tenant of its shard. All shards apply theirs at the same moment, and
// nothing in an entry says that it is one. So a state machine declares the most memory that an entry may need,
// and each of its jobs reserves that much of Config.JobBytes.
//
// Half of that memory is shared out evenly, and a group that stays within its share never waits. So the rule
// costs an ordinary cluster nothing. The larger groups take turns in the other half.

// SetJobBytes declares the most memory that applying one entry may need.
func (g *Group) SetJobBytes(bytes int) { g.applier.jobBytes = bytes }

// reservation returns what the group's next job would take of the memory for large jobs.
func (ap *applier) reservation() int {
	if h := ap.host; h.config.JobBytes == 0 || ap.jobBytes*len(h.sorted) <= h.config.JobBytes/2 {
		return 0
	}
	return ap.jobBytes
}

// awaitsLargeJobs reports whether the group must wait until others have given back that memory. What they have
// written stays in memory until a checkpoint, so it counts too, as far as awaitsCheckpoints does not allow for it.
func (ap *applier) awaitsLargeJobs() bool {
	h := ap.host
	written := max(0, h.store.Unsaved()-mostUnsavedShares*unsavedShare(h.config.MemoryBytes))
	return ap.reservation() > 0 && h.reservedBytes+written >= h.config.JobBytes/2
}

func (ap *applier) awaitsMemory() bool {
	return ap.checkpointer.awaitsCheckpoints() || ap.awaitsLargeJobs()
}
