package router

import (
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A full disk refuses every write but a delete. A delete too takes room before it frees any: its undo holds the
// records until the other region has it, and the old bytes stay until a compaction. If deletes came fast enough
// they would take the last of the disk, and the node would stop. So they wait their turn, at a pace that would use
// the room that is left in replica.RoomLasts. The pace falls with the room, and rises again as room comes back.
// During a cut none comes back, so there is also a floor, below which deletes are refused too.

// lackOfRoom returns why the disks cannot take a write now, or nil, and whether a moment's wait may help.
//
// A repeat takes room in the Raft log, so it is refused as the write itself would be, but with an unknown outcome (mayPropose).
func (w *writer) lackOfRoom(j *job, s *shard.Shard) (why *pb.Error, passing bool) {
	request := j.GetRequest()
	if request == nil || request.GetSetQuota() != nil { // A quota is what keeps a runaway tenant from taking the room again.
		return nil, false
	}
	space := s.Space()
	j.roomy = !space.Full
	switch needs := int64(replica.DiskCopies * (j.size + s.NeedOf(request.GetCommit()).Made)); {
	case !space.Full && space.Room.Writes >= needs:
	case !frees(request) && !space.Full && space.Reserved > space.Kept/2 && space.Measured.Writes < needs:
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the rest of the disk of node %s is kept for the writes that %s "+
			"lacks, should a takeover strand them; try again once it has them, or have an operator make room",
			space.Node, w.region.Other().Name()), false
	case !frees(request):
		// The next measurement may find that earlier writes took less than they were counted for.
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %s is nearly full; delete records, or have an operator make room", space.Node), !space.Full
	case space.Exhausted:
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %s is too full even for deletes; have an operator make room", space.Node), false
	case w.m.Now() < w.nextDelete || space.Room.Deletes < 0:
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "node %s is freeing the room of earlier deletes; wait a second and try again", space.Node), true
	}
	if j.repeats || request.GetCommit() == nil {
		return nil, false
	}
	why = s.OverItsShare(request.GetCommit(), space)
	space.Room = space.Measured // What makes the difference may be a compaction's copies, which are soon gone.
	return why, why != nil && s.OverItsShare(request.GetCommit(), space) == nil
}

// frees reports whether a write only frees room, in time: it deletes records or an index, or discards a stranded
// write.
func frees(request *pb.Request) bool {
	return request.GetCommit().OnlyDeletes() || request.GetDeleteIndex() != nil || request.GetResolve().GetDiscard()
}

// takeRoom charges a write that is being proposed for the most that it can replace, if the disk is full. The
// function that it then returns corrects that, once the write has been applied.
func (w *writer) takeRoom(request *pb.Request, s *shard.Shard, mayReplace int) (applied func(shard.Result)) {
	space := s.Space()
	if !space.Full {
		return nil
	}
	own := request.SizeVT()
	most := space.TimeToDelete(own + mayReplace)
	w.nextDelete = max(w.nextDelete, w.m.Now().Add(-replica.RoomLasts/8)).Add(most)
	return func(result shard.Result) {
		w.nextDelete = w.nextDelete.Add(space.TimeToDelete(own+result.ReadBytes) - most)
	}
}
