package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lossSharing keeps a shard's list of possible losses the same as its peer shard's. Hellos carry the
// lists, and a stream greets for as long as they differ.
type lossSharing struct {
	peerLosses    []*shardpb.LossRecord
	mergingLosses bool
	// peerWaitedAt is when the last hello came, if its shard could send no entries.
	peerWaitedAt machine.Instant
	// beforeRestart is the last that the peer shard had heard of the outbox, before this shard restarted.
	beforeRestart lagProbe
	// firstEnd is where the outbox ended when this leader first looked.
	firstEnd *uint64
	// listedRestart is the last doubted restart that it found listed.
	listedRestart uint64
	// coveringLoss is the open loss that it last saw stand for a lapse of the lease, and coveredLapse is that lapse.
	coveringLoss string
	coveredLapse uint64
}

func (s *stream) hearLosses(h *mirrorpb.Hello, sent dating) {
	s.peerLosses = h.Losses
	s.peerWaitedAt = 0
	if !h.ShardState.Readable() {
		s.peerWaitedAt = s.m.Now()
	}
	// A shard that waits has made no lag probe since it restarted. A later lag probe would hide the window.
	if m := sent.decode(h.Received); s.shard.ShardState().Waiting && m.newerThan(s.beforeRestart) {
		s.beforeRestart = m
	}
}

func (s *stream) lossesShared() bool { return sameLosses(s.shard.State().Losses, s.peerLosses) }

// helloOvertakenFor is how long entries may run ahead of the hello that tells of their shard's confirmation.
const helloOvertakenFor = 10 * time.Second

// heardACopy reports whether the last hello cannot be from the shard whose entries flow. Copies at one address are one
// peer, so the originals may lack the losses that it listed.
func (s *stream) heardACopy() bool {
	return s.peerWaitedAt != 0 && s.flowing() && s.m.Now().Sub(s.peerWaitedAt) >= helloOvertakenFor
}

func sameLosses(a, b []*shardpb.LossRecord) bool {
	return slices.EqualFunc(a, b, func(a, b *shardpb.LossRecord) bool {
		return a.GetLoss().GetId() == b.GetLoss().GetId() && apply.CompareLossVersions(a, b) == 0
	})
}

// mergeLosses proposes what the peer shard knows of losses and this one does not, and dates new ones.
func (s *stream) mergeLosses() {
	ours, downtime := s.shard.State().Losses, s.unlistedDowntime()
	if s.mergingLosses || !slices.ContainsFunc(ours, s.mayDate) && s.lossesShared() && downtime == nil {
		return
	}
	merged := apply.MergeLosses(ours, slices.Concat(s.peerLosses, downtime))
	for i, record := range merged {
		if s.mayDate(record) {
			merged[i] = s.dated(record)
			if record.Loss.Cleared {
				merged = append(merged, shard.Relisted(merged[i]))
			}
		}
	}
	if !sameLosses(merged, ours) {
		s.mergingLosses = true
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Losses{Losses: &shardpb.Losses{Records: merged}}},
			func(shard.Result) { s.mergingLosses = false })
	}
}

// unlistedDowntime returns the loss that the directory wants listed, until it is. See lease/doubted_restart.go.
func (s *stream) unlistedDowntime() []*shardpb.LossRecord {
	if s.firstEnd == nil {
		s.firstEnd = new(s.shard.ShardState().Outbox.End)
	}
	down := s.mirror.lease.DoubtedDowntime()
	if record := s.shard.NamingLapse(s.coveringLoss, s.coveredLapse); record != nil {
		return []*shardpb.LossRecord{record} // or the next leader would list that lapse after all
	}
	if down.GetOpen() {
		s.noteCover(down.Restart, down.ToUnixMs)
	}
	if down == nil || down.Restart == s.listedRestart {
		return nil
	}
	window := &pb.LossWindow{AfterOffset: *s.firstEnd, FromUnixMs: down.FromUnixMs, ToUnixMs: down.ToUnixMs}
	lossOf := s.shard.LossOfDowntime
	if down.Open {
		if s.shard.ShardState().Waiting || !s.granted() {
			return nil // it may be about to list a loss of its own
		}
		lossOf = s.shard.LossOfLapse
	}
	if record := lossOf(down.Restart, window); record != nil {
		return []*shardpb.LossRecord{record}
	}
	s.listedRestart = down.Restart
	return nil
}

func (s *stream) noteCover(lapse uint64, endUnixMs int64) {
	if loss := s.shard.OpenLossUpTo(endUnixMs); loss != "" {
		s.coveringLoss = loss
		s.coveredLapse = lapse
	}
}

// mayDate reports whether a record is this shard's to date, and there is no more to learn by waiting.
//
// A window does not end while the shard's predecessor may be writing:
//
//  1. East's machines are cut off between two sites, and write on. Their nodes are started on copies of their disks.
//  2. An hour later an operator powers the former machines off, and says so.
//  3. That hour's writes are lost too, though they came after the restart.
//
// Only a grant from a confirmed directory shows that the predecessor has stopped.
func (s *stream) mayDate(record *shardpb.LossRecord) bool {
	if !s.granted() || !s.grant().Confirmed {
		return false
	}
	heardAll := s.beforeRestart.at != 0 || !s.shard.ShardState().Waiting || s.m.Now().Sub(s.began) >= aloneAfter
	return record.Loss.Region == s.mirror.region && record.Loss.Window.ToUnixMs == 0 && heardAll
}

// dated ends a loss window now. The window begins at the last entry on the disks, which in a quiet shard
// may be days old. If the peer shard heard at some later instant that the log still ended there, it begins then.
func (s *stream) dated(record *shardpb.LossRecord) *shardpb.LossRecord {
	record = record.CloneVT()
	window, now, m := record.Loss.Window, s.m.Wall(), s.beforeRestart
	if m.at != 0 && m.end == window.AfterOffset && m.in(s.shard.ShardState().Outbox) {
		age := s.m.Now().Sub(m.at)
		window.FromUnixMs = now.Add(-age - age/50 - time.Millisecond).UnixMilli() // clocks drift by 1% each way
	}
	// The loss stands for any lapse that the directory has dated by now. If it seemed to end first, by a slower calendar,
	// the next leader would list that lapse after all.
	apply.EndWindow(window, max(now.UnixMilli(), s.mirror.lease.DoubtedDowntime().GetToUnixMs()))
	return record
}
