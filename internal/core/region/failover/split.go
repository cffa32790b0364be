package failover

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/failover/failoverpb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	kindSplit = "split"
	// growthRetryAfter is how long a cluster that has outgrown its shards waits after it has found itself unfit to split.
	growthRetryAfter = 2 * time.Second
)

// splitWatch is what a leader remembers of splits. Only the cluster map says which are to be made (directory/splits.go).
type splitWatch struct {
	// asking says that a survey is out.
	asking bool
	growAt machine.Instant
}

func (j *job) isSplit() bool { return j.record.GetSplit() != nil }

// split begins one that an operator has asked for.
func (l *leadership) split(actor string, r *pb.SplitRequest, reply func(*pb.Response)) {
	l.shards.Survey(func(shards []*pb.ShardStatus) {
		if l.over() {
			reply(leaderChanged().Response())
			return
		}
		split, refusal := askedSplit(l.directory.Near().PlannedLayout(), r)
		if refusal = cmp.Or(l.cannotSplit(shards), refusal); refusal != nil {
			reply(refusal.Response())
			return
		}
		j := l.beginSplit(actor, split, r.GetTenant())
		j.callers = append(j.callers, reply)
		l.save(j)
	})
}

// askedSplit returns nil for a tenant that is alone already.
func askedSplit(layout *pb.Layout, r *pb.SplitRequest) (*pb.Split, *pb.Error) {
	switch {
	case r.GetShardCount() != 0 && r.ShardCount != layout.Count():
		return nil, pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "the cluster has %d shards, not %d", layout.Count(), r.ShardCount)
	case r.GetTenant() != "":
		return placement.Isolate(layout, r.Tenant), nil
	case r.GetShard() >= layout.Count():
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no shard %d; this cluster has %d", r.GetShard(), layout.Count())
	}
	split := placement.Halve(layout, r.GetShard())
	if split == nil {
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "shard %d is for one tenant, and a tenant cannot be split", r.GetShard())
	}
	return split, nil
}

// cannotSplit says why no split may begin now, if none may. One that has begun is safe whatever happens.
func (l *leadership) cannotSplit(shards []*pb.ShardStatus) *pb.Error {
	near, standing := l.directory.Near(), l.lease.Standing()
	unsettled := slices.IndexFunc(shards, func(s *pb.ShardStatus) bool { return !s.GetSettled() })
	underWay := func(j *job) bool { return j.isSplit() && j.running() }
	holders := slices.Concat(near.Holders(), l.directory.Remote().Holders())
	down := slices.IndexFunc(holders, func(m directory.Member) bool { return m.Down })
	switch refusal := l.refusal(l.region.Other()); {
	case standing.Deposed.Valid():
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s was taken over; split once both regions are serving", standing.Deposed.Name())
	case refusal != nil:
		return refusal
	case near.Splitting() != nil || slices.ContainsFunc(l.jobs, underWay):
		return pb.Errorf(pb.Code_CODE_CONFLICT, "another split is under way; wait for it to end")
	case l.directory.SplitsDiffer():
		return pb.Errorf(pb.Code_CODE_CONFLICT, "the regions have split their shards in different ways; see the status")
	case len(near.Shards) >= limits.Shards:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "a cluster has at most %d shards", limits.Shards)
	case down >= 0:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %s is down; start or remove it, and try again", holders[down].Name)
	case unsettled >= 0:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d is not yet level with the other region; try again", unsettled)
	default:
		return nil
	}
}

// beginSplit makes an operation that is done at once if there is no split.
func (l *leadership) beginSplit(actor string, split *pb.Split, tenant string) *job {
	j := l.begin(&failoverpb.Record{Operation: &pb.Operation{Kind: kindSplit, Tenant: tenant}, Split: split}, nil)
	if split == nil {
		j.end(stateDone, "the tenant already has a shard of its own")
		return j
	}
	j.record.Operation.Total = 1
	l.directory.Audit(actor, kindSplit, fmt.Sprintf("%s, as operation %s", describeSplit(split), j.record.Operation.Id))
	return j
}

func describeSplit(s *pb.Split) string {
	if s.Keeps != "" {
		return fmt.Sprintf("shard %d keeps %s, and shard %d takes its other tenants", s.Parent, s.Keeps, s.Child)
	}
	return fmt.Sprintf("shard %d takes half of shard %d", s.Child, s.Parent)
}

// advanceSplit proposes a split until the cluster map has it or another in its place, and then waits for it to be finished.
func (l *leadership) advanceSplit(j *job) {
	near, split := l.directory.Near(), j.record.Split
	layout := near.PlannedLayout()
	switch {
	case layout.Count() == split.Child:
		l.directory.ProposeSplit(split)
		j.wait("both regions' directories must record the split")
	case !layout.BirthOf(split.Child).Equal(split):
		j.end(stateFailed, "another split was made in its place; see the shards, and order again")
	case near.FinishedShards <= split.Child:
		j.wait(fmt.Sprintf("both regions must copy shard %d", split.Parent))
	default:
		j.record.Operation.Done = 1
		j.end(stateDone, describeSplit(split))
	}
}

// watchSplits finishes a split once its child serves in both regions, and begins one if the cluster has outgrown its shards.
func (l *leadership) watchSplits() {
	w, splitting := &l.splits, l.directory.Near().Splitting()
	if w.asking || splitting == nil && (!l.outgrown() || l.m.Now() < w.growAt) {
		return
	}
	w.asking = true
	l.shards.Survey(func(shards []*pb.ShardStatus) {
		w.asking = false
		switch {
		case l.over():
		case splitting == nil:
			l.grow(shards)
		case int(splitting.Child) < len(shards) && shards[splitting.Child].GetSettled():
			l.directory.FinishSplit(splitting)
		}
	})
}

// outgrown reports whether this directory is to add a shard. It is enough that either region needs one.
func (l *leadership) outgrown() bool {
	needed := min(placement.ShardsFor(l.directory.GrownTo()), limits.Shards)
	return len(l.directory.Near().Shards) < needed && !l.FixedShards
}

// grow halves the shard that has the most hashes and, of those, the most tenants.
func (l *leadership) grow(shards []*pb.ShardStatus) {
	if !l.outgrown() || l.cannotSplit(shards) != nil {
		l.splits.growAt = l.m.Now().Add(growthRetryAfter)
		return
	}
	layout := l.directory.Near().PlannedLayout()
	extents := layout.Extents()
	width := func(s *pb.ShardStatus) int { return bits.Len64(extents[s.Shard].End - extents[s.Shard].First) }
	widest := slices.MaxFunc(shards, func(a, b *pb.ShardStatus) int {
		wider := cmp.Compare(width(a), width(b))
		return cmp.Or(wider, cmp.Compare(a.Tenants, b.Tenants))
	})
	l.save(l.beginSplit(self, placement.Halve(layout, widest.Shard), ""))
}

// orderChildren gives a move or a failback to each child that has come from a shard whose answer it still awaits.
func (l *leadership) orderChildren(j *job) {
	r, layout := j.record, l.shards.Layout()
	for split := range layout.SplitsSince(uint32(len(r.ShardTerms))) {
		r.ShardTerms = append(r.ShardTerms, r.ShardTerms[split.Parent])
		r.LastOrders = append(r.LastOrders, r.LastOrders[split.Parent])
		tenants := j.tenants[split.Parent]
		delete(j.tenants, split.Parent)
		maps.Copy(j.tenants, l.byShard(r, tenants))
		concerned := r.Operation.Kind == kindFailback || len(j.tenants[split.Child]) > 0
		if !concerned {
			r.ShardTerms[split.Child] = 0
		} else if slices.Contains(r.Pending, split.Parent) {
			r.Pending = append(r.Pending, split.Child)
		}
		j.dirty = true
	}
}

// followSplits gives a bulk replay a run for each new shard, or takes its one run to its tenant's.
func (j *job) followSplits(layout *pb.Layout) {
	if tenant := j.record.Operation.Tenant; tenant != "" {
		j.record.Runs[0].Shard = layout.ShardOf(tenant)
		return
	}
	for shard := uint32(len(j.record.Runs)); shard < layout.Count(); shard++ {
		j.record.Runs = append(j.record.Runs, &failoverpb.ReplayRun{Shard: shard})
	}
}
