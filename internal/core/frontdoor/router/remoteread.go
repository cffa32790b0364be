package router

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A get or a list that this region cannot answer is passed on to the other, if that owns the tenant.
// The answer is then the other region's own, and says so.

const (
	// remoteTimeout is how long one replica in the other region may be silent (underway.go).
	remoteTimeout = 500 * time.Millisecond
	// remoteTurn is how long reads go to one follower and not the other, so that they share packets.
	remoteTurn = 50 * time.Millisecond
	// remoteAttempts is enough to find the leader among three replicas after a follower has declined.
	remoteAttempts = 4
	// mostRemoteWeight bounds what a node has out on the link. It is shared out as memory is, and one credential's three quarters
	// are 100,000 gets a second, at a round trip of 80 ms.
	mostRemoteWeight = 11_000
	listWeight       = 8
	// mostSeeking bounds the reads that wait for one group's floor.
	mostSeeking = mostRemoteWeight
)

// remoteReads passes reads on to the other region, and decides which of that region's reads this one may answer.
type remoteReads struct {
	m         machine.Machine
	region    pb.Region
	lease     lease.Holder
	mirror    *mirror.Mirror
	directory *directory.Service

	local *localReplicas
	fence *fence
	jobs  *dispatcher

	line *line
	// floors is like relay.floors, for the other region's groups.
	floors []uint64
	// seeking has a key for each group whose floor a read is out for, and the reads that wait for that one.
	seeking map[uint32][]*job
	out     *quota.Memory // the weight of the reads that are out
}

// remoteWeight returns zero for a request that is about this region, and so is never passed on.
func remoteWeight(request *pb.Request) int {
	switch traits := request.Traits(); {
	case !traits.Has(pb.OfRecords):
		return 0
	case traits.Has(pb.Paged):
		return listWeight
	default:
		return 1
	}
}

// passRemote asks the other region for a read, and reports whether it did. If that brings no answer,
// the read goes on here.
//
// A restarted node never shows less than it did, and a follower over there may be behind what this node
// once showed. So, as within the region, a process's first read of a shard is a quorum read, which sets
// a floor for the rest.
//
// Only one read at a time goes for that floor. If all did, a returning region's whole load would fall on the
// other's leaders. Their answers would then come too late to count, so no floor would be set and it would never end.
func (r *remoteReads) passRemote(j *job, why *pb.Response) bool {
	if j.source != client || j.remoteHops > 0 || r.floors[j.Group] != 0 {
		return r.askRemote(j, why, nil)
	}
	group, actor := j.Group, j.Actor
	if waiting, seeking := r.seeking[group]; seeking {
		if len(waiting) >= mostSeeking || remoteWeight(j.GetRequest()) == 0 {
			return false
		}
		j.fallback, r.seeking[group] = why, append(waiting, j)
		return true
	}
	asked := r.askRemote(j, why, func(a *routerpb.Answer) { r.soughtFloor(group, actor, a) })
	if asked {
		r.seeking[group] = nil
	}
	return asked
}

// soughtFloor lets go the reads that waited for a floor. If there still is none, one of them goes for it, and if possible
// another credential's: the last may have failed because it was one of a flood, or asked for more than the link could carry in time.
func (r *remoteReads) soughtFloor(group uint32, actor string, a *routerpb.Answer) {
	waiting := r.seeking[group]
	if i := slices.IndexFunc(waiting, func(j *job) bool { return !j.answered() && j.Actor != actor }); i > 0 {
		waiting[0], waiting[i] = waiting[i], waiting[0]
	}
	delete(r.seeking, group)
	for _, j := range waiting {
		switch {
		case j.answered():
		case a.GetNotOwner() && r.askRemote(j, j.fallback, nil): // the leader keeps up, and may refuse each
		case !r.passRemote(j, j.fallback):
			r.jobs.advance(j)
		}
	}
}

// askRemote makes one attempt, if it may. It calls ended, unless that is nil, once: after the attempt has been dealt
// with, or as soon as it is known to take long.
func (r *remoteReads) askRemote(j *job, why *pb.Response, ended func(*routerpb.Answer)) bool {
	weight := quota.Holding{Account: j.account, Bytes: remoteWeight(j.GetRequest())}
	if weight.Bytes == 0 || j.source == remoteRegion || j.remoteHops >= remoteAttempts || !r.out.Fits(weight) {
		return false
	}
	// A replica that is not ready may hold an older term than this node has shown writes of.
	s, replicas := r.local.shards[j.Group].Load(), r.mirror.RemoteReplicas(j.Group)
	if s == nil || !s.Status().Ready || len(replicas) == 0 || !r.mirror.AdmitRemoteRead() {
		return false
	}
	q := &routerpb.Question{
		Actor: j.Actor, Group: j.Group, Body: j.Body, Floor: j.RemoteFloor, AskerTerm: s.ShardState().Term, TimeoutMs: uint32(remoteTimeout.Milliseconds()),
		WantsReports: r.jobs.wantsReports(),
	}
	if j.source == client {
		q.Floor = r.floors[j.Group]
	}
	q.Latest = q.Floor == 0 || j.needsRemoteLeader
	if !q.Latest && j.remoteHops == 0 && len(replicas) > 1 {
		turn := int(r.m.Now() / machine.Instant(remoteTurn))
		j.remoteReplica = 1 + turn%(len(replicas)-1) // the leader has enough to do
	}
	to, latest := replicas[j.remoteReplica%len(replicas)], q.Latest
	if holder := r.remoteHolder(j); holder != nil {
		to = holder.Peer
	}
	j.remoteReplica++
	j.fallback = why
	j.remoteHops++
	r.jobs.enter(j, stageCrossing)
	r.out.Charge(weight)
	end := func(a *routerpb.Answer) {
		if ended != nil {
			ended(a)
			ended = nil
		}
	}
	due := r.m.Now().Add(remoteTimeout)
	asked := &readQuestion{Question: q, line: r.line, to: to, deadline: due, patience: remoteTimeout}
	asked.heard = func(report *routerpb.Answer) {
		if report.Floor != 0 {
			r.floors[q.Group] = report.Floor
		}
		r.jobs.keepAlive(j)
		end(report)
	}
	asked.askInTurn(r.m, j.account, func(a *routerpb.Answer) {
		r.out.Release(weight)
		if a == nil || r.m.Now() > due {
			r.mirror.RemoteReadUnanswered()
		}
		r.passedRemote(j, latest, a)
		end(a)
	})
	return true
}

// passedRemote deals with the end of one attempt, which was a quorum read if latest is set.
//
// Silence is no reason to turn to the leader. The silent replica may be the leader, and until there is another
// only the followers can answer. Or they are all slow, and their load would then fall on the leader alone.
func (r *remoteReads) passedRemote(j *job, latest bool, a *routerpb.Answer) {
	switch {
	case j.answered():
	case a.GetAskerBehind(): // the link works, so the shard here is about to hear of the takeover
		j.remoteHops = 0
		r.jobs.readAgain(j, j.fallback)
	case a.GetNotOwner():
		j.remoteHops = remoteAttempts
		r.jobs.advance(j)
	case a.GetDeclined() && !latest: // that replica may only be behind
		j.needsRemoteLeader, j.remoteReplica = true, 0
		r.jobs.advance(j)
	case a.GetResponse() == nil || a.Declined:
		r.jobs.advance(j)
	default:
		if a.Floor != 0 {
			r.floors[j.Group] = a.Floor
		}
		a.Response.AnsweredBy = r.region.Other()
		r.jobs.finish(j, &routerpb.Answer{Response: a.Response, RemoteFloor: a.Floor})
	}
}

// refuseRemoteRead returns nil if this replica has all that the asker may have shown and that can survive.
//
// That takes one term in both shards. Say West takes over on a false word, shows a write, and restarts a node.
// East has a lease and owns the tenant in its own history, but it lacks the write, and will lose to West.
// Nor will a later term here do: until the asker's shard has accepted it and given up its writes past the
// cut, a word can still make that shard take over with them.
func (r *remoteReads) refuseRemoteRead(j *job, s *shard.Shard, owner pb.Region) *routerpb.Answer {
	switch term := s.ShardState().Term; {
	case term < j.AskerTerm || !r.speaksFor(owner, s):
		// A follower may only be behind, so the asker gives up on the leader's word alone.
		return &routerpb.Answer{Declined: true, NotOwner: j.confirmed != 0}
	case term > j.AskerTerm:
		return &routerpb.Answer{Declined: true, AskerBehind: true}
	default:
		return nil
	}
}

// speaksFor reports whether this region may answer a tenant's reads in the other's place. Only the
// owner has all that the other region can have shown, and only a lease proves that it still is the owner.
//
// Say East writes its own tenant, shows the write, and restarts before it has crossed the link. West's
// replica lacks it, and so would a deposed West that has not yet heard of East's takeover.
func (r *remoteReads) speaksFor(owner pb.Region, s *shard.Shard) bool {
	return owner == r.region && s.ShardState().Writable() && r.fence.LeaseCovers(s, r.lease.Standing())
}
