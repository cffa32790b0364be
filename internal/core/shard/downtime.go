package shard

import (
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// LossOfDowntime returns the record of a restart before which the region may have run on other machines, unless it is
// listed already. The window needs only its offset and its times.
func (s *Shard) LossOfDowntime(restart uint64, window *pb.LossWindow) *shardpb.LossRecord {
	id, region, listed := fmt.Sprintf(lossIDFormat, s.ID, restart), s.ShardState().Region, s.state.Losses
	if indexOfLoss(listed, id) >= 0 {
		return nil
	}
	window.Log = pb.LogName(region, s.ID)
	EndWindow(window, window.ToUnixMs)
	loss := &pb.Loss{Id: id, Region: region, Cause: causeRestart, Window: window}
	return &shardpb.LossRecord{Loss: loss, Serial: nextSerial(listed)}
}

// LossOfLapse is LossOfDowntime for a region that had no lease. Its window is left for the leader to end, as a
// restart's is. There is none if the shard has listed a loss that reaches as far.
func (s *Shard) LossOfLapse(id uint64, window *pb.LossWindow) *shardpb.LossRecord {
	covers := func(listed *shardpb.LossRecord) bool {
		to := listed.Loss.Window.ToUnixMs
		return listed.Loss.Region == s.region && (to == 0 || to >= window.ToUnixMs)
	}
	record := s.LossOfDowntime(id, window)
	if record == nil || slices.ContainsFunc(s.state.Losses, covers) {
		return nil
	}
	window.ToUnixMs = 0
	return record
}
