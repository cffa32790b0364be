package reads

import (
	"math/bits"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// One read of a log is for at least so many entries, since not all become items, and for at most so many bytes.
const (
	feedReadEntries = 32
	feedReadBytes   = 512 << 10
)

// followLogs takes the two logs in turn, for as long as one has waited for the other and that has moved on.
func (f *feeding) followLogs() {
	if f.skipQuietLogs() {
		return
	}
	// Either may come first, or a backlog in one would keep a consumer from the other until that was trimmed.
	origin := bothLogs[bits.OnesCount64(f.place.At.East+f.place.At.West)%2]
	waited := f.followLog(origin)
	for !f.place.AwaitsWalk() {
		origin = origin.Other()
		before, otherWaited := f.place.At.Of(origin), waited
		waited = f.followLog(origin)
		if !otherWaited || f.place.At.Of(origin) == before {
			return
		}
	}
}

// skipQuietLogs spares the consumer of one tenant the reading of its neighbours' entries, if it has had all its own.
func (f *feeding) skipQuietLogs() bool {
	if f.q.Tenant == "" || f.q.ForArchive || f.outrun(pb.East) || f.outrun(pb.West) {
		return false
	}
	t := f.StoredRow(f.q.Tenant)
	if !t.Live() || t.LastOffset > f.place.At.Of(t.LastOrigin) {
		return false
	}
	for _, origin := range bothLogs {
		f.place.At.Raise(origin, lastInForce(f.View.Log(origin), f.safeThrough(origin)))
	}
	return true
}

// inForceAfter returns the next run of entries that are not stranded. It begins past the log's end if there is none.
func inForceAfter(log *ownership.Log, offset uint64) (first, last uint64) {
	for offset < log.End {
		by, through := log.StrandedBy(offset + 1)
		if by == 0 {
			return offset + 1, through
		}
		offset = through
	}
	return log.End + 1, log.End
}

// lastInForce returns the last entry up to an offset that is not stranded, or zero.
func lastInForce(log *ownership.Log, offset uint64) uint64 {
	for offset > 0 {
		stranding := log.StrandingOf(log.SpanAt(offset).Incarnation, offset)
		if stranding == nil {
			break
		}
		offset = max(stranding.First, log.SpanAt(offset).First) - 1
	}
	return offset
}

func (f *feeding) nextIn(origin pb.Region) (first, last uint64) {
	return inForceAfter(f.View.Log(origin), f.place.At.Of(origin))
}

func (f *feeding) outrun(origin pb.Region) bool {
	first, _ := f.nextIn(origin)
	return first <= f.View.Log(origin).Dropped()
}

// followLog goes as far as it can, and reports whether it then waits for the other log.
func (f *feeding) followLog(origin pb.Region) (waits bool) {
	for f.Err == nil {
		first, last := f.nextIn(origin)
		last = min(last, f.safeThrough(origin))
		switch {
		case first > f.View.Log(origin).End:
			return false
		case first > last:
			return f.stop(pb.FeedStop_FEED_STOP_CROSSING)
		case f.work.Full() || f.itemsLeft() == 0 && !f.place.Walk.GetGaveRecords(): // To put writes off takes no room.
			f.place.Backlog = true
			return f.stop(pb.FeedStop_FEED_STOP_MORE)
		}
		entries := f.entriesToShow(origin, first, last, max(f.itemsLeft(), feedReadEntries), feedReadBytes)
		f.forgiveLostValue()
		if len(entries) == 0 { // They were trimmed or lost, or a re-seed went without them.
			f.fallBehind()
			return false
		}
		for i, raw := range entries {
			e, offset := &shardpb.Entry{}, first+uint64(i)
			f.Check(e.UnmarshalVTUnsafe(raw))
			if e.Blanked && !f.wasDeleted(e) { // Lost disks have brought its tenant back.
				f.fallBehind()
				return false
			}
			if f.awaits(origin.Other(), e.Follows) {
				f.stop(pb.FeedStop_FEED_STOP_CROSSING)
				return true
			}
			if !f.pass(origin, offset, e, raw) {
				f.place.Backlog = f.place.Backlog || f.part.Stop == pb.FeedStop_FEED_STOP_FULL && !f.heldUp
				return false
			}
			f.place.At.Raise(origin, offset)
			f.work.Take(len(raw))
		}
	}
	return false
}

// awaits reports whether a log has an entry in force up to an offset that has yet to be passed.
func (f *feeding) awaits(origin pb.Region, offset uint64) bool {
	if offset <= f.place.At.Of(origin) {
		return false
	}
	first, _ := f.nextIn(origin)
	return first <= min(offset, f.View.Log(origin).End)
}

// pass gives an entry's item, if it has one, and reports whether the place may move past it.
func (f *feeding) pass(origin pb.Region, offset uint64, e *shardpb.Entry, raw []byte) bool {
	item := f.changeOf(e)
	switch {
	case item == nil:
		return !f.q.ForArchive || f.passSettings(e)
	case !f.wants(item.Tenant):
		return true
	case f.awaitsReset(item.Tenant):
		return f.passBeforeReset(item, putOffWrite{f.View.Position(origin, offset), raw})
	case item.Kind != pb.ChangeDeleted && f.isSkipped(item.Tenant):
		return true
	case item.Kind == pb.ChangeReset && f.q.ForArchive:
		f.describeCreation(item, f.View.Position(origin, offset), e)
		return f.give(item)
	case item.Kind != pb.ChangeWrite:
		return f.give(item)
	case f.wasDeleted(e):
		return f.passDeleted(e.Tenant) && (!f.q.ForArchive || f.giveErased(item))
	}
	return f.giveWrite(f.View.Position(origin, offset), item)
}

// giveWrite takes one whose documents are still compressed. It reports whether the consumer is past it.
func (f *feeding) giveWrite(at ownership.Position, item *pb.Change) bool {
	bytes := 0
	for _, op := range item.Ops {
		bytes += compression.Size(op.Value)
	}
	if !f.hasRoom(1, bytes) {
		return f.stop(pb.FeedStop_FEED_STOP_FULL)
	}
	if f.Err != nil {
		return false
	}
	for _, op := range item.Ops {
		if len(op.Value) > 0 {
			op.Value = f.document(item.Tenant, op.Value)
		}
		if f.Err != nil {
			return f.skip(item.Tenant, op.Key)
		}
	}
	item.Token = f.tokenOf(at, item.Tenant)
	return f.give(item)
}

// changeOf returns nil for an entry that changes no record. A write's documents are still compressed.
func (f *feeding) changeOf(e *shardpb.Entry) (item *pb.Change) {
	switch e.Kind {
	case shardpb.Kind_KIND_WRITE:
		item = &pb.Change{Kind: pb.ChangeWrite, Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Expired: e.Expired, Ops: e.Ops}
	case shardpb.Kind_KIND_CREATION:
		item = &pb.Change{Kind: pb.ChangeReset, Tenant: e.Handovers[0].Tenant}
	case shardpb.Kind_KIND_DELETION:
		item = &pb.Change{Kind: pb.ChangeDeleted, Tenant: e.Tenant}
	default:
		return nil
	}
	if !f.Allows(release.Rolling) || item.Kind != pb.ChangeWrite && !f.q.ForArchive {
		return item
	}
	item.UnixMs, item.By = e.UnixMs, e.By
	if f.q.ForArchive {
		describeNumbers(item, e)
	}
	if item.Kind == pb.ChangeWrite && len(e.Resolutions) > 0 && e.Resolutions[0].State == ledger.Replayed {
		item.By, item.ReplayOf = e.Resolutions[0].Actor, ledger.IDSpelling.EncodeToString(e.Resolutions[0].Item)
		f.describeReplay(item, e.Resolutions[0].Item)
	}
	return item
}

// passDeleted leaves out a write whose tenant has since been deleted. If a takeover undid the deletion, the consumer
// would lack that write. So it waits until none can, and gets a reset if one does all the same.
func (f *feeding) passDeleted(tenant string) bool {
	d := f.DeletionOf(tenant)
	if d == nil || d.Offset > f.safeThrough(d.Origin) {
		return f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	}
	f.relyOn(d.Origin, d.Offset)
	return true
}
