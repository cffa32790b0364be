package shard

import (
	"fmt"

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
