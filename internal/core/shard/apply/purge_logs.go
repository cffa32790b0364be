package apply

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A purge leaves the tenant's writes in the logs, where no reader is shown them. Unless retention drops them first, they
// go in three steps, which leave the other tenants' entries to their readers:
//
//  1. The logs count as trimmed up to the purge, so that those entries are never sent, undone or salvaged again. But
//     they stay in the store, and Log.Dropped does not move.
//  2. The leader has them blanked, a stretch at a time. Nothing is left of a deleted tenant's write but its place.
//  3. Each replica rids its files of all that it has deleted or replaced (replica/purge.go).
//
// Applying never depends on a trimmed entry. So a replica drops a run that it cannot read, and a reader who comes to
// that hole is told that it has fallen behind.

// longestAfterPurge is how long a region that returns on old disks can still catch up from the logs. Below feature
// level 4 the entries are dropped then.
func (c *Change) longestAfterPurge() time.Duration {
	if c.Allows(release.Rolling) {
		return limits.BriefRetention
	}
	return 30 * time.Minute
}

// purgeLogsLater notes where the logs end. Each run ends there too, since a run goes only with its last entry.
func (l *logStore) purgeLogsLater(c *Change) {
	l.storeRuns(c)
	state := c.State
	if n := len(state.LogPurges); n > 0 && state.LogPurges[n-1].AgeMs == state.AgeMs {
		state.LogPurges = state.LogPurges[:n-1]
	}
	next := &shardpb.LogPurge{Through: c.logEnds(), Incarnation: c.ShardState.Outbox.Head().Incarnation, AgeMs: state.AgeMs}
	state.LogPurges = append(state.LogPurges, next)
}

// purgeLogs is a part of each tick.
func (ap *Applier) purgeLogs(c *Change) {
	state, east, west := c.State, c.ShardState.Log(pb.East), c.ShardState.Log(pb.West)
	var toBlank *shardpb.LogPurge
	for _, next := range state.LogPurges {
		if state.AgeMs >= next.AgeMs+uint64(c.longestAfterPurge().Milliseconds()) {
			ap.logs.trimForPurge(c, c.Here, min(keyspace.EndOf(next.Through, c.Here), ap.undos.unneeded(c)))
			ap.logs.trimForPurge(c, c.Here.Other(), keyspace.EndOf(next.Through, c.Here.Other()))
		}
		through := keyspace.LogEndsOf(next.Through)
		if (keyspace.LogEnds{East: east.Dropped(), West: west.Dropped()}).Reach(through) {
			c.noteLogsPurged(next)
			continue
		}
		if !(keyspace.LogEnds{East: east.Trimmed, West: west.Trimmed}).Reach(through) {
			break
		}
		toBlank = next
	}
	if state.Blanking == nil && toBlank != nil { // One pass does for the earlier ones too.
		state.Blanking, state.Blanked = toBlank.CloneVT(), &shardpb.LogEnds{}
	}
}

// noteLogsPurged ends a purge of the logs, and those before it.
func (c *Change) noteLogsPurged(p *shardpb.LogPurge) {
	state := c.State
	state.LogsPurged = p
	for len(state.LogPurges) > 0 && state.LogPurges[0].AgeMs <= p.AgeMs {
		state.LogPurges = state.LogPurges[1:]
	}
	if state.Blanking.GetAgeMs() <= p.AgeMs {
		state.Blanking, state.Blanked = nil, nil
	}
}

func (l *logStore) trimForPurge(c *Change, origin pb.Region, through uint64) {
	switch log := c.ShardState.Log(origin); {
	case !c.Allows(release.Rolling):
		l.trim(c, origin, through)
	case through > log.Trimmed && c.mayTrim():
		log.ShownAfter, log.Trimmed = new(log.Dropped()), through
	}
}

// blankStepBytes is about how much of a log one step reads.
const blankStepBytes = 512 << 10

// blankStep goes by offsets, since replicas differ in their runs.
func (l *logStore) blankStep(c *Change, step *shardpb.Step) Result {
	state := c.State
	if state.Blanking == nil || !c.ShardState.Readable() || !c.mayTrim() {
		return Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the purge must wait"))
	}
	c.Restated = true
	for origin, at := range c.blankedOfEach {
		after, last := max(*at, c.ShardState.Log(origin).Dropped()), keyspace.EndOf(state.Blanking.Through, origin)
		if after < last {
			*at = min(last, after+min(uint64(RoomOf(step).Items), c.entriesIn(blankStepBytes)))
			l.blank(c, origin, after, *at)
			return Result{}
		}
	}
	c.noteLogsPurged(state.Blanking)
	return Result{}
}

func (c *Change) blankedOfEach(yield func(pb.Region, *uint64) bool) {
	_ = yield(pb.East, &c.State.Blanked.East) && yield(pb.West, &c.State.Blanked.West)
}

// entriesIn returns how many of the logs' entries take about so many bytes, and at least one.
func (c *Change) entriesIn(size uint64) uint64 {
	first, last := c.State.Milestones[0], c.State.Milestones[len(c.State.Milestones)-1]
	entries := last.OutboxEnd + last.InboxEnd - min(last.OutboxEnd+last.InboxEnd, first.OutboxEnd+first.InboxEnd)
	return 1 + size*(entries+1)/(last.LoggedBytes-first.LoggedBytes+1)
}

// blank rewrites the runs that end after one offset and no later than another.
func (l *logStore) blank(c *Change, origin pb.Region, after, through uint64) {
	l.storeRuns(c)
	series := c.Log(origin)
	var lasts []uint64
	var runs []keyspace.Run
	c.Check(storage.ScanPastDamage(c.From, series.Key(after+1), series.Key(through+1), func(key, value []byte, _ *engine.Damage) bool {
		last := keyspace.OffsetOf(key)
		lasts, runs = append(lasts, last), append(runs, keyspace.ParseRun(last, bytes.Clone(value)))
		return true
	}))
	condemned := map[string]bool{}
	for i, run := range runs {
		var value []byte
		changed := false
		for n, raw := range run.Items {
			kept := c.keptOf(c.ShardState.Position(origin, run.First+uint64(n)), raw, condemned)
			changed = changed || !bytes.Equal(kept, raw)
			value = append(binary.AppendUvarint(value, uint64(len(kept))), kept...)
		}
		if len(run.Items) == 0 {
			l.drop(c, series, lasts[i]-1, lasts[i])
		} else if changed {
			c.Set(series.Key(lasts[i]), value)
		}
	}
}

// keptOf returns an entry without anything that may be a deleted tenant's. Entries of other kinds than these two can
// have the items of any tenant, and readers are shown only their outline.
func (c *Change) keptOf(p ownership.Position, raw []byte, condemned map[string]bool) []byte {
	var e shardpb.Entry
	c.Check(e.UnmarshalVTUnsafe(raw))
	if e.Kind == shardpb.Kind_KIND_CREATION && e.IndexChanges != nil {
		h := e.Handovers[0]
		if c.outlivesPurge(p, &shardpb.Entry{Kind: e.Kind, Tenant: h.Tenant, Epoch: h.Epoch}) {
			return raw // An archive needs its indexes.
		}
	}
	if slices.Contains([]shardpb.Kind{shardpb.Kind_KIND_WRITE, shardpb.Kind_KIND_INDEX}, e.Kind) {
		if _, known := condemned[e.Tenant]; !known {
			condemned[e.Tenant] = c.HasCondemned(e.Tenant)
		}
		if !condemned[e.Tenant] || c.outlivesPurge(p, &e) {
			return raw
		}
	}
	return codec.Encode(&shardpb.Entry{
		Kind: e.Kind, UnixMs: e.UnixMs, Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, By: e.By, Follows: e.Follows,
		Term: e.Term, ForkOffset: e.ForkOffset, Handovers: e.Handovers, MaxBytes: e.MaxBytes,
		Blanked: e.Kind == shardpb.Kind_KIND_WRITE,
	})
}

// outlivesPurge takes an entry under a name that has had a deletion. One of a tombstone waits for that one's own purge.
// A stranded write goes with its item of the ledger.
func (c *Change) outlivesPurge(p ownership.Position, e *shardpb.Entry) (outlives bool) {
	if by, _ := c.ShardState.Log(p.Origin).StrandedBy(p.Offset); by == 0 {
		t := c.current(e.Tenant)
		return t.Exists() && e.Epoch >= t.FirstEpoch
	}
	item := c.Item(ledger.Name(p, e))
	c.Check(storage.ScanPastDamage(c.From, item, append(slices.Clip(item), 0), func(_, _ []byte, _ *engine.Damage) bool {
		outlives = e.Kind == shardpb.Kind_KIND_WRITE
		return false
	}))
	return outlives
}
