package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/packing"
	"tidewell.dev/homeport/internal/core/replica"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Shard is one copy of a shard. Its methods run on the loop unless they say otherwise.
type Shard struct {
	ID uint32
	// DefaultMaxBytes, unless zero, is the quota of tenants that have none of their own. It never changes.
	DefaultMaxBytes uint64

	m        machine.Machine
	group    *replica.Group
	observer Observer
	region   pb.Region
	keys     keys // of the bank in use

	status  replica.Status
	state   *shardpb.State
	tenants tenants
	tails   tails
	applied *change // between Apply and Applied
	scratch [2 << 10]byte

	waiting   waiting
	unsettled bool              // the store lacks some undo, or the floor
	delivery  *shardpb.Delivery // for the next proposal

	sieve  *sieve // of receipts
	filed  *sieve // of namesakes
	logged uint64 // bytes, since it last proposed a tick

	dictionaries dictionaries
	trainer      trainer

	pending      map[uint64]func(Result)
	lastProposal uint64

	// As with a tenant's rows, the store is always between these two views.
	behind, ahead atomic.Pointer[view]
	// open is held by readers off the loop, so that the store outlives them.
	open     sync.RWMutex
	requests atomic.Uint64
}

// Observer follows a node's shards, on the loop.
type Observer interface {
	// Applied tells of applied commands, with the entries that they added to the end of the outbox.
	Applied(s *Shard, appended [][]byte)
	// Changed tells of a new Status.
	Changed(s *Shard)
	// Closed tells that the copy is leaving the node.
	Closed(s *Shard)
}

// Result is what came of a command.
type Result struct {
	Response *pb.Response
	// Term is the shard's as the command was applied.
	Term ownership.Term
	// Offset, if not zero, is the entry of the outbox that the response rests on.
	Offset uint64
	// Elsewhere says that the other region owns the tenant, and nothing was done.
	Elsewhere bool
	// Tenants counts those that a move handed over.
	Tenants uint64
	// ReadBytes is how much the command had to read from the store, whether or not it then failed.
	ReadBytes int
}

// New returns the state machine of a shard's group.
func New(m machine.Machine, group *replica.Group, observer Observer, library *packing.Library) *Shard {
	s := &Shard{
		ID: uint32(group.ID()), m: m, group: group, observer: observer,
		region: m.Self().Site.Region(), keys: keys{prefix: group.ID().Prefix()},
		pending: map[uint64]func(Result){}, lastProposal: m.Random() >> 1,
	}
	s.state = &shardpb.State{Account: ownership.NewAccount(s.region)}
	s.selectBank()
	s.dictionaries.library, s.tenants.seed = library, m.Self().Life
	s.tenants.clear()
	s.ahead.Store(&view{})
	s.publish()
	return s
}

// Status returns the copy's standing in its Raft group.
func (s *Shard) Status() replica.Status { return s.status }

// AppliedIndex returns how far into its group's log the copy has got.
func (s *Shard) AppliedIndex() uint64 { return s.group.AppliedIndex() }

// Barrier calls done once this copy, the leader, has applied all that was committed before the call.
func (s *Shard) Barrier(done func(error)) { s.group.Barrier(done) }

// DiskFull reports whether this node's disk has no room to spare.
func (s *Shard) DiskFull() bool { return s.group.Pressure().DiskFull }

// LedAt returns the latest instant at which this replica is known to have led, or zero.
func (s *Shard) LedAt() machine.Instant { return s.group.LedAt() }

// State returns the shard's state, which must not be changed or kept.
func (s *Shard) State() *shardpb.State { return s.state }

// Account is short for State().Account.
func (s *Shard) Account() *ownership.Account { return s.state.Account }

// Requests counts the reads and proposals that the copy has served. Safe from any goroutine.
func (s *Shard) Requests() uint64 { return s.requests.Load() }

// Owner returns the region that may write a tenant, or create it, and the tenant's epoch, which is
// zero if it does not exist.
func (s *Shard) Owner(tenant string) (pb.Region, uint64) {
	return s.tenants.authority(tenant).owner, s.tenants.current(tenant).epoch
}

// Propose replicates a command and calls done once with what came of it.
func (s *Shard) Propose(c *shardpb.Command, done func(Result)) { s.propose(c, nil, done) }

// propose takes a command in two parts, of which the second is encoded already. Protobuf reads two messages in a row as one.
func (s *Shard) propose(c *shardpb.Command, rest []byte, done func(Result)) {
	s.requests.Add(1)
	s.lastProposal++
	c.Id, c.UnixMs = s.lastProposal, s.m.Wall().UnixMilli()
	c.Delivery, s.delivery = s.delivery, nil
	if len(s.state.TokenKey) == 0 { // Replicas must agree on the key, so it comes to them in a command.
		c.TokenKey = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.m.Random()), s.m.Random())
	}
	if err := s.group.Propose(codec.Encode(c), rest); err != nil {
		done(refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d cannot take a write just now (%v); try again", s.ID, err)))
		return
	}
	s.pending[c.Id] = done
}

func refused(e *pb.Error) Result { return Result{Response: e.Response()} }

// Load implements replica.StateMachine, as do the methods below.
func (s *Shard) Load() error {
	src := s.source(s.group.Store())
	s.state, s.waiting, s.unsettled = &shardpb.State{}, waiting{}, false
	if !src.load(s.keys.stateKey(), s.state) {
		s.state.Account = ownership.NewAccount(s.region)
	}
	src.keys = s.selectBank()
	for _, origin := range []pb.Region{pb.East, pb.West} {
		log := s.Account().Log(origin)
		log.End = src.end(s.keys.log(origin), log.End)
	}
	s.tenants.reload(src, s.ID, s.region)
	s.rebuildSieves()
	s.publish()
	if src.err != nil {
		return fmt.Errorf("loading shard %d: %w", s.ID, src.err)
	}
	return nil
}

// selectBank points the shard at the bank that its state names, and returns that bank's keys.
func (s *Shard) selectBank() keys {
	if s.keys.bank = 0; s.state.SecondBank {
		s.keys.bank = secondBank
	}
	s.tails = tails{outbox: tail{series: s.keys.log(s.region)}, inbox: tail{series: s.keys.log(s.region.Other())}, undo: tail{series: s.keys.undos()}}
	return s.keys
}

func (s *Shard) source(from keyspace.Reader) *source {
	return &source{keys: s.keys, from: from, dictionaries: &s.dictionaries}
}

func (s *Shard) Changed(status replica.Status) {
	was := s.status
	s.status = status
	s.publish()
	if was.Leading && (!status.Leading || status.RaftTerm != was.RaftTerm) {
		s.delivery = nil
		s.abandonProposals()
	}
	s.observer.Changed(s)
}

func (s *Shard) Close() {
	s.Changed(replica.Status{})
	s.observer.Closed(s)
	s.open.Lock()
	defer s.open.Unlock()
	s.tenants.clear()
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
	a := s.Account()
	report := &pb.ShardStatus{
		Shard: s.ID, State: "serving", Term: ownership.Term(a.Term).Number(), RaftTerm: s.status.RaftTerm,
		Tenants: uint64(s.tenants.all), TenantsOwned: uint64(s.tenants.owned), TenantsAway: uint64(s.tenants.away),
		StrandedOpen: s.state.StrandedOpen - s.state.CreationsOpen, CreationsOpen: s.state.CreationsOpen,
		StrandedComplete: a.LedgerComplete(), LossesOpen: openLosses(s.state.Losses), Alarm: s.state.Alarm,
		Ruler: ownership.Term(a.Term).Founder(), BacklogEvents: a.Outbox.End - a.UndoFloor,
	}
	if s.status.Leading {
		report.Leader = s.m.Self().Name
	}
	switch {
	case a.Halted:
		report.State = "halted"
	case a.Phase > ownership.Phase_PHASE_UNDOING:
		report.State, report.TenantsOwned = "reseeding", 0
	case a.Phase == ownership.Phase_PHASE_UNDOING || a.CatchingUp():
		report.State, report.TenantsOwned = "rejoining", 0
	case a.Waiting:
		report.State = "waiting"
	}
	return report
}
