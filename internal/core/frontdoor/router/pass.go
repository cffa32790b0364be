package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// relay passes a job to another node of the region, and decides what follows from its answer or its silence.
type relay struct {
	m         machine.Machine
	deadlines *machine.Deadlines
	directory *directory.Service

	local       *localReplicas
	peers       *peers
	leaderWatch *leaderWatch
	jobs        *dispatcher
	remote      *remoteReads

	floors []uint64 // by shard: an index that covers all that was committed before this process started
}

// pass hands a job that this node cannot serve to one that may: the leader if this node knows it,
// and otherwise each of the group's replicas in turn.
func (r *relay) pass(j *job, local *shard.Shard, why *pb.Response) {
	if j.source != client {
		r.jobs.decline(j, why)
		return
	}
	if j.fallback == nil {
		j.fallback = why
	}
	to, ok := r.nextHop(j, local)
	j.hops++
	if !ok {
		r.awaitLeader(j, local)
		return
	}
	r.jobs.enter(j, stageRelay)
	if j.GetRequest() == nil || j.isOrder() { // Only an admin can cause these.
		r.ask(j, local, to)
		return
	}
	r.peers.line.Await(to, j.account, call.By(min(j.deadline, r.m.Now().Add(hopTimeout))), func(room bool) {
		if room && !j.answered() {
			r.ask(j, local, to)
		} else {
			r.jobs.inTurn(j, r.jobs.advance)
		}
	})
}

// aloneWait is how long a write waits at a node that hears none of its shard's others. It outlasts their election.
const aloneWait = time.Second

// awaitLeader holds a job that has nowhere to go just now. A node that is cut off would not hear of the next leader,
// so it refuses a write early, and the client finds another node.
func (r *relay) awaitLeader(j *job, local *shard.Shard) {
	topology := r.directory.Near()
	hasOthers := local != nil && topology != nil && len(topology.Shards[j.Group]) > 1
	alone := hasOthers && j.isWrite() && local.Status().Ready && local.Alone()
	if alone && (local.Isolated() || r.m.Now().Sub(j.began) >= aloneWait) {
		r.jobs.refuse(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"node %s hears none of the other nodes of shard %d; try another node", r.m.Self().Name, j.Group))
		return
	}
	r.jobs.pause(j)
}

func (r *relay) ask(j *job, local *shard.Shard, to machine.Peer) {
	now := r.m.Now()
	passed := func(a *routerpb.Answer) {
		// A write that took so long to reach a node that answers has queued on its way there.
		j.queued = j.queued || a.GetLate() && r.m.Now().Sub(now) >= transit
		r.passed(j, to, a)
	}
	deadline, grace := j.hopDeadline(now)
	if j.out = j.changes(); j.out {
		switch {
		case j.isOrder():
			passed = r.leaderWatch.watchDirectoryLeader(to, passed)
		case local == nil:
			passed = r.leaderWatch.watchDelegate(to, j.Group, passed)
		}
		r.peers.askInTime(to, j.Question, deadline, j.expiry, grace, passed)
	} else {
		r.askForRead(j, to, deadline, passed)
	}
}

func (r *relay) askForRead(j *job, to machine.Peer, deadline machine.Instant, passed func(*routerpb.Answer)) {
	now := r.m.Now()
	j.TimeoutMs, j.RemoteFloor = uint32(deadline.Sub(now).Milliseconds()), r.remote.floors[j.Group]
	j.WantsReports = r.jobs.wantsReports()
	q := &readQuestion{Question: j.Question, line: r.peers.line, to: to, deadline: deadline, patience: hopTimeout}
	q.heard = func(*routerpb.Answer) { r.jobs.keepAlive(j) }
	if j.isScan() {
		j.scanning = func() bool { return r.knowsUp(to) }
		if j.WantsReports {
			q.deadline, q.patience = now.Add(scanSilence), scanSilence
		}
	}
	q.ask(r.m, passed)
}

// hopDeadline returns by when one node must start on the job, and how much longer its answer is waited for. It leaves time
// to ask again if that is safe, in case a message is lost. The last attempt has all the time that the job has.
func (j *job) hopDeadline(now machine.Instant) (_ machine.Instant, grace time.Duration) {
	switch request := j.GetRequest(); {
	case request == nil || request.Scans() || j.isOrder() || !j.repeatable():
	case request.GetSnapshot() != nil, request.Traits().Has(pb.AtMoment), request.GetShardChanges().GetPlace().GetWalk() != nil:
		return min(j.deadline, now.Add(snapshotHopTimeout)), 0
	case !request.Writes():
		return min(j.deadline, max(now, j.began.Add(tokenWait(request))).Add(hopTimeout)), 0
	case request.SizeVT() <= limits.SmallWriteBytes && j.deadline.Sub(now) >= 2*limits.RemoteWriteWait:
		return now.Add(limits.RemoteWriteWait), hopTimeout / 4
	}
	return j.deadline, j.grace()
}

func (r *relay) passed(j *job, to machine.Peer, a *routerpb.Answer) {
	if j.answered() {
		return
	}
	if a.GetResponse() == nil && !a.GetDeclined() && j.GetMove() == nil {
		a = nil // an answer that says nothing is as good as none
	}
	if a.GetFloor() != 0 && !j.changes() {
		r.floors[j.Group] = a.Floor // even a lower one: a group that forms anew counts from the start
	}
	if a.GetRemoteFloor() != 0 && !j.changes() {
		r.remote.floors[j.Group] = a.RemoteFloor
	}
	j.uncertain = j.uncertain || j.out && a == nil
	j.out = false
	switch {
	case a == nil && !j.repeatable():
		r.giveUp(j)
	case a == nil:
		r.jobs.inTurn(j, r.jobs.advance)
	case a.Declined:
		j.fallback, j.queued = a.Response, j.queued || a.Response.GetError().GetCode() == pb.Code_CODE_OVERLOADED
		r.declined(j, to)
	default:
		r.jobs.finish(j, a)
	}
}

// declined finds a job another node. A replica here says who leads now, or will be the first to hear.
func (r *relay) declined(j *job, by machine.Peer) {
	if j.fallback.GetError().GetCode() == pb.Code_CODE_OVERLOADED && j.isLargeWrite() {
		r.jobs.advanceAfter(j, resendPause)
	} else if j.isOrder() || !j.changes() || r.local.shards[j.Group].Load() == nil {
		r.jobs.advanceAfter(j, retryPause*time.Duration(min(j.hops-1, 5)))
	} else if leader, known := r.directory.Resolve(r.local.leaders[j.Group]); known && leader != by {
		r.jobs.advance(j)
	} else {
		r.jobs.pause(j)
	}
}

func (r *relay) nextHop(j *job, local *shard.Shard) (machine.Peer, bool) {
	if j.isOrder() {
		if (hurries(j.GetRequest()) || j.GetRequest().GetFailover() != nil) && r.directory.LeaderIsSilent() {
			return machine.Peer{}, false // a vouch may be bringing an election about, and the order cannot be sent twice
		}
		leader, known := r.directory.Leader()
		return leader, known && (j.repeatable() || !r.directory.HearsNoLeader())
	}
	if holder := r.holderOf(j); holder != nil {
		return holder.Peer, true
	}
	if local != nil && local.Status().Leader != "" && (j.changes() || j.hops == 0) {
		return r.directory.Resolve(local.Status().Leader)
	}
	topology := r.directory.Near()
	if topology == nil || local != nil && local.Status().Ready && j.changes() {
		return machine.Peer{}, false // an election is under way, and this node will hear of its end first
	}
	replicas := topology.Shards[j.Group]
	for i := range replicas {
		m := topology.Members[replicas[(j.hops+i)%len(replicas)]]
		if m.Name == r.m.Self().Name || r.leaderWatch.shuns(m.Peer, j, len(replicas)) {
			continue
		}
		if r.leaderWatch.reaches(m, j, len(replicas)) {
			return m.Peer, true
		}
	}
	return machine.Peer{}, false
}

// giveUp ends a job whose leader fell silent and which may not be repeated, once it can no longer
// start there. An operator's word is weighed for some seconds before it is recorded, so it gets all its time.
func (r *relay) giveUp(j *job) {
	j.out = true
	if j.GetRequest().GetFailover() == nil && j.GetRequest().GetVouch() == nil {
		r.deadlines.At(r.m.Now().Add(transit), func() { r.jobs.refuse(j, errNoAnswer()) })
	}
}
