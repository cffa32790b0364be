// Package mirror is the link between the regions. For each shard that this node leads it keeps a
// stream to the shard's peer shard: the leader of the same shard in the other region.
//
// A stream ships the outbox and feeds the inbox, carries remote writes, and proposes
// whatever the peer shard's state or the region's standing calls for: a takeover, the steps of a rejoin,
// a re-seed, a trim. It decides nothing. Every proposal is judged again where it is applied, so a
// stream may be wrong, late or one of two, and all its state is lost without harm with its leadership.
//
// It also proposes the rest of a leader's upkeep (upkeep.go), though that has nothing to do with the link: the
// expiry of records (expiry.go), purges, and the steps that build an index.
//
// Streams whose peer shards are on one node share that node's envelopes, heartbeats and timers, and an idle one
// rests (rest.go). Every replica, whether it leads or not, keeps the lag probes that its lag is measured by (lag.go).
package mirror

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// heartbeatPeriod is how often a stream looks around, and an idle pair of nodes exchanges heartbeats.
	heartbeatPeriod = 50 * time.Millisecond
	// A peer shard that has been quiet for searchAfter is looked for among the shard's other replicas, and
	// one quiet for limits.PeerShardLostAfter is sent nothing. That is sooner than a region reports the link down.
	searchAfter = 400 * time.Millisecond
)

// Config is how much of the logs to keep.
type Config struct {
	// Retention is the replay window.
	Retention time.Duration
	// RetentionBeforeUpgrade holds below feature level 4, where a long one makes each shard's state large.
	RetentionBeforeUpgrade time.Duration
	// BudgetBytes is the disk that this node's outboxes may take for the sake of a deposed region.
	BudgetBytes uint64
	// WindowBytes is what the node's streams together may have in flight, though each may always have a little.
	WindowBytes int
	// LargeBatchBytes, unless zero, bounds the large batches that the node has in flight.
	LargeBatchBytes int
	// UndoStepEntries is set by the simulator, whose runs strand too little to fill the usual step.
	UndoStepEntries uint32
	// LongestTick is set by the simulator, whose clocks leap ahead to age a shard.
	LongestTick time.Duration
	// SnapshotPieceBytes is set by the simulator too, whose shards would fit in one piece of the usual size.
	SnapshotPieceBytes int
	// ActsLarge is the replicas' setting of that name.
	ActsLarge bool
}

// Mirror is one node's end of the link. It runs on the loop.
type Mirror struct {
	m         machine.Machine
	config    Config
	region    pb.Region
	geography directory.Geography
	lease     *lease.Service
	admission *admission.Control
	// ServeRemote carries out the writes that the other region forwards.
	ServeRemote func(w RemoteWrite, answer func(RemoteOutcome))
	// Reconciled tells that a shard has just become Linked.
	Reconciled func(shard uint32)
	// Audit has the audit trail count the stranded writes that went with a tenant.
	Audit func(tenant string, writes uint64, done func(recorded bool))
	// CallRoll has the shards that this node leads find out whether they still do.
	CallRoll func()
	// Rescuing returns the groups of which this node has writes that are yet to be filed in the ledger.
	Rescuing func() []replica.GroupID
	// Keeping returns those of which it has files that may have such writes, and that it cannot read.
	Keeping func() []replica.GroupID
	// Level returns the feature level that is in use.
	Level func() release.Level
	// Disk is told how much room a rejoin would need.
	Disk Disk
	// remoteKeeping has until when a node of the other region is taken to have such files, by shard.
	remoteKeeping map[uint32]machine.Instant

	envelopeRoom [envelopeBytes / 2]byte // in which the usual envelope is encoded

	pace
	lagProbesAsked machine.Instant
	lagProbesPart  uint32         // that was last asked for
	leaders        map[string]int // how many of the replicas follow each node
	sharers        sharing
	replicas       map[uint32]*lagProbes  // of the shards on this node
	rota           *rota.Rota[*lagProbes] // of the same
	standing       lease.Standing         // at the last heartbeat
	lastRest       uint64                 // the number that a beat was last given
	heldBytes      int                    // of the batches that are accepted and not yet proposed, which no replica knows of
	streams        []*stream              // by shard number
	peers          []*peer
	readers        readers
	awaitingLarge  []*stream    // see largebatches.go
	slowEntryAt    atomic.Int64 // an Instant; see arriving.go
	stopping       bool
	draining       bool // it waits for a turn of spare capacity
	steppingLeast  bool // the shard with least to undo has a step under way
	// stepsAsked counts the steps that have waited for a turn.
	stepsAsked  uint64
	backlogs    backlogs
	sendingPace sendingPace
	entryCost   entryCost
	account     account
	// failedUntil has the shards that have lately stalled while this node led them.
	failedUntil map[pairing]machine.Instant
	bodies      bodies
	forecast    forecast
	trial       drainTrial
	outrun      bool            // some replica is
	crowded     bool            // since then, its backlog has moved or a read has gone unanswered
	readsBegan  machine.Instant // when the node first passed a read on since it fell far behind, or zero
	remote      *call.Line[mirrorpb.RemoteWrite, mirrorpb.RemoteAnswer, *mirrorpb.RemoteWrite, *mirrorpb.RemoteAnswer]
	uploads     *call.Line[mirrorpb.RemoteBody, mirrorpb.RemoteBodyAck, *mirrorpb.RemoteBody, *mirrorpb.RemoteBodyAck]
	seeds       *call.Line[mirrorpb.SeedQuestion, mirrorpb.SeedAnswer, *mirrorpb.SeedQuestion, *mirrorpb.SeedAnswer]
	near        *call.Line[mirrorpb.LagProbesQuestion, mirrorpb.LagProbesAnswer, *mirrorpb.LagProbesQuestion, *mirrorpb.LagProbesAnswer]
}

// New starts a node's end of the link.
func New(m machine.Machine, geography directory.Geography, holder *lease.Service, control *admission.Control, config Config) *Mirror {
	mr := &Mirror{
		m: m, config: config, region: m.Self().Site.Region(), geography: geography, lease: holder, admission: control,
		replicas: map[uint32]*lagProbes{}, failedUntil: map[pairing]machine.Instant{}, readers: readers{m: m},
		remoteKeeping: map[uint32]machine.Instant{}, leaders: map[string]int{},
	}
	mr.rota, mr.lastRest = rota.New[*lagProbes](int(longestRest/heartbeatPeriod), restBeats, config.ActsLarge), m.Self().BootID
	mr.heartbeats = 1 // Full ones then go out with the replicas' heartbeats.
	holder.SetClaimant(mr)
	mr.near = call.NewLine(m, machine.TopicLagProbes, mr.showLagProbes)
	mr.remote = call.NewLine(m, machine.TopicRemoteWrite, mr.receiveRemoteWrite)
	mr.bodies = bodies{m: m, byID: map[uint64]storedBody{}, memory: quota.NewMemory(storedBodyBytes)}
	mr.uploads = call.NewLine(m, machine.TopicRemoteBody, mr.bodies.store)
	mr.seeds = call.NewLine(m, machine.TopicSeed, mr.serveSeed)
	machine.Receive(m, machine.TopicParcel, mr.receiveParcel)
	m.Handle(machine.TopicMirror, mr.receiveEntries)
	m.Handle(machine.TopicMirrorBeat, mr.receive)
	m.Handle(machine.TopicArriving, mr.noteArriving)
	machine.Every(m, heartbeatPeriod, mr.beginHeartbeat)
	machine.Every(m, probePeriod, mr.probe)
	return mr
}

func (mr *Mirror) find(id uint32) (int, bool) {
	return slices.BinarySearchFunc(mr.streams, id, func(s *stream, id uint32) int { return cmp.Compare(s.shard.ID, id) })
}

// stream returns a shard's stream, or nil if this node does not lead it.
func (mr *Mirror) stream(id uint32) *stream {
	if k := mr.replicas[id]; k != nil {
		return k.stream
	}
	return nil
}

// Opened tells of a new replica of a shard on this node.
func (mr *Mirror) Opened(sh *shard.Shard) {
	k := &lagProbes{shard: sh, opened: mr.m.Now()}
	k.seat = mr.rota.Add(sh.ID, k)
	mr.replicas[sh.ID] = k
	mr.account.counts = slices.Insert(mr.account.counts, k.seat.Index(), roomCounts{})
	mr.lease.AskForGrants()
}

// Closed implements shard.Observer, as do Changed and Applied.
func (mr *Mirror) Closed(sh *shard.Shard) {
	k := mr.replicas[sh.ID]
	if k.stream != nil {
		k.stream.endRest()
	}
	mr.noteLeader(k, "")
	mr.account.counts = slices.Delete(mr.account.counts, k.seat.Index(), k.seat.Index()+1)
	mr.rota.Remove(k.seat)
	delete(mr.replicas, sh.ID)
}

func (mr *Mirror) Changed(sh *shard.Shard) {
	mr.replicas[sh.ID].unsettle()
	mr.noteLeader(mr.replicas[sh.ID], sh.Status().Leader)
	i, had := mr.find(sh.ID)
	if had {
		s := mr.streams[i]
		if sh.Status().Leading && sh.Status().RaftTerm == s.raftTerm {
			return
		}
		mr.streams = slices.Delete(mr.streams, i, i+1)
		s.end()
	}
	if sh.Status().Leading {
		s := newStream(mr, sh)
		mr.streams = slices.Insert(mr.streams, i, s)
		s.greet()
		if !s.granted() {
			mr.lease.AskForGrants()
		}
	}
}

func (mr *Mirror) Applied(sh *shard.Shard, appended [][]byte) {
	k := mr.replicas[sh.ID]
	k.stir()
	if k.stream != nil {
		k.stream.applied(appended)
	}
}

func (mr *Mirror) heartbeat() {
	standing := mr.lease.Standing()
	due := mr.beginBeat(standing)
	var streams []*stream
	for _, k := range due {
		k.noticeRestart(mr.m.Now())
		k.followRecovery()
		k.watchSeedRoom()
		mr.followRestarts(k)
		mr.expireWords(k, standing)
		if k.stream != nil {
			streams = append(streams, k.stream)
		}
	}
	for _, s := range streams {
		s.followChorus()
		s.heartbeat(standing)
		if s.eager() {
			mr.beEager()
		}
	}
	mr.tellStuck(due)
	mr.tellRescuing()
	mr.tellKeeping()
	mr.grantLarge()
	mr.keepAccount(due, streams, standing)
	mr.tellLag(streams)
	now := mr.m.Now()
	mr.followCatchUp(due, now)
	mr.tellBacklog(streams, now)
	mr.watchOutrun(due, streams, now)
	for _, k := range due {
		k.reviewRest(mr, now)
	}
	mr.peers = slices.DeleteFunc(mr.peers, func(p *peer) bool { return !p.heartbeat() })
}

// Linked reports whether this node leads a shard and can exchange entries with its peer shard.
func (mr *Mirror) Linked(id uint32) bool {
	s := mr.stream(id)
	return s != nil && s.flowing()
}

// Report describes a replica: its own lag, and the rest of what concerns the link if this node leads it.
func (mr *Mirror) Report(sh *shard.Shard) *pb.ShardStatus {
	report, a := sh.Report(), sh.ShardState()
	k, now := mr.replicas[sh.ID], mr.m.Now()
	lag := k.lag(now)
	report.LagSeconds = lag.Seconds()
	report.CatchingUp = k.catchingUp()
	report.CatchUpSeconds = mr.catchUpTime(k.stream, lag).Seconds()
	report.DrainingSeconds = k.draining(now).Seconds()
	if s := k.stream; s != nil {
		s.reportLogReach(report)
		report.Linked = s.heardWithin(limits.PeerShardLostAfter)
		report.BacklogEvents = a.Outbox.End - min(s.delivered, a.Outbox.End)
		report.MissingEvents = s.missing()
		report.Settled, report.StrandedComplete = s.settled(), report.StrandedComplete && !s.mayLackItems()
		if !s.flowing() {
			report.TenantsInTransit, report.TenantsInTransitNames = sh.InTransit(s.arrived())
		}
	}
	return report
}
