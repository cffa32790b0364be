package shard

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/selfcheck"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// worker is the part of a replica that loads its state and applies commands. Its methods run off the loop, one at a time.
type worker struct {
	*shared
	work    workspace
	applier applier
}

// workspace is what loading, applying and settling keep from one batch to the next. They run on a worker, so the loop
// may touch it only in Loaded and Applied. At other times the loop has a copy of the state, which matches the store.
type workspace struct {
	state   *shardpb.State
	tenants *tenantCache
	census  census // as of the last batch
	// handoverBytes is the sum over the tenants. Creations are judged by it, so it follows each command, wherever a batch ends.
	handoverBytes int

	room      [2 << 10]byte // see scratch
	keyRoom   [256]byte     // see scratchKey
	entryRoom [2 << 10]byte // for an entry of the outbox, which only a leader keeps

	bloomFilter *bloomFilter // of idempotency records

	bankDictionaries *keyspace.Dictionaries

	holes *replica.Holes // see reassembled.go

	auditing bool    // see owed.go
	effects  written // see checksum.go

	batchRoom change  // for each batch in turn
	finished  *change // between Apply and Applied
}

// Load implements replica.StateMachine, as does Loaded.
func (s *worker) Load() error {
	s.work = workspace{state: &shardpb.State{}}
	s.applier.reset()
	c := s.change(storage.Batch{})
	c.From = s.group.Store()
	stored := c.Load(c.StateKey(), c.state)
	if !stored {
		c.state.ShardState = ownership.NewShardState(s.region)
	}
	c.shardState = c.state.ShardState
	s.applier.banks.openBank(c)
	holes, err := s.group.Holes()
	c.Check(err)
	if c.holes = holes; holes != nil && c.Err == nil {
		s.applier.recovery.beginReplay(c, !stored)
	}
	c.findLogEnds()
	if c.Err == nil && c.state.PreservedLog != "" {
		c.Check(s.group.PreserveLog(c.state.PreservedLog))
	}
	for _, lost := range c.state.LostEntries {
		c.setAsideCommands(lost)
	}
	if c.Err != nil {
		return fmt.Errorf("loading shard %d: %w", s.ID, c.Err)
	}
	return nil
}

// findLogEnds brings a stored state up to date, since it is not stored with every entry.
func (c *change) findLogEnds() {
	for _, origin := range []pb.Region{pb.East, pb.West} {
		log := c.state.ShardState.Log(origin)
		log.End = c.End(c.Log(origin), log.End)
	}
}

func (s *Shard) Loaded() {
	s.adoptState(true)
	s.backlog.load(s.state)
	s.showTenants()
	s.rebuildBloomFilters()
	s.publish()
}

// adoptState brings the loop's copy of the state up to date. That happens thousands of times a second, so unless
// the batch restated it, only what changes with every write is copied.
func (s *Shard) adoptState(restated bool) {
	from := s.work.state
	if restated {
		s.state, s.keys = from.CloneVT(), keyspace.BankOf(s.prefix, from)
		s.dictionaries = s.work.bankDictionaries
		return
	}
	a := s.state.ShardState
	a.Outbox.End, a.Inbox.End, a.UndoFloor = from.ShardState.Outbox.End, from.ShardState.Inbox.End, from.ShardState.UndoFloor
	a.Outbox.LastRequest, a.Inbox.LastRequest = from.ShardState.Outbox.LastRequest, from.ShardState.Inbox.LastRequest
	a.MetUnixMs = from.ShardState.MetUnixMs
	s.state.OwedBytes, s.state.KeysShared = from.OwedBytes, from.KeysShared
	if selfcheck.On() && !proto.Equal(s.state, from) {
		panic(fmt.Sprintf("a command changed the state and did not set restated:\n%v\n%v", s.state, from))
	}
}

// openBank turns to the bank that the state names, and reads its tenants. The Bloom filters let every key through
// until the loop has had them rebuilt.
func (bs *banks) openBank(c *change) {
	c.Keys = keyspace.BankOf(c.shard.prefix, c.state)
	c.bankDictionaries = keyspace.NewDictionaries(c.shard.library)
	c.Dictionaries = c.bankDictionaries
	bs.beginBank(c)
	c.loadTenants()
}

// beginBank readies the parts of the applier for the change's keys, and reads nothing.
func (bs *banks) beginBank(c *change) {
	bs.logs.tails = tails{outbox: tail{series: c.Log(c.here)}, inbox: tail{series: c.Log(c.here.Other())}, undo: tail{series: c.Undos()}}
	c.bloomFilter, bs.ledger.filed = &bloomFilter{partial: true}, &bloomFilter{partial: true}
}

// showTenants gives the workspace's cache to the loop and the readers. The store must already show the cache's bank.
// Otherwise a reader could fetch a row that a re-seed is about to add, and cache that the tenant does not exist.
func (s *Shard) showTenants() {
	s.group.SetJobBytes(max(s.work.handoverBytes, mostStepBytes(s.work.state)))
	if s.census = s.work.census; s.tenants.Load() != s.work.tenants {
		s.tenants.Store(s.work.tenants)
	}
}
