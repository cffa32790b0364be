package apply

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The life of an index. Each arrow is one or more entries of its owner's log, and each entry can be retracted.
//
//	defined -> building -> ready -> dropped -> its rows cleared -> gone
//	                    -> failed -> its rows cleared -> dropped -> gone
//
// An index that covers every record stays `building` until the other region has that step. Otherwise a takeover could
// undo the end of a build that a client has seen, and the survivor would accept what the index refuses.
//
// A dropped index loses its name at once, so that the name can be used again. Its rows go in steps as they came, since a
// deletion of their whole range could not be retracted.
//
// The table UnfinishedIndexes lists the tenants that have steps to take. Whichever region owns one takes them, so the
// work goes on after a move or a takeover.

const (
	// IndexStepBytes bounds the documents that one step reads, and about the rows that it changes.
	IndexStepBytes = 256 << 10
	// mostFailedKeys bounds those that a failed index names.
	mostFailedKeys = 20
	// mostTenantsPassed bounds the other region's tenants that one step looks at.
	mostTenantsPassed = 256
)

// indexWriter defines, builds and drops indexes.
type indexWriter struct{ outbox *outboxWriter }

// set defines an index, or drops it.
func (w *indexWriter) set(c *Change, r *shardpb.SetIndex) Result {
	switch t := c.current(r.Tenant); {
	case Unwritable(c.ShardState) != nil:
		return Refused(Unwritable(c.ShardState))
	case !c.Allows(release.Rolling):
		return Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the tenant's shard has yet to hear that the upgrade is finished; try again"))
	case !t.Deleted && c.authority(r.Tenant).Owner != c.Here:
		return Result{Elsewhere: true}
	case !t.Live():
		return Refused(NoSuchTenant(r.Tenant))
	case r.Request != nil:
		return w.answerRequest(c, r.Tenant, r.Request)
	default:
		return w.setWithoutKey(c, r)
	}
}

// setWithoutKey is for a command from below the level release.IndexRequests, as are define, drop and restore. It knows
// a repeat only by the index's present state.
func (w *indexWriter) setWithoutKey(c *Change, r *shardpb.SetIndex) Result {
	was, term := keyspace.IndexNamed(c.IndexesOf(r.Tenant), r.Name), c.ShardState.Term
	if r.Definition == nil && c.ShardState.ForkOpen() {
		c.Set(c.droppedIndexKey(r.Tenant, r.Name), binary.AppendUvarint(nil, term))
	}
	switch {
	case r.Definition == nil && was != nil:
		w.advance(c, r.Tenant, w.drop(c, r.Tenant, was, term), r.Step)
	case r.Definition != nil && was == nil:
		x := &shardpb.Index{Name: r.Name, Definition: r.Definition, AskedIn: term}
		if refusal := w.define(c, r.Tenant, x); refusal != nil {
			return Refused(refusal)
		}
		w.advance(c, r.Tenant, x, r.Step)
	case r.Definition != nil && !index.Same(r.Definition, was.Definition):
		return Refused(ErrOtherIndex(r.Name))
	case r.Definition != nil && was.AskedIn < term && c.ShardState.ForkOpen(): // The repeat outranks a rival's drop.
		now := was.CloneVT()
		now.AskedIn = term
		w.append(c, r.Tenant, &shardpb.Indexing{Was: was, Now: now, Defines: true}, nil)
	}
	// If it is a repeat, the first may still be on its way.
	answer := Result{Response: pb.DoneResponse(), Offset: c.ShardState.Outbox.End}
	if now := keyspace.IndexNamed(c.IndexesOf(r.Tenant), r.Name); now != nil {
		put := &pb.PutIndexResponse{Index: keyspace.DescribeIndex(now), Created: was == nil}
		answer.Response = &pb.Response{Body: &pb.Response_PutIndex{PutIndex: put}}
	}
	return answer
}

// define completes an index that has its name and its definition.
func (w *indexWriter) define(c *Change, tenant string, x *shardpb.Index) *pb.Error {
	all := c.IndexesOf(tenant)
	if refusal := lacksRoomForIndex(all); refusal != nil {
		return refusal
	}
	x.Id, x.BuildFrom = freeIndexID(all), &x.Definition.Prefix
	w.append(c, tenant, &shardpb.Indexing{Now: x, Defines: true}, nil)
	return nil
}

func freeIndexID(all []*shardpb.Index) uint32 {
	id := uint32(1)
	for _, x := range all {
		if x.Id == id {
			id++
		}
	}
	return id
}

// ErrTooManyIndexes refuses a definition for a tenant that has all that it may.
func ErrTooManyIndexes() *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "a tenant may have %d indexes; delete one first", limits.Indexes)
}

// ErrOtherIndex refuses a definition whose name has another.
func ErrOtherIndex(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT,
		"the tenant has another index named %q; delete that first, or choose another name", name)
}

// lacksRoomForIndex returns why a client cannot add an index to a tenant's, or nil.
func lacksRoomForIndex(all []*shardpb.Index) *pb.Error {
	named := 0
	for _, x := range all {
		if x.Name != "" {
			named++
		}
	}
	switch {
	case named >= limits.Indexes:
		return ErrTooManyIndexes()
	case len(all) >= 2*limits.Indexes:
		return pb.Errorf(pb.Code_CODE_OVERLOADED,
			"the rows of the tenant's deleted indexes are still being removed; try again shortly")
	}
	return nil
}

func (w *indexWriter) drop(c *Change, tenant string, was *shardpb.Index, askedIn uint64) (dropped *shardpb.Index) {
	dropped = &shardpb.Index{Id: was.Id, Clearing: true, AskedIn: askedIn}
	w.append(c, tenant, &shardpb.Indexing{Was: was, Now: dropped, Defines: true}, nil)
	return dropped
}

// restore takes the stranded entries, oldest first, by which a survivor had defined or dropped indexes alone. Those were
// acknowledged, and an operator has since let this region take over in turn. Each is done again, unless a client has
// defined or dropped that name here in a later term.
func (w *indexWriter) restore(c *Change, stranded []*shardpb.Entry) {
	for _, e := range stranded {
		t, was, now := c.current(e.Tenant), e.Indexing.Was, e.Indexing.Now
		if !t.Live() || t.Owner != c.Here || t.Identity() != (keyspace.Identity{FirstHome: e.FirstHome, Creation: e.Creation}) {
			continue
		}
		name, defines := cmp.Or(was, now).Name, now.Name != ""
		held := keyspace.IndexNamed(c.IndexesOf(e.Tenant), name)
		same := defines && held != nil && index.Same(held.Definition, now.Definition)
		if same || c.lastAskedIn(e.Tenant, name, held) > now.AskedIn {
			continue
		}
		if held != nil {
			w.drop(c, e.Tenant, held, now.AskedIn)
		}
		if !defines {
			continue
		}
		refusal := w.define(c, e.Tenant, &shardpb.Index{Name: name, Definition: now.Definition, AskedIn: now.AskedIn})
		if refusal != nil {
			c.Shard.M.Log().Error("an index that a rival defined is lost; define it again",
				"tenant", e.Tenant, "index", name, "why", refusal.Detail)
		}
	}
}

// lastAskedIn returns the last term in which a client asked about a name without leaving a decision. The index that has
// the name may be nil.
func (c *Change) lastAskedIn(tenant, name string, held *shardpb.Index) uint64 {
	droppedIn, _ := binary.Uvarint(c.Get(c.droppedIndexKey(tenant, name)))
	return max(held.GetAskedIn(), droppedIn)
}

func (c *Change) droppedIndexKey(tenant, name string) []byte {
	return c.Named(schema.DroppedIndexes, tenant+"\x00"+name)
}

func (w *indexWriter) append(c *Change, tenant string, change *shardpb.Indexing, rows *shardpb.IndexRows) {
	t := c.current(tenant)
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_INDEX, Tenant: tenant, Epoch: t.Epoch, Indexing: change, IndexRows: rows}
	if change.Defines && c.ShardState.ForkOpen() {
		change.Alone, e.FirstHome, e.Creation = true, t.FirstHome, t.Creation
	}
	w.outbox.append(c, e)
}

func isUnfinished(x *shardpb.Index) bool { return x.BuildFrom != nil || x.Clearing }

// resumeIndexing has the leader look for steps to take, from a tenant on.
func (c *Change) resumeIndexing(tenant string) {
	c.lowerCursor(&c.State.IndexFrom, tenant)
	if c.Allows(release.IndexTurns) {
		c.lowerCursor(&c.State.ClearFrom, tenant)
	}
}

// lowerCursor takes a field of the state that is nil, or else the first name that may have some work.
func (c *Change) lowerCursor(from **string, tenant string) {
	if *from == nil || tenant < **from {
		*from, c.Restated = new(strings.Clone(tenant)), true
	}
}

// raiseIndexLevel is told of each level that a shard is about to go to.
func (c *Change) raiseIndexLevel(to release.Level) {
	if !c.Allows(release.IndexRequests) && to >= release.IndexRequests {
		c.State.EarlierIndexesAt = c.ShardState.Outbox.End
	}
	if !c.Allows(release.IndexTurns) && to >= release.IndexTurns {
		c.State.ClearFrom = c.State.IndexFrom
	}
}

// inheritIndexing follows each change of a tenant's owner, and each retraction of one.
func (c *Change) inheritIndexing(tenant string, t *keyspace.Row) {
	if t.Indexes > 0 && t.Owner == c.Here {
		c.resumeIndexing(tenant)
	}
	c.reviewIndexDecisions(tenant)
}

// step takes one for a tenant that this region owns, and that has any to take.
func (w *indexWriter) step(c *Change, step *shardpb.IndexStep) {
	switch {
	case !c.ShardState.Writable() || HandoversPending(c.State):
	case step.Settles:
		w.settleStep(c, step)
	case step.OnlyClears:
		w.stepFirst(c, &c.State.ClearFrom, func(_ string, x *shardpb.Index) bool { return x.Clearing }, step)
	case c.Allows(release.IndexTurns):
		c.resumeBuilt()
		w.stepInTurn(c, step)
	default:
		w.stepFirst(c, &c.State.IndexFrom, c.mayStep, step)
	}
}

// mayStep reports whether an index has a step to take now. If it waits for the other region, resumeBuilt will find it.
func (c *Change) mayStep(tenant string, x *shardpb.Index) bool {
	if x.BuiltAt == 0 || c.isShared(x.BuiltIn, x.BuiltAt) || c.ShardState.ForkOpen() {
		return isUnfinished(x)
	}
	c.awaitDelivery(tenant, x.BuiltAt)
	return false
}

// awaitDelivery has the leader record as soon as the other region has an entry, and then look at the tenant's indexes.
func (c *Change) awaitDelivery(tenant string, offset uint64) {
	c.lowerCursor(&c.State.BuiltFrom, tenant)
	c.State.BuiltThrough, c.Restated = max(c.State.BuiltThrough, offset), true
}

// BuildsAreSafe reports whether the indexes that wait for the other region may go on, given how far that has the
// outbox.
func BuildsAreSafe(state *shardpb.State, delivered uint64) bool {
	return state.BuiltFrom != nil && (state.BuiltThrough <= delivered || state.ShardState.ForkOpen())
}

func (c *Change) resumeBuilt() {
	if BuildsAreSafe(c.State, KnownDelivered(c.State)) {
		c.resumeIndexing(*c.State.BuiltFrom)
		c.State.BuiltFrom, c.State.BuiltThrough, c.Restated = nil, 0, true
	}
}

// stepInTurn goes round the tenants, so that no build waits for the end of another. Each round begins at IndexFrom.
func (w *indexWriter) stepInTurn(c *Change, step *shardpb.IndexStep) {
	var stepped string
	if c.State.IndexTurn != "" {
		turn := new(c.State.IndexTurn)
		stepped = w.stepFirst(c, &turn, c.mayStep, step)
		c.State.IndexTurn = ""
		if turn != nil {
			c.State.IndexTurn = *turn
		}
	}
	if c.State.IndexTurn == "" {
		stepped = w.stepFirst(c, &c.State.IndexFrom, c.mayStep, step)
	}
	if stepped != "" {
		c.State.IndexTurn = stepped + "\x00"
	}
	c.Restated = true
}

// stepFirst takes a step of the first index that is due, from a cursor on, and returns its tenant or "". It moves the
// cursor past the tenants that have none, and makes it nil if no tenant is left.
func (w *indexWriter) stepFirst(
	c *Change, from **string, isDue func(tenant string, x *shardpb.Index) bool, step *shardpb.IndexStep,
) (stepped string) {
	for passed := 0; *from != nil && passed < mostTenantsPassed; passed++ {
		tenant, found := c.firstTenantIn(schema.UnfinishedIndexes, **from)
		t := c.current(tenant)
		switch {
		case !found:
			*from, c.Restated = nil, true
			return ""
		case t.Live() && t.Owner == c.Here:
			for _, x := range c.IndexesOf(tenant) {
				if isDue(tenant, x) {
					w.advance(c, tenant, x, step)
					return tenant
				}
			}
		}
		*from, c.Restated = new(tenant+"\x00"), true
	}
	return ""
}

// firstTenantIn returns the first that has a key in a table, from a name on.
func (c *Change) firstTenantIn(table schema.Table, from string) (tenant string, found bool) {
	_, end := c.Table(table)
	c.Scan(c.Named(table, from), end, func(key, _ []byte) bool {
		tenant, _, _ = strings.Cut(string(c.Rest(key)), "\x00")
		found = true
		return false
	})
	return tenant, found
}

// advance takes one step of an unfinished index.
func (w *indexWriter) advance(c *Change, tenant string, was *shardpb.Index, step *shardpb.IndexStep) {
	c.beginLongStep()
	now, rows := was.CloneVT(), &shardpb.IndexRows{}
	if was.Clearing {
		rows.Removed = c.nextToClear(tenant, now, int(step.Records))
	} else if was.BuiltAt != 0 {
		now.BuildFrom, now.BuiltIn, now.BuiltAt = nil, 0, 0
	} else if failure, keys := c.build(tenant, now, step, rows); failure != "" {
		now.Failure, now.FailedKeys = failure, keys[:min(len(keys), mostFailedKeys)]
		now.BuildFrom, now.Clearing, rows = nil, true, nil
	} else if now.BuildFrom == nil && c.Allows(release.SafeBuilds) && !step.Awaited && !c.ShardState.ForkOpen() {
		now.BuildFrom, now.BuiltIn, now.BuiltAt = new(""), c.Here, c.ShardState.Outbox.End+1
	}
	if now.Name == "" && !now.Clearing {
		now = nil
	}
	w.append(c, tenant, &shardpb.Indexing{Was: was, Now: now}, rows)
}

// nextToClear returns the rows of one step, and moves ClearFrom past them. To begin each step at the start would pass over
// all the rows that were removed since the last checkpoint.
func (c *Change) nextToClear(tenant string, x *shardpb.Index, most int) (rows []*shardpb.IndexRow) {
	room := Page{Items: most, Bytes: IndexStepBytes}
	start, end := c.RowsOfIndex(tenant, x)
	from := slices.Concat(start, x.ClearFrom)
	x.Clearing, x.ClearFrom = false, nil
	c.Scan(from, end, func(key, value []byte) bool {
		if !room.Take(len(key) + len(value)) {
			x.Clearing, x.ClearFrom = true, bytes.Clone(key[len(start):])
			return false
		}
		rows = append(rows, &shardpb.IndexRow{Key: bytes.Clone(key[len(start)-1:]), Value: bytes.Clone(value)})
		return true
	})
	return rows
}

// build adds the rows of the next records, and moves BuildFrom past them. Or it says why the index cannot be built, and
// which records are to blame.
func (c *Change) build(tenant string, x *shardpb.Index, step *shardpb.IndexStep, rows *shardpb.IndexRows) (failure string, keys []string) {
	const unreadable = "a record is lost to damage; put or delete it, and then delete the index and define it again"
	set := c.indexSetOf([]*shardpb.Index{x})
	records, lost := c.nextToIndex(tenant, x, step)
	for _, r := range records {
		c.giveWay()
		var picked [][]byte
		if !keyspace.IsStandIn(r.stored) {
			picked = c.pick(set, tenant, keyspace.ParseRecord(r.stored).Compressed, nil)
		}
		if picked == nil {
			return unreadable, []string{r.key}
		}
		row, err := set.all[0].rowOf(r.key, picked)
		if err != nil {
			return fmt.Sprintf("a record cannot enter the index: %v", err), []string{r.key}
		}
		if row != nil {
			rows.Added = append(rows.Added, row)
		}
	}
	c.giveWay()
	for _, clash := range c.clashesIn(tenant, rows) {
		keys = append(keys, clash.other, clash.record)
	}
	switch {
	case keys != nil:
		slices.Sort(keys)
		return "some records have the same values; change them, and then delete the index and define it again", slices.Compact(keys)
	case lost != "":
		return unreadable, []string{lost}
	case !c.current(tenant).HasRoomFor(growthOfIndexes(rows), c.DefaultMaxBytes):
		return "its rows would take the tenant past its quota", nil
	}
	return "", nil
}

type storedRecord struct {
	key    string
	stored []byte
}

// nextToIndex returns the records of one step, and moves BuildFrom past them. No replica could read a record that is lost,
// so the leader names those, and the step ends before the first. It then returns that one's key too.
func (c *Change) nextToIndex(tenant string, x *shardpb.Index, step *shardpb.IndexStep) (records []storedRecord, lost string) {
	from, end := *x.BuildFrom, x.Definition.Prefix+"\xff"
	for _, name := range step.LostRecords {
		if key, isOwn := strings.CutPrefix(name, tenant+"\x00"); isOwn && from <= key && key < end {
			lost, end = key, key
		}
	}
	x.BuildFrom = nil
	room, skip := Page{Items: int(step.Records), Bytes: IndexStepBytes}, len(c.Record(tenant, ""))
	c.scanPrefetching(c.Record(tenant, from), c.Record(tenant, end), room.Items+1, func(key, stored []byte) bool {
		if !room.Take(len(key) + c.CountRecord(stored)) {
			x.BuildFrom, lost = new(string(key[skip:])), ""
			return false
		}
		records = append(records, storedRecord{string(key[skip:]), bytes.Clone(stored)})
		return true
	})
	return records, lost
}
