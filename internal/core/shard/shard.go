package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Shard is one replica of a shard. Its own methods run on the loop unless they say otherwise.
type Shard struct {
	cache.Shared
	apply.Worker
	reads.Replica

	// StepTenants, unless zero, replaces the constant of that name. It never changes.
	StepTenants uint32
	// FilterDelay is how much longer a Bloom filter takes to rebuild. It never changes.
	FilterDelay time.Duration

	observer Observer
	keys     keyspace.Keys // of the bank in use

	// The state, the census and the Bloom filter are the workspace's, as of the last batch that was committed.
	status             replica.Status
	state              *shardpb.State
	census             cache.Census
	idempotencyRecords *cache.BloomFilter

	delivery *shardpb.Delivery // for the next proposal
	logged   uint64            // bytes, since it last proposed a tick

	dictionaries *keyspace.Dictionaries // of the bank in use
	reviews      []apply.Review         // the first is under way

	clock clockKeeper

	unapplied   map[string]unapplied // by tenant
	decisions   decisionCounts
	undelivered undeliveredWrites
	backlog     backlog
	// decisionsSentAt is where the outbox ended once this leader had last passed on lost decisions.
	decisionsSentAt uint64
	// purges is as in the view.
	purges uint64
	// itemOpenings counts the batches that may have given the ledger an open item.
	itemOpenings uint64

	pending      map[uint64]func(Result)
	lastProposal uint64
	// A proposal is made in these, which spares the loop three allocations for each.
	proposalRoom [4 << 10]byte
	commitHeader shardpb.Command
	proposedFor  pb.TenantScope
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
	// BeganProposing tells that Proposing is about to be true.
	BeganProposing(s *Shard)
	// Changed tells of a new Status.
	Changed(s *Shard)
	// Closed tells that the replica is leaving the node.
	Closed(s *Shard)
}

// Result is what came of a command.
type Result = apply.Result

// New returns the state machine of a shard's group.
func New(m machine.Machine, group *replica.Group, observer Observer, library *compression.Library, memory *cache.TenantMemory) *Shard {
	s := &Shard{
		Shared: cache.Shared{
			ID: uint32(group.ID()), M: m, Group: group, Region: m.Self().Site.Region(), Prefix: group.ID().Prefix(),
			TenantMemory: memory, Proposer: m.Random()>>apply.ProposalBits | 1,
		},
		observer: observer, unapplied: map[string]unapplied{}, pending: map[uint64]func(Result){}, lastProposal: m.Random(),
	}
	s.Worker.Shared, s.Replica.Shared = &s.Shared, &s.Shared
	s.Library, s.dictionaries, s.idempotencyRecords = library, keyspace.NewDictionaries(library), &cache.BloomFilter{Partial: true}
	s.LastDictionary.Store(s.lastProposal)
	s.Moments = reads.NewMoments(m, 0)
	s.ClusterLevel = func() release.Level { return release.Newest }
	s.state = &shardpb.State{ShardState: ownership.NewShardState(s.Region)}
	s.keys, s.undelivered.byTenant = keyspace.BankOf(s.Prefix, s.state), map[string]undelivered{}
	s.Tenants.Store(cache.NewTenants(s.keys, memory, 0))
	memory.Shards.Add(1)
	s.Ahead.Store(&cache.View{})
	s.publish()
	return s
}

// Status returns the replica's standing in its Raft group.
func (s *Shard) Status() replica.Status { return s.status }

// Current reports whether the replica is current at an instant, and so may be read. Safe from any goroutine.
func (s *Shard) Current(now machine.Instant) bool { return s.Group.Current(now) }

// CurrentAsOf returns an instant by which the shard had committed nothing that the replica lacks, or zero.
func (s *Shard) CurrentAsOf() machine.Instant { return s.Group.CurrentAsOf() }

// Isolated reports whether this node is cut off from all of the shard's other nodes.
func (s *Shard) Isolated() bool { return s.Group.Isolated() }

// Alone reports whether it hears none of them just now, which may be only a hiccup.
func (s *Shard) Alone() bool { return s.Group.Alone() }

// MovedAway reports whether the shard is placed on other nodes. The replica's state then says nothing of its node or its region.
func (s *Shard) MovedAway() bool { return s.Group.MovedAway() }

// AppliedIndex returns how far into its group's log the replica has got.
func (s *Shard) AppliedIndex() uint64 { return s.Group.AppliedIndex() }

// Barrier calls done once this replica, the leader, has applied all that was committed before the call.
func (s *Shard) Barrier(done func(error)) { s.Group.Barrier(done) }

// DiskFull reports whether this node's disk has no room to spare.
func (s *Shard) DiskFull() bool { return s.Group.Pressure().DiskFull }

// Space returns what this replica, the leader, may still put on the shard's disks.
func (s *Shard) Space() replica.Space { return s.Group.Space() }

// StoredBytes returns what the replica took on the disk about a second ago.
func (s *Shard) StoredBytes() int64 { return int64(s.Group.StoredBytes()) }

// LedAt returns the latest instant at which this replica is known to have led, and by which the shard had committed
// nothing that its state lacks. It is zero if there is none.
func (s *Shard) LedAt() machine.Instant { return s.Group.AppliedAsOf() }

// Proposing reports whether some command has been proposed, and is yet to be applied.
func (s *Shard) Proposing() bool { return len(s.pending) > 0 }

// VotersMetAt returns an instant since which no other voter is known to have restarted.
func (s *Shard) VotersMetAt() machine.Instant { return s.Group.VotersMetAt() }

// Processes returns a digest of the voters' boot IDs.
func (s *Shard) Processes() uint64 { return s.Group.Processes() }

// Hurried reports whether a vouch for the region has lately found one of its voters silent.
func (s *Shard) Hurried() bool { return s.Group.Hurried() }

// State returns the shard's state, which must not be changed or kept.
func (s *Shard) State() *shardpb.State { return s.state }

// ShardState is short for State().ShardState.
func (s *Shard) ShardState() *ownership.ShardState { return s.state.ShardState }

// Propose replicates a command and calls done once with what came of it.
func (s *Shard) Propose(c *shardpb.Command, done func(Result)) {
	if e := s.decidesOnLostItem(c.GetResolve()); e != nil {
		done(apply.Refused(e))
		return
	}
	c.StepTenants = cmp.Or(s.StepTenants, apply.StepTenants)
	if tenant, replays := replayedTenant(c); replays {
		c.LostDictionaries = s.lostDictionaries(tenant)
		done = s.noteUnapplied(tenant, unapplied{replays: 1}, s.decisions.count(tenant, done))
	}
	s.propose(c, nil, s.needOfCommand(c), done)
}

// propose takes a command in two parts, of which the second is encoded already. Protobuf reads two messages in a row as one.
func (s *Shard) propose(c *shardpb.Command, rest []byte, need replica.Need, done func(Result)) {
	s.Served.Add(1)
	s.lastProposal++
	now, wall := s.M.Now(), s.M.Wall()
	c.Id, c.UnixMs = s.Proposer<<apply.ProposalBits|s.lastProposal%(1<<apply.ProposalBits), wall.UnixMilli()
	c.CalendarAgreed, c.RestartId = s.Group.CalendarAgreed(wall, now), s.Group.HistoryTag()
	c.AfterSecondRelease = true
	c.Level = s.levelToAnnounce()
	c.LeadersState = s.stateToAlignWith()
	c.Delivery, s.delivery = s.delivery, nil
	c.DefaultMaxBytes = s.DefaultMaxBytes // Replicas must agree on it, even while their settings differ.
	s.clock.attach(c, now, s.status.RaftTerm)
	if len(s.state.TokenKey) == 0 { // Replicas must agree on the key, so it comes to them in a command.
		c.TokenKey = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.M.Random()), s.M.Random())
	}
	if err := s.replicate(c, rest, need); err != nil {
		done(apply.Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d cannot take a write just now (%v); try again", s.ID, err)))
		return
	}
	s.clock.proposed(c, now)
	if !s.Proposing() {
		s.observer.BeganProposing(s)
	}
	s.pending[c.Id] = done
}

// replicate hands a command to the group, which copies it.
func (s *Shard) replicate(c *shardpb.Command, rest []byte, need replica.Need) error {
	if c.GetBatch() != nil {
		return s.replicateBatch(c)
	}
	return s.Group.ProposeNeeding(need, codec.Append(s.proposalRoom[:0], c), rest)
}

func (s *Shard) source(from storage.Reader) *rules.Source {
	return new(rules.SourceOf(keyspace.Source{Keys: s.keys, From: from, Dictionaries: s.dictionaries, Level: s.Level()}))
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
	s.Tenants.Store(cache.NewTenants(s.keys, s.TenantMemory, 0))
	s.census = cache.Census{}
	s.TenantMemory.Shards.Add(-1)
}

func (s *Shard) abandonProposals() {
	pending := s.pending
	s.pending = map[uint64]func(Result){}
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		pending[id](apply.Refused(pb.Unknownf(pb.Code_CODE_UNAVAILABLE,
			"shard %d changed its leader during the write; retry with the same idempotency key", s.ID)))
	}
}

// Report describes the shard from its own state. The mirror adds what concerns the link.
func (s *Shard) Report() *pb.ShardStatus {
	a := s.ShardState()
	report := &pb.ShardStatus{
		Shard: s.ID, State: "serving", Term: ownership.Term(a.Term).Number(), RaftTerm: s.status.RaftTerm,
		Tenants: uint64(s.census.All), TenantsOwned: uint64(s.census.Owned), TenantsAway: uint64(s.census.Away),
		StrandedOpen: s.state.StrandedOpen - s.state.CreationsOpen, CreationsOpen: s.state.CreationsOpen,
		LossesOpen: apply.OpenLosses(s.state.Losses), Alarm: s.state.Alarm,
		Ruler: ownership.Term(a.Term).Founder(), TakeoverId: a.TakeoverId, ExactTerm: a.Term, BacklogEvents: a.Outbox.End - s.KnownDelivered(),
		History: pb.HistoryName(s.History()), Bytes: uint64(max(s.census.Bytes, 0)), Requests: s.Requests(),
	}
	if s.status.Leading {
		report.Leader, report.Stalled = s.M.Self().Name, s.Group.Stalled()
		// A follower may have missed a whole takeover.
		report.StrandedComplete = a.LedgerComplete() && s.state.SettleFrom == nil
	}
	if a.Claimant == a.Region {
		report.TenantsOwned = report.Tenants
		report.TenantsAway = uint64(s.census.Foreign)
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

// Lineage returns the histories that it descends from, and then that one. It must not be changed.
func (s *Shard) Lineage() []uint64 { return s.Group.Lineage() }

// ServesOnlyUnderGrant implements replica.Grantee. See router/fence.go and mirror/grant.go.
func (*Shard) ServesOnlyUnderGrant() {}

// BeginHistory has the leader begin a new one, as after a power loss.
func (s *Shard) BeginHistory() { s.Group.BeginHistory() }

// RestartSeen rises with each Restart that this replica has been through since it opened.
func (s *Shard) RestartSeen() uint64 { return s.Group.RestartSeen() }

// levelToAnnounce returns the level for a command's field, which is zero if the shard has that level already.
func (s *Shard) levelToAnnounce() uint32 {
	if level := s.ClusterLevel(); level > apply.LevelOf(s.state) {
		return uint32(level)
	}
	return 0
}
