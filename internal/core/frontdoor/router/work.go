package router

// entryWork is how many reads a replica could serve for what an entry of either log costs it.
const entryWork = 3

// Work implements directory.WorkCounter.
func (r *Router) Work(shard uint32) (count uint64, usual bool) {
	if int(shard) >= len(r.local.shards) {
		return 0, true // It is the directory.
	}
	s := r.local.shards[shard].Load()
	if s == nil {
		return 0, false
	}
	state := s.ShardState()
	usual = state.Readable() && !state.CatchingUp() && !(s.Status().Leading && r.Mirror.Report(s).CatchingUp)
	return s.Requests() + entryWork*(state.Outbox.End+state.Inbox.End), usual
}
