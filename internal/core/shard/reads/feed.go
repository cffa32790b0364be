package reads

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This is a shard's part of the change feed. A consumer's place is an entry of each log, which any replica in either
// region can go on from. The consumer has every tenant as those two prefixes leave it, but for the tenants that a walk
// has yet to reach. Four rules keep that true:
//
//  1. The logs are followed in an order that keeps each tenant's (feed_logs.go, apply/entry.go).
//  2. Nothing is shown before it is safe from a failover: both regions have it, or it is a survivor's.
//  3. Where the logs do not lead on, a walk gives a reset, as of the place, to every tenant that the consumer may
//     not have as it is (feed_walk.go).
//  4. A place counts only while its entries are in force. Two logs that share an entry share all before it, and a
//     takeover strands all that follows its fork offset. So those two entries stand for all that the consumer has had.
//
// A tenant whose records cannot be read is left out until they can (feed_damage.go). An archive is told more
// than other consumers (feed_archive.go).

var bothLogs = [...]pb.Region{pb.East, pb.West}

// feeding is one read of the feed.
type feeding struct {
	*Reading
	q     *pb.ShardChangesRequest
	scope *pb.TenantScope
	place *pb.FeedPlace
	part  pb.ShardChanges
	// work is what may yet be read and passed over.
	work apply.Page
	// heldUp says that a log waits for the walk to finish a tenant.
	heldUp bool
	// metGap says that a reset is due for writes that the logs no longer have.
	metGap bool
}

const (
	feedWorkItems = 8192
	feedWorkBytes = 8 << 20
)

func (r *Reading) readChanges(q *pb.ShardChangesRequest, scope *pb.TenantScope) *pb.Response {
	f := &feeding{Reading: r, q: q, scope: scope, place: q.Place.CloneVT(), work: apply.Page{Items: feedWorkItems, Bytes: feedWorkBytes}}
	if e := r.regaining(r.View.Region.Other()); e != nil {
		return e.Response()
	}
	if w := f.place.Walk; w.GetMoment() != "" && f.wants(w.Tenant) { // Its consumer is there, even if the walk must wait.
		r.shard.Moments.keep(f.walksMoment())
	}
	f.place.Backlog = false
	f.leaveStrandedEntries()
	switch fate := f.fateOfPlace(); {
	case fate == ownership.NotYet:
		f.stop(pb.FeedStop_FEED_STOP_BEHIND)
	case fate != ownership.Served && q.IsProbe():
		return pb.Errorf(pb.Code_CODE_LOST, "that place in the feed is no longer in force").Response()
	case fate != ownership.Served:
		f.place = f.place.Retreat()
		f.stop(pb.FeedStop_FEED_STOP_MORE)
	case q.FromNow:
		f.beginAtEnds()
	case !q.IsProbe():
		f.advance()
	}
	if f.metGap && q.FailOnGap {
		return pb.Errorf(pb.Code_CODE_TRIMMED, "the logs of shard %d no longer have all the writes after this cursor; "+
			"send it without gap=fail to get resets in their place, or begin again with from=now", r.shard.ID).Response()
	}
	f.place.Intact = f.place.Intact && r.Allows(release.Rolling)
	if q.Impatient && len(f.part.Items) == 0 && f.part.Stop == pb.FeedStop_FEED_STOP_CAUGHT_UP {
		r.preferLeader()
	}
	f.part.Place = f.place
	f.hideSuccessors()
	return &pb.Response{Body: &pb.Response_ShardChanges{ShardChanges: &f.part}}
}

// hideSuccessors leaves a deleted tenant's own token only the news of a deletion. The feed goes by the name, which
// others may have had since. While one of those has it, the token is refused.
func (f *feeding) hideSuccessors() {
	if f.scope == nil || !f.View.HasDeletions {
		return
	}
	name := f.q.Tenant
	if t := f.StoredRow(name); !t.Live() && f.IsCondemned(name, keyspace.MadeFor(f.scope, t), f.scope.FirstEpoch) {
		f.part.Items = slices.DeleteFunc(f.part.Items, func(item *pb.Change) bool { return item.Kind != pb.ChangeDeleted })
	}
}

func (f *feeding) advance() {
	if f.q.First { // A large tenant's records need an empty page.
		f.walk()
	}
	if !f.place.AwaitsWalk() {
		f.followLogs()
	}
	f.beginWalkIfDue()
	f.walk()
	if p := f.place; p.At.Covers(p.ReliesOn) {
		p.ReliesOn = nil
	}
	f.settle()
}

// settle completes a place that has moved.
func (f *feeding) settle() {
	f.noteShown()
	f.place.Check = f.checkOf(f.reach)
	if f.Allows(release.Rolling) {
		f.part.Ends, _ = f.ends()
	}
}

// ends returns the last entries in force, and the last of those that are safe.
func (f *feeding) ends() (ends, safe *pb.LogOffsets) {
	ends, safe = &pb.LogOffsets{}, &pb.LogOffsets{}
	for _, origin := range bothLogs {
		log := f.View.Log(origin)
		ends.Raise(origin, lastInForce(log, log.End))
		safe.Raise(origin, lastInForce(log, f.safeThrough(origin)))
	}
	return ends, safe
}

// beginAtEnds begins a place for from=now, as a walk would but with no resets. Asked again, it only notes how much of
// that has become safe. The leader has every write that the region has acknowledged.
func (f *feeding) beginAtEnds() {
	if f.place.At == nil {
		f.place.At, f.place.Shown = f.ends()
		f.preferLeader()
	}
	f.settle()
	if f.place.Shown != nil {
		f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	}
}

// leaveStrandedEntries takes a place back to the fork offset, if a takeover has cut off only entries that the consumer was
// given nothing of, as when it began with from=now in a cut. It then needs no resets.
func (f *feeding) leaveStrandedEntries() {
	p := f.place
	if p.Shown == nil || p.AwaitsWalk() || p.Walk != nil || p.Undone || p.ReliesOn != nil || len(p.Skipped) > 0 {
		return
	}
	inForce := &pb.LogOffsets{}
	for _, origin := range bothLogs {
		log, offset := f.View.Log(origin), p.At.Of(origin)
		if offset > log.End && (origin == f.View.Region || !f.View.ForkOpen()) {
			return // Those entries may yet come.
		}
		inForce.Raise(origin, lastInForce(log, min(offset, log.End)))
	}
	// Equal checks show that the entries are of the same incarnations, and so came before the place.
	if inForce.Covers(p.Shown) && f.checkOf(inForce.Of) == p.Check {
		p.At = inForce
	}
}

// noteShown keeps Shown, until the place itself is safe.
func (f *feeding) noteShown() {
	p := f.place
	if p.Shown == nil {
		return
	}
	for _, origin := range bothLogs {
		safe := lastInForce(f.View.Log(origin), min(p.At.Of(origin), f.safeThrough(origin)))
		p.Shown.Raise(origin, max(safe, p.ReliesOn.Of(origin)))
	}
	p.ShownCheck = f.checkOf(p.Shown.Of)
	if p.Shown.Covers(p.At) {
		p.Shown, p.ShownCheck = nil, 0
	}
}

// reach returns the last entry of a log that the place rests on.
func (f *feeding) reach(origin pb.Region) uint64 {
	return max(f.place.At.Of(origin), f.place.ReliesOn.Of(origin))
}

// relyOn makes the place depend on an entry that is ahead of it.
func (f *feeding) relyOn(origin pb.Region, offset uint64) {
	if f.place.ReliesOn == nil {
		f.place.ReliesOn = &pb.LogOffsets{}
	}
	f.place.ReliesOn.Raise(origin, offset)
}

// checkOf folds two incarnations, which are random. It is zero at the start of the logs.
func (f *feeding) checkOf(offsetIn func(pb.Region) uint64) uint32 {
	const mixer = 0x9e3779b97f4a7c15
	var sum uint64
	for _, origin := range bothLogs {
		sum = (sum + f.position(origin, offsetIn(origin)).Incarnation) * mixer
	}
	return uint32(sum >> 32)
}

// fateOfPlace judges what lies beyond a log's end only for a probe, which follows a quorum read.
func (f *feeding) fateOfPlace() ownership.Fate {
	fate := ownership.Served
	for _, origin := range bothLogs {
		log, offset := f.View.Log(origin), f.reach(origin)
		switch by, _ := log.StrandedBy(offset); {
		case offset <= log.End && by != 0:
			return ownership.Stranded
		case offset <= log.End:
		case f.q.IsProbe() && (origin == f.View.Region || f.View.ForkOpen()):
			return ownership.Lost
		default:
			fate = ownership.NotYet
		}
	}
	if fate == ownership.Served && f.place.Check != f.checkOf(f.reach) {
		return ownership.Lost
	}
	return fate
}

// safeThrough returns the offset up to which no failover can strand a log's entries.
func (f *feeding) safeThrough(origin pb.Region) uint64 {
	return f.View.SafeThrough(origin, f.View.Delivered, f.q.Deposed)
}

// wants reports whether the consumer follows a tenant.
func (f *feeding) wants(tenant string) bool {
	q := f.q
	return tenant != keyspace.Uncreated && (q.Tenant == "" || q.Tenant == tenant) &&
		pb.PartitionOf(tenant, q.Partitions) == q.Partition
}

// stop notes a reason to give no more. It returns false, for a caller that reports whether to go on.
func (f *feeding) stop(why pb.FeedStop) bool {
	f.part.Stop = max(f.part.Stop, why)
	return false
}

func (f *feeding) itemsLeft() int { return int(f.q.Items) - len(f.part.Items) }

// opensPage reports whether the next item may have any size.
func (f *feeding) opensPage() bool { return f.q.First && len(f.part.Items) == 0 }

func (f *feeding) hasRoom(items, bytes int) bool {
	return items <= f.itemsLeft() && (int(f.part.Bytes)+bytes <= int(f.q.Bytes) || f.opensPage())
}

// give adds all of these items, or none if they do not fit.
func (f *feeding) give(items ...*pb.Change) bool {
	bytes := 0
	for _, c := range items {
		bytes += c.SizeVT() + limits.DecodedItemBytes*(1+len(c.Ops)+len(c.Tenants))
	}
	if !f.hasRoom(len(items), bytes) {
		return f.stop(pb.FeedStop_FEED_STOP_FULL)
	}
	f.part.Items = append(f.part.Items, items...)
	f.part.Bytes += uint32(bytes)
	return true
}
