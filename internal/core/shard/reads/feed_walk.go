package reads

import (
	"cmp"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A walk resets a shard's tenants one at a time, in the order of their names, while the logs are followed for those
// that are done. So it may take any time, and only the tenant that it is at needs anything held (snapshot.go).
//
// A snapshot shows its tenant as of the place once the place has passed the snapshot's write, and until it passes the
// tenant's next. So the walk waits for the logs to reach the first, and puts off the second (feed_put_off.go).

// recordsAnItem is how many records count as one item of a page's limit, when a tenant's are cut into pages.
const recordsAnItem = 10

// pastEveryKey begins a page of no records.
const pastEveryKey = "\xff"

// fallBehind makes a place stale. One whose walk is unfinished goes back to where that began.
func (f *feeding) fallBehind() {
	p := f.place
	f.noteShown()
	if p.Shown == nil {
		p.Shown = &pb.LogOffsets{East: f.reach(pb.East), West: f.reach(pb.West)}
	}
	f.place = p.Retreat()
	f.metGap = f.metGap || !f.place.Intact // Otherwise the walk finds out whether anything was missed.
}

func (f *feeding) beginWalkIfDue() {
	p := f.place
	// The ledger names the tenants whose creations were undone, once it has all that a takeover stranded.
	ledgerIsDue := p.Undone && p.Walk == nil && f.View.LedgerComplete() && !f.View.CatchingUp()
	switch {
	case !p.AwaitsWalk() && !ledgerIsDue:
		f.returnToSkipped()
	case !f.q.MayWalk && !p.AwaitsWalk():
		f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	case !f.q.MayWalk:
		f.stop(pb.FeedStop_FEED_STOP_MORE)
	case p.AwaitsWalk():
		f.beginWalk()
	default:
		p.Walk = &pb.FeedWalk{OfLedger: true}
	}
}

// beginWalk goes to the logs' ends, since no earlier pair of entries is known to keep every tenant's order. A failover
// may strand one of those. That undoes nothing that was shown, so the place notes where to go back to.
func (f *feeding) beginWalk() {
	p := f.place
	ends, safe := f.ends()
	p.Walk = &pb.FeedWalk{Since: cmp.Or(p.At, safe)}
	p.Shown = p.Walk.Since.CloneVT()
	p.At, p.Stale = ends, false
}

// turnTo has the walk begin a name.
func (f *feeding) turnTo(name string) {
	w := f.place.Walk
	w.Tenant, w.GaveDeleted = name, false
	forgetSnapshot(w)
}

func forgetSnapshot(w *pb.FeedWalk) {
	w.Moment, w.Seq = "", 0
	w.GaveReset, w.Key = false, ""
	w.GaveRecords, w.PutOff = false, 0
}

func (f *feeding) awaitsReset(tenant string) bool {
	w := f.place.Walk
	return w != nil && !w.OfLedger && (tenant == w.Tenant || tenant > w.Tenant && !w.Alone)
}

// passBeforeReset reports whether the logs may be followed past an item of a tenant that the walk has yet to finish.
func (f *feeding) passBeforeReset(item *pb.Change, write putOffWrite) bool {
	w := f.place.Walk
	switch {
	case item.Tenant != w.Tenant:
	case item.Kind == pb.ChangeDeleted:
		f.turnTo(w.Tenant)
	case w.Moment != "" && item.Seq > w.Seq && !f.putOff(item.Seq, write):
		f.heldUp = true
		return false
	}
	return true
}

func (f *feeding) walk() {
	for goesOn := f.q.MayWalk; goesOn && f.place.Walk != nil && f.Err == nil; {
		goesOn = f.walkOn()
	}
	if f.place.Walk != nil || len(f.place.Skipped) > 0 {
		f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	}
}

// walkOn takes a step, and reports whether another may follow.
func (f *feeding) walkOn() bool {
	p, w := f.place, f.place.Walk
	name, found := f.nextName()
	switch {
	case !found:
		f.part.Undone = f.part.Undone || p.Undone
		p.Undone = p.Undone && !w.OfLedger && f.q.Tenant == ""
		p.Walk, p.Intact = nil, false
		f.beginWalkIfDue()
		return true
	case !f.work.Take(0):
		return f.stop(pb.FeedStop_FEED_STOP_MORE)
	case name != w.Tenant:
		f.turnTo(name)
	}
	if f.wants(name) && !f.visit(name) {
		return false
	}
	f.turnTo(name + "\x01")
	if w.Alone {
		p.Walk = nil
	}
	if f.heldUp {
		f.stop(pb.FeedStop_FEED_STOP_MORE)
	}
	return true
}

// nextName returns the first that the walk has yet to finish.
func (f *feeding) nextName() (name string, found bool) {
	w := f.place.Walk
	if f.q.Tenant != "" {
		return f.q.Tenant, w.Tenant <= f.q.Tenant
	}
	if w.Alone {
		return w.Tenant, true
	}
	// A tenant that leaves the first table meanwhile is in the second for good.
	tables := []schema.Table{schema.Tenants, schema.Deletions}
	if w.OfLedger {
		tables = []schema.Table{schema.Ledger}
	}
	for _, table := range tables {
		_, end := f.Table(table)
		f.Scan(f.Named(table, w.Tenant), end, func(key, _ []byte) bool {
			next, _, _ := strings.Cut(string(f.Rest(key)), "\x00")
			if !found || next < name {
				name, found = next, true
			}
			return false
		})
	}
	return name, found
}

// visit gives what it can of a name's items, and reports whether that was all.
func (f *feeding) visit(name string) bool {
	t := f.StoredRow(name)
	d := f.DeletionOf(name)
	w, deleted := f.place.Walk, &pb.Change{Kind: pb.ChangeDeleted, Tenant: name}
	switch {
	case !t.Live() && d == nil:
		return !f.place.Undone || f.give(deleted)
	case w.OfLedger && t.Live(): // The consumer has had its reset or will, unless that is undone in turn.
		f.relyOn(t.LastOrigin, t.LastOffset)
		return true
	case w.OfLedger:
		f.relyOn(d.Origin, d.Offset)
		return true
	case f.isUnchanged(t, d):
		return !f.q.ForArchive || !t.Live() || f.giveSettings(name, t)
	}
	f.metGap = f.metGap || f.place.Intact
	// Whatever was given or held for the name, the logs must first pass its last deletion. That begins the name again.
	if d != nil && !f.reached(d.Origin, d.Offset) {
		forgetSnapshot(w)
		return f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	}
	if d != nil && d.Offset > w.Since.Of(d.Origin) && !w.GaveDeleted {
		f.turnTo(name)
		w.GaveDeleted = f.give(deleted)
		if !w.GaveDeleted {
			return false
		}
	}
	return !t.Live() || f.Err == nil && f.reset(t)
}

// isUnchanged reports whether the consumer has a name as it is: it had every tenant where the walk began from, and
// nothing has been done to this one since. Any later write comes from the logs, once the walk has passed the name.
func (f *feeding) isUnchanged(t *keyspace.Row, d *shardpb.Deletion) bool {
	since := f.place.Walk.Since
	return f.place.Intact && (d == nil || d.Offset <= since.Of(d.Origin)) &&
		(!t.Live() || t.LastOffset <= since.Of(t.LastOrigin))
}

// reached reports whether the place has passed an entry, and that may be shown.
func (f *feeding) reached(origin pb.Region, offset uint64) bool {
	return offset <= min(f.place.At.Of(origin), f.safeThrough(origin))
}

// reset gives the next page of the walk's tenant, and reports whether that was the last.
func (f *feeding) reset(t *keyspace.Row) bool {
	w := f.place.Walk
	if w.GaveRecords {
		return f.givePutOff()
	}
	due := ownership.Position{Origin: t.LastOrigin, Offset: t.LastOffset}
	if w.Moment != "" {
		due, _ = ownership.ParseToken(w.Tenant, pb.ParseMoment(w.Moment).Token)
	}
	if !f.reached(due.Origin, due.Offset) {
		// A busy tenant's last write is never one that has crossed the link, so a moment is held until it has.
		if held := f.snapshot(pastEveryKey); held != nil {
			w.Moment, w.Seq = held.Moment, held.Seq
		}
		return f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	}
	records := int(t.Size.Records)
	if !f.opensPage() && !f.hasRoom(2+records/recordsAnItem, int(t.Size.Bytes)+(records+2)*limits.DecodedItemBytes) {
		return f.stop(pb.FeedStop_FEED_STOP_FULL)
	}
	start := w.Key
	if !w.GaveReset && f.itemsLeft() == 1 {
		start = pastEveryKey
	}
	shown := f.snapshot(start)
	if f.Err != nil {
		return f.skipUnreadable(w.Tenant, start)
	}
	if shown == nil {
		return false
	}
	if p, _ := ownership.ParseToken(w.Tenant, shown.Token); !f.reached(p.Origin, p.Offset) {
		return f.stop(pb.FeedStop_FEED_STOP_MORE) // It was written just now.
	}
	if !f.give(f.resetItems(t, shown)...) {
		return false
	}
	w.Moment, w.Seq = shown.Moment, shown.Seq
	w.GaveReset, w.Key = true, shown.Next
	if shown.Next != "" || start == pastEveryKey {
		return f.stop(pb.FeedStop_FEED_STOP_FULL)
	}
	w.GaveRecords = true
	return f.givePutOff()
}

func (f *feeding) resetItems(t *keyspace.Row, shown *pb.SnapshotResponse) (items []*pb.Change) {
	w := f.place.Walk
	if !w.GaveReset {
		items = append(items, &pb.Change{Kind: pb.ChangeReset, Tenant: w.Tenant, Seq: shown.Seq})
	}
	if !w.GaveReset && f.q.ForArchive {
		f.describeReset(items[0], t, shown)
	}
	if len(shown.Ops) > 0 {
		items = append(items, &pb.Change{Kind: pb.ChangeRecords, Tenant: w.Tenant, Ops: shown.Ops})
	}
	return items
}

// snapshot reads the walk's tenant from a key on. If that is refused it returns nil, and the tenant begins again.
func (f *feeding) snapshot(start string) *pb.SnapshotResponse {
	w := f.place.Walk
	shown := f.readSnapshot(&pb.SnapshotRequest{
		Tenant: w.Tenant, Moment: pb.NilIfEmpty(w.Moment), Start: pb.NilIfEmpty(start), Hold: start == pastEveryKey,
		Limit: uint32(recordsAnItem * max(f.itemsLeft(), 1)),
	}, f.scope).GetSnapshot()
	f.answer = Final // The moment's token is no caller's, and nothing waits for it.
	switch {
	case shown != nil:
	case w.Moment == "":
		f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	default:
		forgetSnapshot(w)
		f.stop(pb.FeedStop_FEED_STOP_MORE)
	}
	return shown
}
