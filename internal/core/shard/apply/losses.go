package apply

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A shard lists the times at which it, or its peer shard, may have lost acknowledged writes.
//
// The list does not travel in the logs, because takeovers cut those off and re-seeds replace them, and
// those are the very occasions that it must survive. Instead the two regions merge their lists whenever
// they differ (mirror/losses.go). A record only ever advances, from undated to dated to cleared, so
// merges may be repeated and come in any order.
//
// No record is ever dropped. Nothing here can tell a real loss from a harmless one, and a cleared record that one
// region dropped would come back, open, from the other. The list grows only as the logs' spans do: with restarts.

// CauseRestart is the cause of a loss that is possible only because disks could not be proved current.
const CauseRestart = "restart"

const LossIDFormat = "%d-%016x"

// lossLog records the windows in which acknowledged writes may have been lost, until an operator clears them.
type lossLog struct {
	logs *logStore
}

// noteRestartLoss records that the outbox may have been longer before a restart. The peer shard cannot
// rule that out: a write is acknowledged before it crosses the link, so the last ones leave no trace there.
// No command says when the restart was, so the leader dates the record afterwards.
func (l *lossLog) noteRestartLoss(c *Change, r replica.Restart) {
	if c.ShardState.Hollow {
		return // either the shard is new, or a re-seed or noteEmptyStart will report the loss of everything
	}
	record := newLossRecord(c, r.Nonce, CauseRestart, &pb.LossWindow{
		Log: pb.LogName(c.Here, c.Shard.ID), AfterOffset: c.ShardState.Outbox.End, FromUnixMs: l.logs.lastWritten(c, c.Here),
	})
	if r.Shared != 0 {
		record.UnsharedAfter, record.UnsharedBefore = r.Shared, c.raftIndex
	}
	l.mergeLosses(c, []*shardpb.LossRecord{record})
}

// noteEmptyStart records that a shard which had served goes on without its history. The peer shard's log is listed too: that
// region may have lost its directory as well, and then takes its shard for new.
//
// Each id is made from the incarnation of the log's own shard, if that is known, so that the two regions' records merge.
func (l *lossLog) noteEmptyStart(c *Change, peerIncarnation uint64) {
	note := func(region pb.Region, incarnation uint64) {
		nonce := ^incarnation // the incarnation itself may name a restart's loss
		l.noteLoss(c, nonce, ReasonReseed, &pb.LossWindow{Log: pb.LogName(region, c.Shard.ID), ToUnixMs: c.unixMs})
	}
	note(c.Here, c.ShardState.Incarnation)
	note(c.Here.Other(), cmp.Or(peerIncarnation, c.ShardState.Incarnation+1))
}

// noteReseedLoss records the loss window of an entry that this region is about to append.
//
// Both regions can find the same loss: East as it gives up a re-seed from West, and West as it comes back empty.
// So the id is made from the window, and the two records merge into one.
func (l *lossLog) noteReseedLoss(c *Change, window *pb.LossWindow) {
	EndWindow(window, cmp.Or(window.ToUnixMs, c.unixMs))
	l.noteLoss(c, xxh3.Hash(codec.Encode(window)), ReasonReseed, window.CloneVT())
}

// noteSurvivorsLoss is for the end of a re-seed, while the old inbox can still show that the survivor has forgotten
// entries. The re-seed's own window may be of the other log, or from before the survivor lost its disks.
func (l *lossLog) noteSurvivorsLoss(c *Change, outbox *ownership.Log) {
	inbox := c.ShardState.Inbox
	window := &pb.LossWindow{Log: pb.LogName(c.Here.Other(), c.Shard.ID), AfterOffset: inbox.Common(outbox)}
	if window.AfterOffset < inbox.End && c.State.Loss.GetLog() != window.Log && !c.BeforeThirdRelease {
		l.noteReseedLoss(c, window)
	}
}

func (l *lossLog) noteLoss(c *Change, nonce uint64, cause string, window *pb.LossWindow) {
	l.mergeLosses(c, []*shardpb.LossRecord{newLossRecord(c, nonce, cause, window)})
}

func newLossRecord(c *Change, nonce uint64, cause string, window *pb.LossWindow) *shardpb.LossRecord {
	record := &shardpb.LossRecord{
		Loss: &pb.Loss{Id: fmt.Sprintf(LossIDFormat, c.Shard.ID, nonce), Region: c.Here, Cause: cause, Window: window},
	}
	if window.Log != pb.LogName(c.Here, c.Shard.ID) {
		record.Loss.Region = c.Here.Other()
	}
	record.Serial = NextSerial(c.State.Losses)
	return record
}

func NextSerial(listed []*shardpb.LossRecord) uint64 {
	if len(listed) == 0 {
		return 0
	}
	return listed[len(listed)-1].Serial + 1
}

// EndWindow sets when a loss window ended. Its two times may come from different machines' clocks. If
// they are out of order then one clock was wrong, and all that can be said is that the start is unknown.
func EndWindow(window *pb.LossWindow, toUnixMs int64) {
	if window.ToUnixMs = toUnixMs; window.FromUnixMs > toUnixMs {
		window.FromUnixMs = 0
	}
}

func (l *lossLog) mergeLosses(c *Change, records []*shardpb.LossRecord) {
	c.State.Losses, c.Restated = MergeLosses(c.State.Losses, records), true
}

// MergeLosses returns the union of two lists, with the more advanced version of each record. It changes neither.
func MergeLosses(ours, theirs []*shardpb.LossRecord) []*shardpb.LossRecord {
	merged := slices.Clone(ours)
	for _, record := range theirs {
		switch i := IndexOfLoss(merged, record.GetLoss().GetId()); {
		case record.GetLoss().GetWindow() == nil:
		case i < 0:
			merged = append(merged, cloneLoss(record))
		case CompareLossVersions(record, merged[i]) > 0:
			merged[i] = cloneLoss(record)
		}
	}
	slices.SortFunc(merged, func(a, b *shardpb.LossRecord) int {
		return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Loss.Id, b.Loss.Id))
	})
	return merged
}

// cloneLoss also copies the strings, which in a decoded command are part of a much larger buffer.
func cloneLoss(record *shardpb.LossRecord) *shardpb.LossRecord {
	clone := &shardpb.LossRecord{}
	_ = clone.UnmarshalVT(codec.Encode(record)) // it was only just encoded
	return clone
}

func IndexOfLoss(records []*shardpb.LossRecord, id string) int {
	return slices.IndexFunc(records, func(r *shardpb.LossRecord) bool { return r.Loss.Id == id })
}

// CompareLossVersions orders two versions of one record. The order is total, so that both regions pick the
// same version even if each has dated or cleared the record by itself.
func CompareLossVersions(a, b *shardpb.LossRecord) int {
	x, y := a.GetLoss(), b.GetLoss()
	if x.GetCleared() != y.GetCleared() {
		if x.GetCleared() {
			return 1
		}
		return -1
	}
	return cmp.Or(
		cmp.Compare(a.GetKeysDoubtedIn(), b.GetKeysDoubtedIn()),
		cmp.Compare(a.GetCoversLapse(), b.GetCoversLapse()),
		cmp.Compare(x.GetWindow().GetToUnixMs(), y.GetWindow().GetToUnixMs()),
		cmp.Compare(x.GetWindow().GetFromUnixMs(), y.GetWindow().GetFromUnixMs()),
		cmp.Compare(x.GetWindow().GetAfterOffset(), y.GetWindow().GetAfterOffset()),
		cmp.Compare(x.GetClearedUnixMs(), y.GetClearedUnixMs()), cmp.Compare(x.GetClearedBy(), y.GetClearedBy()),
		cmp.Compare(a.GetSerial(), b.GetSerial()))
}

// clearLosses ends the alarm for some of the shard's losses. They stay in the list.
func (l *lossLog) clearLosses(c *Change, order *shardpb.ClearLosses) Result {
	for _, id := range order.Ids {
		if IndexOfLoss(c.State.Losses, id) < 0 {
			return Refused(NoSuchLoss(id))
		}
	}
	for _, id := range order.Ids {
		record := c.State.Losses[IndexOfLoss(c.State.Losses, id)]
		if loss := record.Loss; !loss.Cleared {
			record.KeysStayDoubted = c.AfterFirstRelease && record.KeysDoubtedIn != 0
			loss.Cleared, loss.ClearedBy, loss.ClearedUnixMs, c.Restated = true, strings.Clone(order.Actor), c.unixMs, true
		}
	}
	return Result{Response: &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}}}
}

// NoSuchLoss refuses an id that the list of losses does not have.
func NoSuchLoss(id string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_NOT_FOUND, "no loss has the id %q; see /v1/losses", id)
}

func OpenLosses(records []*shardpb.LossRecord) (n uint64) {
	for _, record := range records {
		if !record.Loss.Cleared {
			n++
		}
	}
	return n
}
