package mirror

import "cmp"

// A node drains its shards' backlogs one after another, the shortest first.
//
// A drain slows clients by the processor time that it takes, and half of that goes to checkpoints. A checkpoint
// rewrites every page of the index that has changed, however little. If twelve shards took turns, they would divide the
// memory for unsaved changes, and each would be saved often, with a few changes to each of its pages. One shard alone has
// most of that memory, and its index stays in the processor's cache. Only its own tenants' writes are applied behind
// the backlog. And the average tenant is current in half the time.
//
// A shard that waits falls no further behind, since as much as its peer shard writes goes by the live lane.

// batchesPerJob is about what one worker applies at a time. Beyond that the next shard is drained as well, so
// a node that has no clients to yield to uses all its cores.
const batchesPerJob = 8

// drain gives each turn of spare capacity to the stream that is next, until none is backlogged.
func (mr *Mirror) drain() {
	if mr.draining {
		return
	}
	turns := mr.admission.Spare
	mr.draining = true
	turns.Await(func() {
		mr.draining = false
		if s := mr.nextToDrain(); s != nil {
			s.proposeHeld(turns)
			s.feed()
			mr.drain()
		}
	})
}

func (mr *Mirror) nextToDrain() (next *stream) {
	for _, s := range mr.streams {
		if s.backlogged() && (next == nil || s.drainsBefore(next)) {
			next = s
		}
	}
	return next
}

func (s *stream) drainsBefore(other *stream) bool {
	return cmp.Or(cmp.Compare(s.proposals/batchesPerJob, other.proposals/batchesPerJob), cmp.Compare(s.missing(), other.missing())) < 0
}
