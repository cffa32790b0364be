package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A full disk refuses every write but a delete. A delete too takes room before it frees any: its undo holds the
// records until the other region has it, and the old bytes stay until a compaction. If deletes came fast enough
// they would take the last of the disk, and the node would stop. So they wait their turn, at a pace that would use
// the room that is left in roomLasts. The pace falls with the room, and rises again as room comes back.
// During a cut none comes back, so there is also a floor, below which deletes are refused too.

// roomLasts is several times as long as it takes for a write to show in the disk's measured room.
const roomLasts = 8 * time.Second

// hasRoom reports whether the disk can take a write now. If it says no, it has dealt with the job.
func (w *writer) hasRoom(j *job) bool {
	request := j.GetRequest()
	if request == nil || request.GetSetQuota() != nil { // A quota is what keeps a runaway tenant from taking the room again.
		return true
	}
	p, room, name := w.host.Pressure(), w.host.Room(), w.m.Self().Name
	switch needs := int64(replica.DiskCopies * request.SizeVT()); {
	case !p.DiskFull && room.Writes >= needs:
		return true
	case !request.GetCommit().OnlyDeletes():
		why := pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %s is nearly full; delete records, or have an operator make room", name)
		if p.DiskFull {
			w.jobs.refuse(j, why)
		} else {
			w.jobs.later(j, why) // The next measurement may find that earlier writes took less than they were counted for.
		}
	case p.MeasuredRoom().Deletes < 0:
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %s is too full even for deletes; have an operator make room", name))
	case w.m.Now() < w.nextDelete || room.Deletes < 0:
		w.jobs.later(j, pb.Errorf(pb.Code_CODE_OVERLOADED, "node %s is freeing the room of earlier deletes; wait a second and try again", name))
	default:
		return true
	}
	return false
}

// withinBacklog reports whether a commit's tenant may add to the outbox. If it says no, it has refused the job.
func (w *writer) withinBacklog(j *job, s *shard.Shard) bool {
	refusal := s.TooMuchUndelivered(j.GetRequest().GetCommit().GetTenant())
	if refusal != nil {
		w.jobs.refuse(j, refusal)
	}
	return refusal == nil
}

// takeRoom charges a write that is being proposed for the most that it can replace, if the disk is full. The
// function that it returns corrects that, once the write has been applied.
func (w *writer) takeRoom(request *pb.Request, mayReplace int) (applied func(shard.Result)) {
	p := w.host.Pressure()
	if !p.DiskFull {
		return func(shard.Result) {}
	}
	timeFor := func(bytes int) time.Duration {
		return time.Duration(float64(roomLasts) * min(float64(bytes)/float64(max(p.MeasuredRoom().Deletes, 1)), 1))
	}
	own := request.SizeVT()
	most := timeFor(own + mayReplace)
	w.nextDelete = max(w.nextDelete, w.m.Now().Add(-roomLasts/8)).Add(most)
	return func(result shard.Result) {
		w.nextDelete = w.nextDelete.Add(timeFor(own+result.ReadBytes) - most)
	}
}
