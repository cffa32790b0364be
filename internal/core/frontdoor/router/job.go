package router

import (
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// hopTimeout is how long one node is given before a request that is safe to repeat goes to another.
	hopTimeout = 700 * time.Millisecond
	orderWait  = 15 * time.Second
)

// directoryGroup is where operators' orders go. Every other group is a shard.
const directoryGroup = uint32(replica.DirectoryGroup)

// source is where a job came from.
type source int

const (
	client source = iota
	nearNode
	remoteRegion
)

// job is a question on its way to the group that serves it.
type job struct {
	*routerpb.Question // nil once answered
	source             source
	asker              asker // of a read from another node
	report             reporter
	account            quota.Account
	began, deadline    machine.Instant
	timeout            *machine.Deadline
	// intake is how long a prepared commit took to reach the loop.
	intake   time.Duration
	timeline timeline
	// size is that of its request, encoded.
	size int
	// A job has one of these: reply if a node or the directory asks, and respond if a client does.
	reply   func(*routerpb.Answer)
	respond func(*pb.Response)
	// Its places in the router's queues, which it leaves when it is answered.
	step      *quota.Place[func()]
	reading   *quota.Place[reading]
	readingIn *quota.Queue[reading]

	// expiry is when the client of a change gives up, or zero. Nothing of the job starts from then on.
	expiry machine.Instant
	// compressed is a commit as it will be proposed, once some goroutine has made that (compress.go).
	compressed *shard.CompressedCommit
	// remoteEpoch is the tenant's epoch in the region that forwarded the write.
	remoteEpoch uint64
	// hops counts the attempts in this region, and remoteHops those of a read in the other.
	hops, remoteHops int
	// remoteReplica is which of the other region's replicas to ask next, and needsRemoteLeader says that one has declined.
	remoteReplica     int
	needsRemoteLeader bool
	// confirmed is the index that a quorum read for another node found applied.
	confirmed uint64
	// lapses is the lease's count of them as the job was proposed.
	lapses uint64
	// forgottenTerm is the shard's at that time.
	forgottenTerm uint64
	// inboxAwaited is where the peer shard's log ended, after a move had arrived.
	inboxAwaited uint64
	// stepItems is how many items of the ledger a step of a bulk replay was admitted for.
	stepItems uint32
	// fallback is the answer if time runs out.
	fallback *pb.Response
	// out says that an attempt that may take effect is under way, and uncertain that an earlier one
	// ended without saying whether it did.
	out, uncertain bool
	// Of a write that needs the other region, and met a cut: whether its idempotency key was looked for, and found.
	lookedForRepeat, repeats bool
	// scanning reports whether a node is making its scan, or has it in its queue. It is nil between attempts (scans.go).
	scanning func() bool
	// screening is what lets it be proposed before an upgrade is finished (screening.go).
	screening *apply.Screening
	// withheld says that it is a commit for a tenant that did not exist when it was admitted. See admitCommit.
	withheld bool
	// inquired says that a read's mark was strange, and has been asked after.
	inquired bool
	// queued says that it has had to wait behind other writes, here, at a node that it was passed to, or on its way to the owner.
	queued bool
	// reportedHeld says that it has been held for the link, and its asker is being told so (underway.go).
	reportedHeld bool
	// roomy says that the fence last found no disk full.
	roomy bool
	// counted says that it is one of the dispatcher's openChanges, and holdsLead that it counts in holdingLead.
	counted, holdsLead bool
}

func (j *job) answered() bool { return j.Question == nil }

func (j *job) isOrder() bool { return j.Group == directoryGroup }

func (j *job) isWrite() bool { return j.GetRequest() != nil && j.GetRequest().Writes() && !j.isOrder() }

func (j *job) isLargeWrite() bool {
	return j.isWrite() && j.size > limits.SmallWriteBytes
}

// changes reports whether the job may change anything, and so must not start late.
func (j *job) changes() bool {
	return j.GetMove() != nil || j.GetDelivery() != nil || j.GetRequest().Writes() || j.isOrder()
}

// repeatable reports whether a second attempt is harmless if the first took effect.
func (j *job) repeatable() bool {
	if commit := j.GetRequest().GetCommit(); commit != nil {
		return commit.GetIdempotencyKey() != ""
	}
	if request := j.GetRequest(); request.Traits().Has(pb.Defining) {
		return storedKeyOf(request) != ""
	}
	return !j.isOrder() || !j.GetRequest().Writes()
}

// tokenWait returns how long a read waits for an entry that has not arrived.
func tokenWait(request *pb.Request) time.Duration {
	wait := request.Wait()
	if wait == 0 && request.Token() != "" {
		return limits.DefaultTokenWait
	}
	return min(wait, limits.LongestWait)
}

func (j *job) maxWait() time.Duration {
	switch request := j.GetRequest(); {
	case request == nil || j.isOrder():
		return orderWait
	case request.Scans():
		return limits.DigestWait
	case request.Writes():
		return limits.WriteWait
	default:
		return max(limits.ReadWait, tokenWait(request)+hopTimeout)
	}
}

// grace is how long after its deadline an attempt that is under way may still finish. None starts in that time.
//
// A write that has queued for 2.5 s has half a second left, and a round of Raft on busy machines can take longer. To give
// up then would leave its outcome unknown though nothing has failed. A leader that does fail ends the wait at once.
func (j *job) grace() time.Duration {
	if !j.isWrite() {
		return 0
	}
	return max(limits.OutcomeWait, limits.TimeForSize(j.size))
}

// dispatcher sees each job from its start to its one answer. It hands every step to the reader, the writer or the
// order runner, holds the job between steps, and ends it when its time runs out.
type dispatcher struct {
	m         machine.Machine
	deadlines *machine.Deadlines
	lease     lease.Holder
	directory *directory.Service

	local       *localReplicas
	fence       *fence
	peers       *peers
	reads       *readQueue
	reader      *reader
	writer      *writer
	orderRunner *orderRunner

	stepQueue    stepQueue
	pauses       map[uint32]*pause // by group
	passedMemory *quota.Memory     // of the requests that other nodes have passed on
	reported     *quota.Memory     // counts the reads that are being reported on (underway.go)

	// What a planned stop waits for (drain.go).
	openChanges, holdingLead int
	lastChange               machine.Instant
	slowJobsUntil            atomic.Int64 // an Instant
	stopping                 bool
}

func (d *dispatcher) askShard(actor string, id uint32, request *pb.Request, reply func(*pb.Response)) {
	if int(id) >= len(d.local.shards) {
		reply(pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no shard %d; this cluster has %d", id, len(d.local.shards)).Response())
		return
	}
	d.askGroup(id, actor, request, reply)
}

func (d *dispatcher) askGroup(group uint32, actor string, request *pb.Request, reply func(*pb.Response)) {
	j := clientJob(group, actor, request, reply)
	d.start(j, j.maxWait())
}

// clientJob is safe from any goroutine.
func clientJob(group uint32, actor string, request *pb.Request, respond func(*pb.Response)) *job {
	parts := &struct {
		question routerpb.Question
		body     routerpb.Question_Request
	}{routerpb.Question{Actor: actor, Group: group}, routerpb.Question_Request{Request: request}}
	parts.question.Body = &parts.body
	j := &job{Question: &parts.question, expiry: expiryOf(request), respond: respond}
	j.weigh()
	return j
}

// weigh works out who pays for the job's request, and for how much.
func (j *job) weigh() {
	if request := j.GetRequest(); request != nil {
		j.account = quota.AccountFor(j.Actor, request)
		j.size = request.SizeVT()
	}
}

func (d *dispatcher) start(j *job, maxWait time.Duration) {
	j.began = d.m.Now()
	j.beginTimeline()
	if j.source != client {
		j.weigh()
	}
	d.noteChange(j)
	if j.deadline = j.began.Add(maxWait); j.isWrite() { // An order's deadline also bounds the wait for its answer.
		j.deadline = j.untilExpiry(j.deadline)
	}
	if j.source == client {
		d.advance(j)
	} else {
		d.receive(j)
	}
	switch {
	case j.answered():
	case j.isScan():
		d.watchScan(j, idleScanChecks)
	default:
		j.timeout = d.deadlines.At(j.deadline, func() { d.expire(j) })
	}
}

// advance takes a job's next step.
func (d *dispatcher) advance(j *job) {
	j.scanning = nil
	switch now := d.m.Now(); {
	case j.answered():
	case j.hops > 0 && now >= j.deadline:
		d.expire(j)
	case j.isOrder() && hasExpired(j.expiry, now):
		d.refuse(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, pb.OutOfTime))
	case hasExpired(j.expiry, now):
		d.expire(j)
	case j.isOrder():
		d.orderRunner.order(j)
	case j.changes():
		d.writer.write(j)
	default:
		d.reader.read(j)
	}
}

func (d *dispatcher) expire(j *job) {
	switch {
	case j.answered():
	case j.out && d.m.Now() < j.deadline.Add(j.grace()):
		j.timeout = d.deadlines.At(j.deadline.Add(j.grace()), func() { d.expire(j) })
	case j.out:
		d.refuse(j, errNoAnswer())
	case j.isWrite() && j.source != client:
		d.decline(j, j.whyLate()) // The node that passed it on may have more time than it gave this one.
	default:
		d.respond(j, j.whyLate())
	}
}

// whyLate returns the answer to a job whose time has run out. A write that has spent some of it in a queue was stopped
// by load, even if it then also met a change of leader, or its last attempt expired on the link: without the queue it
// would have had time for that. An owner that has really fallen silent is refused for that by forward, before time runs out.
// A write with no fallback has met no obstacle, so it can only have been waiting for this node's loop or workers.
func (j *job) whyLate() *pb.Response {
	switch last := j.fallback.GetError().GetCode(); {
	case j.isWrite() && (j.fallback == nil || j.queued && (last == pb.Code_CODE_UNAVAILABLE || last == pb.Code_CODE_OWNER_UNREACHABLE)):
		return errShed().Response()
	case j.fallback != nil:
		return j.fallback
	default:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no node that serves this answered in time; try again").Response()
	}
}

func errNoAnswer() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "no answer came in time; retry, a write with the same idempotency key")
}

func (d *dispatcher) refuse(j *job, e *pb.Error) { d.respond(j, e.Response()) }

func (d *dispatcher) respond(j *job, response *pb.Response) {
	respond := j.respond
	if respond == nil {
		d.finish(j, &routerpb.Answer{Response: response})
		return
	}
	d.end(j, response)
	respond(response)
}

// decline gives a job back to the node that sent it.
func (d *dispatcher) decline(j *job, why *pb.Response) {
	d.finish(j, &routerpb.Answer{Response: why, Declined: !j.uncertain})
}

func (d *dispatcher) finish(j *job, a *routerpb.Answer) {
	if j.respond != nil {
		d.respond(j, a.Response)
	}
	if j.answered() {
		return
	}
	if j.changes() && j.source == nearNode {
		d.peers.clocked(a)
	}
	a.Floor = j.confirmed
	reply := j.reply
	d.end(j, a.Response)
	reply(a)
}

// end adds to a response what only the job knows, and lets go of all that the job holds.
func (d *dispatcher) end(j *job, response *pb.Response) {
	if e := response.GetError(); e != nil && j.uncertain {
		e.OutcomeUnknown = true
	}
	if e := response.GetError(); e.GetCode() == pb.Code_CODE_OWNER_UNREACHABLE || e.GetCode() == pb.Code_CODE_FENCED || e.GetCode() == pb.Code_CODE_NOT_CAUGHT_UP {
		e.LinkCut = d.lease.Standing().LinkCut
	}
	if !j.changes() && j.source == client && !j.GetRequest().Traits().Has(pb.AtOwner) { // That one's owner had a lease.
		response.Unconfirmed = response.Unconfirmed || d.fence.Unconfirmed()
	}
	d.endTimeline(j, response)
	if j.counted {
		d.openChanges--
	}
	if j.holdsLead {
		d.holdingLead--
	}
	// A queue may keep the job for a while.
	j.Question, j.compressed = nil, nil
	j.reply, j.respond = nil, nil
	j.fallback = nil
	j.timeout.Cancel()
	d.stepQueue.waiting.Remove(j.step)
	j.readingIn.Remove(j.reading)
}

// fetchTenant brings a tenant into its shard's cache, and then takes the job's step again.
func (d *dispatcher) fetchTenant(j *job, s *shard.Shard, tenant string) {
	d.reads.lookUp(j, func() bool { return s.FetchTenant(tenant) }, func(fetched bool) {
		if fetched {
			d.advance(j)
		} else {
			d.later(j, s.NotCaughtUp())
		}
	})
}
