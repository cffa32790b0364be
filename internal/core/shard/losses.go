package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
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

// causeRestart is the cause of a loss that is possible only because disks could not be proved current.
const causeRestart = "restart"

const lossIDFormat = "%d-%016x"

// OfLoss returns the shard that keeps the loss with this id.
func OfLoss(id string) (shard uint32, ok bool) {
	var nonce uint64
	_, err := fmt.Sscanf(id, lossIDFormat, &shard, &nonce)
	return shard, err == nil
}

// lossLog records the windows in which acknowledged writes may have been lost, until an operator clears them.
type lossLog struct {
	logs *logStore
}

// noteRestartLoss records that the outbox may have been longer before a restart. The peer shard cannot
// rule that out: a write is acknowledged before it crosses the link, so the last ones leave no trace there.
// No command says when the restart was, so the leader dates the record afterwards.
func (l *lossLog) noteRestartLoss(c *change, nonce uint64) {
	if c.shardState.Hollow {
		return // either the shard is new, or a re-seed or noteEmptyStart will report the loss of everything
	}
	l.noteLoss(c, nonce, causeRestart, &pb.LossWindow{
		Log: pb.LogName(c.here, c.shard.ID), AfterOffset: c.shardState.Outbox.End, FromUnixMs: l.logs.lastWritten(c, c.here),
	})
}

// noteEmptyStart records that a shard which had served goes on without its history. The peer shard's log is listed too: that
// region may have lost its directory as well, and then takes its shard for new.
//
// Each id is made from the incarnation of the log's own shard, if that is known, so that the two regions' records merge.
func (l *lossLog) noteEmptyStart(c *change, peerIncarnation uint64) {
	note := func(region pb.Region, incarnation uint64) {
		nonce := ^incarnation // the incarnation itself may name a restart's loss
		l.noteLoss(c, nonce, reasonReseed, &pb.LossWindow{Log: pb.LogName(region, c.shard.ID), ToUnixMs: c.unixMs})
	}
	note(c.here, c.shardState.Incarnation)
	note(c.here.Other(), cmp.Or(peerIncarnation, c.shardState.Incarnation+1))
}

// LossyRestarts returns, in order of id, the losses that were listed when that region's shard restarted on disks that may have been old.
func (s *Shard) LossyRestarts(region pb.Region) (ids []string) {
	for _, record := range s.state.Losses {
		if loss := record.Loss; loss.Region == region && loss.Cause == causeRestart {
			ids = append(ids, loss.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

// noteReseedLoss records the loss window of an entry that this region is about to append.
//
// Both regions can find the same loss: East as it gives up a re-seed from West, and West as it comes back empty.
// So the id is made from the window, and the two records merge into one.
func (l *lossLog) noteReseedLoss(c *change, window *pb.LossWindow) {
	EndWindow(window, cmp.Or(window.ToUnixMs, c.unixMs))
	l.noteLoss(c, xxh3.Hash(codec.Encode(window)), reasonReseed, window.CloneVT())
}

// noteSurvivorsLoss is for the end of a re-seed, while the old inbox can still show that the survivor has forgotten
// entries. The re-seed's own window may be of the other log, or from before the survivor lost its disks.
func (l *lossLog) noteSurvivorsLoss(c *change, outbox *ownership.Log) {
	inbox := c.shardState.Inbox
	window := &pb.LossWindow{Log: pb.LogName(c.here.Other(), c.shard.ID), AfterOffset: inbox.Common(outbox)}
	if window.AfterOffset < inbox.End && c.state.Loss.GetLog() != window.Log && !c.beforeThirdRelease {
		l.noteReseedLoss(c, window)
	}
}

func (l *lossLog) noteLoss(c *change, nonce uint64, cause string, window *pb.LossWindow) {
	record := &shardpb.LossRecord{
		Loss: &pb.Loss{Id: fmt.Sprintf(lossIDFormat, c.shard.ID, nonce), Region: c.here, Cause: cause, Window: window},
	}
	if window.Log != pb.LogName(c.here, c.shard.ID) {
		record.Loss.Region = c.here.Other()
	}
	record.Serial = nextSerial(c.state.Losses)
	l.mergeLosses(c, []*shardpb.LossRecord{record})
}

func nextSerial(listed []*shardpb.LossRecord) uint64 {
	if len(listed) == 0 {
		return 0
	}
	return listed[len(listed)-1].Serial + 1
}

// onlyNamesLogs reports whether something that a replica has set aside is there only to say which entries its keys had.
func onlyNamesLogs(item *shardpb.Item) bool {
	return item.Known != nil && item.Keys == nil && item.Write.SizeVT() == (&shardpb.Entry{Term: item.Write.Term}).SizeVT()
}

// unlistedLosses returns the windows that a shard must list if it has begun again from nothing, and no re-seed has said so:
//
//  1. West loses its disks while East's shard is too damaged to greet it.
//  2. An operator gives East's up. Both are now empty, and confirm each other as those of a new cluster would.
//  3. Only East's old keys show that the logs ever had entries, even if no write can be read from them.
func (r *reading) unlistedLosses(setAside []*shardpb.Item, unixMs int64) (records []*shardpb.LossRecord) {
	unrelated := func(item *shardpb.Item) bool {
		return onlyNamesLogs(item) && item.Known.Outbox.Common(r.view.Outbox) == 0 && item.Known.Inbox.Common(r.view.Inbox) == 0
	}
	byReseed := func(record *shardpb.LossRecord) bool { return record.Loss.Cause == reasonReseed }
	if !slices.ContainsFunc(setAside, unrelated) || slices.ContainsFunc(r.view.losses, byReseed) {
		return nil
	}
	for _, region := range []pb.Region{pb.East, pb.West} {
		window := &pb.LossWindow{Log: pb.LogName(region, r.shard.ID), ToUnixMs: unixMs}
		id := fmt.Sprintf(lossIDFormat, r.shard.ID, xxh3.Hash(codec.Encode(window)))
		records = append(records, &shardpb.LossRecord{Loss: &pb.Loss{Id: id, Region: region, Cause: reasonReseed, Window: window}})
	}
	return records
}

// EndWindow sets when a loss window ended. Its two times may come from different machines' clocks. If
// they are out of order then one clock was wrong, and all that can be said is that the start is unknown.
func EndWindow(window *pb.LossWindow, toUnixMs int64) {
	if window.ToUnixMs = toUnixMs; window.FromUnixMs > toUnixMs {
		window.FromUnixMs = 0
	}
}

// Relisted returns an open copy of a loss that was cleared before its window had an end.
// Whoever cleared it could not have looked at all of that window.
func Relisted(record *shardpb.LossRecord) *shardpb.LossRecord {
	was := record.Loss
	shard, _ := OfLoss(was.Id)
	id := fmt.Sprintf(lossIDFormat, shard, xxh3.HashString(was.Id))
	loss := &pb.Loss{Id: id, Region: was.Region, Cause: was.Cause, Window: was.Window.CloneVT()}
	return &shardpb.LossRecord{Loss: loss, Serial: record.Serial}
}

func (l *lossLog) mergeLosses(c *change, records []*shardpb.LossRecord) {
	c.state.Losses, c.restated = MergeLosses(c.state.Losses, records), true
}

// MergeLosses returns the union of two lists, with the more advanced version of each record. It changes neither.
func MergeLosses(ours, theirs []*shardpb.LossRecord) []*shardpb.LossRecord {
	merged := slices.Clone(ours)
	for _, record := range theirs {
		switch i := indexOfLoss(merged, record.GetLoss().GetId()); {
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

func indexOfLoss(records []*shardpb.LossRecord, id string) int {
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
func (l *lossLog) clearLosses(c *change, order *shardpb.ClearLosses) Result {
	for _, id := range order.Ids {
		if indexOfLoss(c.state.Losses, id) < 0 {
			return refused(NoSuchLoss(id))
		}
	}
	for _, id := range order.Ids {
		record := c.state.Losses[indexOfLoss(c.state.Losses, id)]
		if loss := record.Loss; !loss.Cleared {
			record.KeysStayDoubted = c.afterFirstRelease && record.KeysDoubtedIn != 0
			loss.Cleared, loss.ClearedBy, loss.ClearedUnixMs, c.restated = true, strings.Clone(order.Actor), c.unixMs, true
		}
	}
	return Result{Response: &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}}}
}

// NoSuchLoss refuses an id that the list of losses does not have.
func NoSuchLoss(id string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_NOT_FOUND, "no loss has the id %q; see /v1/losses", id)
}

func openLosses(records []*shardpb.LossRecord) (n uint64) {
	for _, record := range records {
		if !record.Loss.Cleared {
			n++
		}
	}
	return n
}

// listLosses names the shard's tenants in its first item only, since they are the same for all.
func (r *reading) listLosses() *pb.Response {
	r.preferLeader()
	list := &pb.ListLossesResponse{}
	for _, record := range r.view.losses {
		list.Items = append(list.Items, record.Loss.CloneVT())
	}
	if len(list.Items) > 0 {
		start, end := r.Table(schema.Tenants)
		r.Scan(start, end, func(key, _ []byte) bool {
			if name := string(r.Rest(key)); name != keyspace.Uncreated {
				list.Items[0].Tenants = append(list.Items[0].Tenants, name)
			}
			return true
		})
	}
	return &pb.Response{Body: &pb.Response_ListLosses{ListLosses: list}}
}
