package router

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Only a shard knows for certain whether it still has a tenant (shard/split.go). A node routes by the splits that are
// finished, and by any later one that some shard has told it of. If it is behind, the parent refuses the request as
// split, and the node where the request entered the region sends it to the child.

// layout returns the splits that this node routes by. Safe from any goroutine.
func (l *localReplicas) layout() *pb.Layout {
	near := l.directory.Near()
	if near == nil {
		return l.founded
	}
	return near.PlannedLayout().Through(max(near.FinishedShards, l.divided.Load()))
}

// Layout implements failover.Shards.
func (r *Router) Layout() *pb.Layout { return r.local.layout() }

// count returns how many shards have tenants. Safe from any goroutine.
func (l *localReplicas) count() int { return int(l.layout().Count()) }

// hearOfSplits takes a shard's word that the region has at least so many shards.
func (l *localReplicas) hearOfSplits(count uint32) {
	if count > l.divided.Load() {
		l.divided.Store(count)
	}
}

// KnownSplits returns the longest list that any of this node's replicas has.
func (r *Router) KnownSplits() (longest []*pb.Split) {
	for s := range r.local.all {
		if splits := s.Descent().GetLayout().GetSplits(); len(splits) > len(longest) {
			longest = splits
		}
	}
	return longest
}

// followSplit takes a job whose shard has given its tenant up to the child, and reports whether it has dealt with the job.
func (d *dispatcher) followSplit(j *job, e *pb.Error) bool {
	if e.GetCode() != pb.Code_CODE_SPLIT || j.answered() || len(e.Shards) == 0 {
		return false
	}
	d.local.hearOfSplits(slices.Max(e.Shards) + 1)
	request := j.GetRequest()
	if request == nil || request.GetReplayStep() != nil || request.GetShardChanges() != nil || j.source == nearNode {
		return false
	}
	tenant, _ := tenantOf(request)
	if tenant == "" {
		return false
	}
	if j.source == remoteRegion && !j.changes() {
		d.decline(j, errSplitting(j.Group).Response()) // Its floor is of the parent.
		return true
	}
	j.uncertain = j.uncertain || e.OutcomeUnknown
	j.out = false
	child := d.local.shardOf(tenant)
	if child == j.Group {
		d.later(j, errSplitting(j.Group)) // The cluster map has yet to name the child.
		return true
	}
	j.Group = child
	j.Floor, j.RemoteFloor = 0, 0
	j.confirmed, j.hops = 0, 0
	j.compressed = nil
	j.fallback = errSplitting(child).Response()
	d.m.Soon(func() { d.inTurn(j, d.advance) })
	return true
}

func errSplitting(id uint32) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d is being split; try again", id)
}

// heldBySplit reports whether a split keeps a write from its shard's leader. If so, it has dealt with the job.
func (w *writer) heldBySplit(j *job, s *shard.Shard) bool {
	tenant := ""
	if request := j.GetRequest(); request != nil {
		tenant, _ = tenantOf(request)
	}
	commit := j.GetRequest().GetCommit()
	awaitsDelivery := commit == nil || commit.Both
	switch {
	case !s.Holds(tenant):
		w.jobs.refuse(j, s.ErrSplit())
	case s.Sealed() || !w.fence.born(s) || awaitsDelivery && w.mirror.Dividing(s.ID):
		w.jobs.later(j, errSplitting(s.ID))
	default:
		return false
	}
	return true
}

func (f *fence) born(s *shard.Shard) bool {
	return !s.IsChild || s.IsBorn(f.lease.Grant(s.ID, s.History()).Release)
}

// askListed asks a shard for its part of a list that runs through all those of a layout. It asks again if the replica has
// yet to divide, and so would list its child's tenants too.
func (g *gatherer) askListed(actor string, id uint32, layout *pb.Layout, request *pb.Request, reply func(*pb.Response)) {
	m := g.jobs.m
	deadline := m.Now().Add(readWait)
	var answered func(*pb.Response)
	answered = func(response *pb.Response) {
		g.local.hearOfSplits(response.ShardCount)
		switch {
		case response.GetError() != nil || layout.NextSplitOf(id, response.ShardCount) == nil:
			reply(response)
		case m.Now() >= deadline:
			reply(errSplitting(id).Response())
		default:
			m.After(resendPause, func() { g.jobs.askShard(actor, id, request, answered) })
		}
	}
	g.jobs.askShard(actor, id, request, answered)
}

// split goes to the directory, once a tenant that is to be isolated is found to exist.
func (g *gatherer) split(actor string, request *pb.Request, reply func(*pb.Response)) {
	tenant := request.GetSplit().GetTenant()
	if tenant == "" {
		g.jobs.askGroup(directoryGroup, actor, request, reply)
		return
	}
	lookUp := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: tenant}}}
	g.jobs.askGroup(g.local.shardOf(tenant), actor, lookUp, func(response *pb.Response) {
		if response.GetError() != nil {
			reply(response)
		} else {
			g.jobs.askGroup(directoryGroup, actor, request, reply)
		}
	})
}

// askRelatives adds to a deletion's progress the first obstacle in any shard, from some number on, that descends from
// the same founded one as the tenant's. Each has had the tenant's records or entries, or may have.
func (g *gatherer) askRelatives(actor string, of, from uint32, own *pb.Response, reply func(*pb.Response)) {
	layout, progress := g.local.directory.Near().PlannedLayout(), own.GetDeletionProgress()
	id := from
	for id < layout.Count() && (id == of || layout.AncestorOf(id, 0) != layout.AncestorOf(of, 0)) {
		id++
	}
	if progress == nil || progress.Obstacle != "" || id >= layout.Count() {
		reply(own)
		return
	}
	next := func(theirs *pb.Response) {
		progress.Obstacle = cmp.Or(theirs.GetDeletionProgress().GetObstacle(), theirs.GetError().GetDetail())
		g.askRelatives(actor, of, id+1, own, reply)
	}
	request := &pb.Request{Body: &pb.Request_DeletionQuery{DeletionQuery: &pb.DeletionQuery{Files: true}}}
	g.askListed(actor, id, layout, request, func(theirs *pb.Response) {
		if shed := theirs.GetDeletionProgress().CloneVT(); shed != nil && shed.Obstacle == "" {
			g.surveys.askAboutDeletion(id, &pb.DeletionQuery{Files: true, Earlier: shed}, next)
		} else {
			next(theirs)
		}
	})
}

func errListSplit() *pb.Error {
	return pb.Errorf(pb.Code_CODE_SPLIT, "a shard has split since the list's first page; list again from the start")
}
