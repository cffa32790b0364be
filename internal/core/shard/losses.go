package shard

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// LossOfDowntime returns the record of a restart before which the region may have run on other machines, unless it is
// listed already. The window needs only its offset and its times.
func (s *Shard) LossOfDowntime(restart uint64, window *pb.LossWindow) *shardpb.LossRecord {
	id := fmt.Sprintf(apply.LossIDFormat, s.ID, restart)
	region := s.ShardState().Region
	listed := s.state.Losses
	if apply.IndexOfLoss(listed, id) >= 0 {
		return nil
	}
	window.Log = pb.LogName(region, s.ID)
	apply.EndWindow(window, window.ToUnixMs)
	loss := &pb.Loss{Id: id, Region: region, Cause: apply.CauseRestart, Window: window}
	return &shardpb.LossRecord{Loss: loss, Serial: apply.NextSerial(listed), Downtime: true}
}

// LossOfLapse is LossOfDowntime for a region that had no lease. Its window is left for the leader to end, as a
// restart's is. There is none if another loss stands for it: an open one that reaches as far, or a cleared one that
// names it. The dates of a cleared one prove nothing, since a wrong calendar would then hide a loss with no alarm.
func (s *Shard) LossOfLapse(id uint64, window *pb.LossWindow) *shardpb.LossRecord {
	namesIt := func(listed *shardpb.LossRecord) bool { return listed.CoversLapse == id }
	record := s.LossOfDowntime(id, window)
	if record == nil || s.OpenLossUpTo(window.ToUnixMs) != "" || slices.ContainsFunc(s.state.Losses, namesIt) {
		return nil
	}
	// The shard may have written on since the lapse, but has delivered none of that.
	window.AfterOffset = min(window.AfterOffset, apply.KnownDelivered(s.state))
	window.ToUnixMs = 0
	record.Downtime = false
	return record
}

// OpenLossUpTo returns the id of an open loss of this region's whose window reaches that time, or "".
func (s *Shard) OpenLossUpTo(unixMs int64) string {
	for _, listed := range s.state.Losses {
		loss := listed.Loss
		reaches := loss.Window.ToUnixMs == 0 || loss.Window.ToUnixMs >= unixMs
		if loss.Region == s.Region && !loss.Cleared && reaches {
			return loss.Id
		}
	}
	return ""
}

// NamingLapse returns the next version of a loss that stood for a lapse, if it has been cleared and does not name one.
func (s *Shard) NamingLapse(loss string, lapse uint64) *shardpb.LossRecord {
	i := apply.IndexOfLoss(s.state.Losses, loss)
	if i < 0 {
		return nil
	}
	record := s.state.Losses[i]
	if !record.Loss.Cleared || record.Loss.Window.ToUnixMs == 0 || record.CoversLapse != 0 {
		return nil
	}
	record = record.CloneVT()
	record.CoversLapse = lapse
	return record
}

// OfLoss returns the shard that keeps the loss with this id.
func OfLoss(id string) (shard uint32, ok bool) {
	var nonce uint64
	_, err := fmt.Sscanf(id, apply.LossIDFormat, &shard, &nonce)
	return shard, err == nil
}

// LossyRestarts returns, in order of id, the losses that were listed when that region's shard restarted on disks that may have been old.
func (s *Shard) LossyRestarts(region pb.Region) (ids []string) {
	for _, record := range s.state.Losses {
		if loss := record.Loss; loss.Region == region && loss.Cause == apply.CauseRestart {
			ids = append(ids, loss.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Relisted returns an open copy of a loss that was cleared before its window had an end.
// Whoever cleared it could not have looked at all of that window.
func Relisted(record *shardpb.LossRecord) *shardpb.LossRecord {
	was := record.Loss
	shard, _ := OfLoss(was.Id)
	id := fmt.Sprintf(apply.LossIDFormat, shard, xxh3.HashString(was.Id))
	loss := &pb.Loss{Id: id, Region: was.Region, Cause: was.Cause, Window: was.Window.CloneVT()}
	return &shardpb.LossRecord{Loss: loss, Serial: record.Serial}
}
