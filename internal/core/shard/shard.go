package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// proposalBits is how much of a proposal's ID counts, and wraps around. Far fewer proposals are ever pending.
const proposalBits = 24

// Shard is one replica of a shard. Its own methods run on the loop unless they say otherwise.
type Shard struct {
	shared
	worker
	readable

	// StepTenants, unless zero, replaces the constant of that name. It never changes.
	StepTenants uint32
	// FilterDelay is how much longer a Bloom filter takes to rebuild. It never changes.
	FilterDelay time.Duration

	observer Observer
	keys     keyspace.Keys // of the bank in use

	// The state, the census and the Bloom filter are the workspace's, as of the last batch that was committed.
	status             replica.Status
	state              *shardpb.State
	census             census
	idempotencyRecords *bloomFilter

	delivery *shardpb.Delivery // for the next proposal
	logged   uint64            // bytes, since it last proposed a tick

	dictionaries *keyspace.Dictionaries // of the bank in use
	reviews      []review               // the first is under way

	clock clockKeeper

	unapplied   map[string]unapplied // by tenant
	undelivered undeliveredWrites
	backlog     backlog
	// decisionsSentAt is where the outbox ended once this leader had last passed on lost decisions.
	decisionsSentAt uint64
	// purges is as in the view.
	purges uint64

	pending      map[uint64]func(Result)
	lastProposal uint64
	// A proposal is made in these, which spares the loop three allocations for each.
	proposalRoom [4 << 10]byte
	commitHeader shardpb.Command
	proposedFor  pb.TenantScope
}

// shared is the part of a replica that the loop, the worker and the readers all use. Each field either never changes,
// or is atomic.
type shared struct {
	ID uint32
	// DefaultMaxBytes, unless zero, is the quota of tenants that have none of their own.
	DefaultMaxBytes uint64
	// TrialBytes is the memory for trying the replays of one tenant (summary.go).
	TrialBytes int
	// ClusterLevel returns the feature level that this node knows to be in use. It must be safe from any goroutine.
	ClusterLevel func() release.Level

	m        machine.Machine
	group    *replica.Group
	region   pb.Region
	prefix   []byte
	proposer uint64 // random, and the high bits of the ID of each of this replica's proposals

	library        *compression.Library
	lastDictionary atomic.Uint64

	tenantMemory *TenantMemory
	// tenants is the workspace's cache, as of the last batch that was committed.
	tenants atomic.Pointer[tenantCache]

	// As with a tenant's rows, the store is always between these two views.
	behind, ahead atomic.Pointer[view]
	served        atomic.Uint64 // reads and proposals
	returning     atomic.Bool
}

// A replica finds all but the first of these by type assertion, and would silently do without one that did not fit.
var (
	_ replica.StateMachine  = (*Shard)(nil)
	_ replica.Auditor       = (*Shard)(nil)
	_ replica.Checksummer   = (*Shard)(nil)
	_ replica.Purger        = (*Shard)(nil)
	_ replica.Rescuer       = (*Shard)(nil)
	_ replica.StandInKeeper = (*Shard)(nil)
	_ replica.Summarizer    = (*Shard)(nil)
)

// Observer follows a node's shards, on the loop.
type Observer interface {
	// Applied tells of applied commands, with the entries that they added to the end of the outbox.
	Applied(s *Shard, appended [][]byte)
	// Changed tells of a new Status.
	Changed(s *Shard)
	// Closed tells that the replica is leaving the node.
	Closed(s *Shard)
}

// Result is what came of a command.
type Result struct {
	Response *pb.Response
	// Term is the shard's as the command was applied.
	Term ownership.Term
	// Offset, if not zero, is the entry of the outbox that the response rests on.
	Offset uint64
	// Elsewhere says that nothing was done, and the request must be routed again. Mostly, the other region owns the
	// tenant.
	Elsewhere bool
	// Tenants counts those that a move handed over.
	Tenants uint64
	// Unfinished says that it was a failback, and has more steps to take.
	Unfinished bool
	// LastOrder, for a move's dry run, is the last that the shard has carried out.
	LastOrder uint64
	// ReadBytes is how much the command had to read from the store, whether or not it then failed.
	ReadBytes int
	// WrittenBytes is how much it added to the store, for its records, its entry and its undo.
	WrittenBytes int
	// LoggedBytes is the part of that which went into a log.
	LoggedBytes int
	// Added is what a commit added to its tenant's size.
	Added keyspace.Size
	// Took is how long applying it took this replica, waits for the disk included.
	Took time.Duration
}

// New returns the state machine of a shard's group.
func New(m machine.Machine, group *replica.Group, observer Observer, library *compression.Library, memory *TenantMemory) *Shard {
	s := &Shard{
		shared: shared{
			ID: uint32(group.ID()), m: m, group: group, region: m.Self().Site.Region(), prefix: group.ID().Prefix(),
			tenantMemory: memory, proposer: m.Random()>>proposalBits | 1,
		},
		observer: observer, unapplied: map[string]unapplied{}, pending: map[uint64]func(Result){}, lastProposal: m.Random(),
	}
	s.worker.shared, s.readable.shared = &s.shared, &s.shared
	s.library, s.dictionaries, s.idempotencyRecords = library, keyspace.NewDictionaries(library), &bloomFilter{partial: true}
	s.lastDictionary.Store(s.lastProposal)
	s.Moments = NewMoments(m, 0)
	s.ClusterLevel = func() release.Level { return release.Newest }
	s.state = &shardpb.State{ShardState: ownership.NewShardState(s.region)}
	s.keys, s.undelivered.byTenant = keyspace.BankOf(s.prefix, s.state), map[string]undelivered{}
	s.tenants.Store(newTenantCache(s.keys, memory, 0))
	memory.shards.Add(1)
	s.ahead.Store(&view{})
	s.publish()
	return s
}

// Status returns the replica's standing in its Raft group.
func (s *Shard) Status() replica.Status { return s.status }

// Current reports whether the replica is current at an instant, and so may be read. Safe from any goroutine.
func (s *Shard) Current(now machine.Instant) bool { return s.group.Current(now) }

// Isolated reports whether this node is cut off from all of the shard's other nodes.
func (s *Shard) Isolated() bool { return s.group.Isolated() }

// Alone reports whether it hears none of them just now, which may be only a hiccup.
func (s *Shard) Alone() bool { return s.group.Alone() }

// MovedAway reports whether the shard is placed on other nodes. The replica's state then says nothing of its node or its region.
func (s *Shard) MovedAway() bool { return s.group.MovedAway() }

// SetReturning says whether the region is back from an outage, and still far behind on the other's tenants.
func (s *shared) SetReturning(returning bool) { s.returning.Store(returning) }

// AppliedIndex returns how far into its group's log the replica has got.
func (s *Shard) AppliedIndex() uint64 { return s.group.AppliedIndex() }

// Barrier calls done once this replica, the leader, has applied all that was committed before the call.
func (s *Shard) Barrier(done func(error)) { s.group.Barrier(done) }

// DiskFull reports whether this node's disk has no room to spare.
func (s *Shard) DiskFull() bool { return s.group.Pressure().DiskFull }

// Space returns what this replica, the leader, may still put on the shard's disks.
func (s *Shard) Space() replica.Space { return s.group.Space() }

// StoredBytes returns what the replica took on the disk about a second ago.
func (s *Shard) StoredBytes() int64 { return int64(s.group.StoredBytes()) }

// LedAt returns the latest instant at which this replica is known to have led, or zero.
func (s *Shard) LedAt() machine.Instant { return s.group.LedAt() }

// VotersMetAt returns an instant since which no other voter is known to have restarted.
func (s *Shard) VotersMetAt() machine.Instant { return s.group.VotersMetAt() }

// Processes returns a digest of the voters' boot IDs.
func (s *Shard) Processes() uint64 { return s.group.Processes() }

// Hurried reports whether a vouch for the region has lately found one of its voters silent.
func (s *Shard) Hurried() bool { return s.group.Hurried() }

// State returns the shard's state, which must not be changed or kept.
func (s *Shard) State() *shardpb.State { return s.state }

// ShardState is short for State().ShardState.
func (s *Shard) ShardState() *ownership.ShardState { return s.state.ShardState }

// Requests counts the reads and proposals that the replica has served. Safe from any goroutine.
func (s *shared) Requests() uint64 { return s.served.Load() }

// Propose replicates a command and calls done once with what came of it.
func (s *Shard) Propose(c *shardpb.Command, done func(Result)) {
	if e := s.decidesOnLostItem(c.GetResolve()); e != nil {
		done(refused(e))
		return
	}
	c.StepTenants = cmp.Or(s.StepTenants, StepTenants)
	if tenant, replays := replayedTenant(c); replays {
		c.LostDictionaries = s.lostDictionaries(tenant)
		done = s.noteUnapplied(tenant, unapplied{replays: 1}, done)
	}
	s.propose(c, nil, s.needOfCommand(c), done)
}

// propose takes a command in two parts, of which the second is encoded already. Protobuf reads two messages in a row as one.
func (s *Shard) propose(c *shardpb.Command, rest []byte, need replica.Need, done func(Result)) {
	s.served.Add(1)
	s.lastProposal++
	now, wall := s.m.Now(), s.m.Wall()
	c.Id, c.UnixMs = s.proposer<<proposalBits|s.lastProposal%(1<<proposalBits), wall.UnixMilli()
	c.CalendarAgreed, c.RestartId = s.group.CalendarAgreed(wall, now), s.group.HistoryTag()
	c.AfterSecondRelease = true
	c.Level = s.levelToAnnounce()
	c.LeadersState = s.stateToAlignWith()
	c.Delivery, s.delivery = s.delivery, nil
	c.DefaultMaxBytes = s.DefaultMaxBytes // Replicas must agree on it, even while their settings differ.
	s.clock.attach(c, now, s.status.RaftTerm)
	if len(s.state.TokenKey) == 0 { // Replicas must agree on the key, so it comes to them in a command.
		c.TokenKey = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.m.Random()), s.m.Random())
	}
	if err := s.replicate(c, rest, need); err != nil {
		done(refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d cannot take a write just now (%v); try again", s.ID, err)))
		return
	}
	s.clock.proposed(c, now)
	s.pending[c.Id] = done
}

// replicate hands a command to the group, which copies it.
func (s *Shard) replicate(c *shardpb.Command, rest []byte, need replica.Need) error {
	if c.GetBatch() != nil {
		return s.replicateBatch(c)
	}
	return s.group.ProposeNeeding(need, codec.Append(s.proposalRoom[:0], c), rest)
}

func refused(e *pb.Error) Result { return Result{Response: e.Response()} }

func (s *Shard) source(from storage.Reader) *source {
	return new(sourceOf(keyspace.Source{Keys: s.keys, From: from, Dictionaries: s.dictionaries, Level: s.Level()}))
}

// Changed implements replica.StateMachine.
func (s *Shard) Changed(status replica.Status) {
	was := s.status
	s.followClock()
	s.status = status
	s.publish()
	if was.Leading && (!status.Leading || status.RaftTerm != was.RaftTerm) {
		s.delivery = nil
		s.abandonProposals()
	}
	s.observer.Changed(s)
}

// Close does not wait for readers. One that is under way finds an interruption in the view, and discards what it read.
func (s *Shard) Close() {
	s.Changed(replica.Status{})
	s.observer.Closed(s)
	s.tenants.Store(newTenantCache(s.keys, s.tenantMemory, 0))
	s.census = census{}
	s.tenantMemory.shards.Add(-1)
}

func (s *Shard) abandonProposals() {
	pending := s.pending
	s.pending = map[uint64]func(Result){}
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		pending[id](refused(pb.Unknownf(pb.Code_CODE_UNAVAILABLE,
			"shard %d changed its leader during the write; retry with the same idempotency key", s.ID)))
	}
}

// Report describes the shard from its own state. The mirror adds what concerns the link.
func (s *Shard) Report() *pb.ShardStatus {
	a := s.ShardState()
	report := &pb.ShardStatus{
		Shard: s.ID, State: "serving", Term: ownership.Term(a.Term).Number(), RaftTerm: s.status.RaftTerm,
		Tenants: uint64(s.census.all), TenantsOwned: uint64(s.census.owned), TenantsAway: uint64(s.census.away),
		StrandedOpen: s.state.StrandedOpen - s.state.CreationsOpen, CreationsOpen: s.state.CreationsOpen,
		LossesOpen: openLosses(s.state.Losses), Alarm: s.state.Alarm,
		Ruler: ownership.Term(a.Term).Founder(), TakeoverId: a.TakeoverId, ExactTerm: a.Term, BacklogEvents: a.Outbox.End - s.KnownDelivered(),
		History: pb.HistoryName(s.History()), Bytes: uint64(max(s.census.bytes, 0)), Requests: s.Requests(),
	}
	if s.status.Leading {
		report.Leader, report.Stalled = s.m.Self().Name, s.group.Stalled()
		report.StrandedComplete = a.LedgerComplete() // A follower may have missed a whole takeover.
	}
	if a.Claimant == a.Region {
		report.TenantsOwned = report.Tenants
		report.TenantsAway = uint64(s.census.foreign)
	}
	report.HandoversPending = s.HandoversPending()
	switch {
	case a.Halted:
		report.State = "halted"
	case a.Phase > ownership.Phase_PHASE_UNDOING:
		report.State, report.TenantsOwned = "reseeding", 0
	case a.Phase == ownership.Phase_PHASE_UNDOING || a.CatchingUp():
		report.State, report.TenantsOwned = "rejoining", 0
	case a.Waiting || a.NeedsEpochBump || a.OutOfEpochs():
		report.State = "waiting"
	}
	return report
}

// History returns that of the shard's Raft group, or zero if none has begun. Safe from any goroutine.
func (s *shared) History() uint64 { return s.behind.Load().history }

// Lineage returns the histories that it descends from, and then that one. It must not be changed.
func (s *Shard) Lineage() []uint64 { return s.group.Lineage() }

// ServesOnlyUnderGrant implements replica.Grantee. See router/fence.go and mirror/grant.go.
func (*Shard) ServesOnlyUnderGrant() {}

// BeginHistory has the leader begin a new one, as after a power loss.
func (s *Shard) BeginHistory() { s.group.BeginHistory() }

// RestartSeen rises with each Restart that this replica has been through since it opened.
func (s *Shard) RestartSeen() uint64 { return s.group.RestartSeen() }
