package shard

import (
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A purge leaves the tenant's writes in the logs, where no reader is shown them. They go as all entries do, by being
// trimmed, but no later than longestAfterPurge. Each replica then rids its files of all that it has deleted
// (replica/purge.go).

// longestAfterPurge leaves the other half of the hour that is promised for the files.
const longestAfterPurge = 30 * time.Minute

// purgeLogsLater notes where the logs end. Each run ends there too, since a run goes only with its last entry.
func (l *logStore) purgeLogsLater(c *change) {
	l.storeRuns(c)
	state := c.state
	if n := len(state.LogPurges); n > 0 && state.LogPurges[n-1].AgeMs == state.AgeMs {
		state.LogPurges = state.LogPurges[:n-1]
	}
	next := &shardpb.LogPurge{Through: c.logEnds(), Incarnation: c.shardState.Outbox.Head().Incarnation, AgeMs: state.AgeMs}
	state.LogPurges = append(state.LogPurges, next)
}

// purgeLogs is a part of each tick.
func (ap *applier) purgeLogs(c *change) {
	a, state := c.shardState, c.state
	for len(state.LogPurges) > 0 {
		next := state.LogPurges[0]
		if state.AgeMs >= next.AgeMs+uint64(longestAfterPurge.Milliseconds()) {
			ap.logs.trim(c, c.here, min(keyspace.EndOf(next.Through, c.here), ap.undos.unneeded(c)))
			ap.logs.trim(c, c.here.Other(), keyspace.EndOf(next.Through, c.here.Other()))
		}
		trimmed := keyspace.LogEnds{East: a.Log(pb.East).Trimmed, West: a.Log(pb.West).Trimmed}
		if !trimmed.Reach(keyspace.LogEndsOf(next.Through)) {
			return
		}
		state.LogsPurged, state.LogPurges = next, state.LogPurges[1:]
	}
}

// PurgeMark implements replica.Purger. An old bank may have any deleted tenant.
func (s *Shard) PurgeMark() []byte {
	if s.state.LogsPurged == nil || s.state.OldBankKept {
		return nil
	}
	return codec.Encode(s.state.LogsPurged)
}

// OldBankHoldsUpAPurge reports whether nothing else keeps PurgeMark from giving one.
func (s *Shard) OldBankHoldsUpAPurge() bool { return s.state.LogsPurged != nil && s.state.OldBankKept }

// deletionProgress is the shard's part of the answer to a query. Each member must then speak for itself.
func (r *reading) deletionProgress(q *pb.DeletionQuery) *pb.Response {
	step, state, progress := q.GetStep(), &shardpb.State{}, &pb.DeletionProgress{}
	r.atOneMoment(func() {
		r.Load(r.StateKey(), state)
		name, d := step.GetTenant(), condemnationOf(step)
		p, row := findPurge(state, name), r.storedRow(name)
		hasRow := p != nil && row.Exists() && row.Identity() == d.Tenant && d.Reaches(row.OriginalEpoch())
		progress.Condemned = r.isCondemned(name, d.Tenant, d.FirstEpoch)
		progress.Deleted = progress.Condemned && !hasRow && !mayConcern(p, d.Tenant)
	})
	latest := state.LogsPurged
	if n := len(state.LogPurges); n > 0 {
		latest = state.LogPurges[n-1]
	}
	through := keyspace.LogEndsOf(latest.GetThrough())
	if earlier := q.GetEarlier(); earlier != nil { // Later deletions must not put this one off.
		through = keyspace.LogEnds{East: min(through.East, earlier.EastOffset), West: min(through.West, earlier.WestOffset)}
	}
	leftover := leftoverOf(state, step.GetTenant())
	dropped := keyspace.LogEndsOf(leftover.GetDropped())
	through = keyspace.LogEnds{East: max(through.East, dropped.East), West: max(through.West, dropped.West)}
	progress.EastOffset, progress.WestOffset = through.East, through.West
	switch {
	case !progress.Deleted:
		progress.Obstacle = fmt.Sprintf("shard %d has yet to delete the tenant in both regions", r.shard.ID)
	case q.GetFiles() && leftover != nil && leftover.Dropped == nil:
		progress.Obstacle = "its dictionaries are kept for a damaged stranded write of another tenant of its name; " +
			"they go once that is repaired or deleted, and the name has no tenant"
	case q.GetFiles() && !keyspace.LogEndsOf(state.LogsPurged.GetThrough()).Reach(through):
		progress.Obstacle = fmt.Sprintf("the logs of shard %d have yet to be trimmed", r.shard.ID)
	}
	return &pb.Response{Body: &pb.Response_DeletionProgress{DeletionProgress: progress}}
}

// MarkCovers reports whether files that were purged for a PurgeMark are rid of such a deletion's tenant.
func (s *Shard) MarkCovers(mark []byte, p *pb.DeletionProgress) bool {
	purged := &shardpb.LogPurge{}
	if purged.UnmarshalVT(mark) != nil || purged.Through == nil || s.PurgeMark() == nil {
		return false
	}
	ofThisHistory := s.ShardState().Outbox.Has(purged.Incarnation, keyspace.EndOf(purged.Through, s.region))
	return ofThisHistory && keyspace.LogEndsOf(purged.Through).Reach(keyspace.LogEnds{East: p.GetEastOffset(), West: p.GetWestOffset()})
}
