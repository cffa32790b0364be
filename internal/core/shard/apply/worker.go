package apply

import (
	"fmt"
	"math"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Worker is the part of a replica that loads its state and applies commands. Its methods run off the loop, one at a time.
type Worker struct {
	*cache.Shared
	Work    Workspace
	applier Applier
}

// Workspace is what loading, applying and settling keep from one batch to the next. They run on a worker, so the loop
// may touch it only in Loaded and Applied. At other times the loop has a copy of the state, which matches the store.
type Workspace struct {
	State   *shardpb.State
	Tenants *cache.Tenants
	Census  cache.Census // as of the last batch
	// HandoverBytes is the sum over the tenants. Creations are judged by it, so it follows each command, wherever a batch ends.
	HandoverBytes int

	room      [2 << 10]byte // see scratch
	keyRoom   [256]byte     // see scratchKey
	entryRoom [2 << 10]byte // for an entry of the outbox, which only a leader keeps

	BloomFilter *cache.BloomFilter // of idempotency records

	BankDictionaries *keyspace.Dictionaries

	indexRoom indexRoom

	ahead lookahead

	holes *repair.Holes // see damage_reassembled.go

	auditing bool    // see rescue_owed.go
	Effects  written // see checksum.go

	batchRoom Change  // for each batch in turn
	Finished  *Change // between Apply and Applied
}

// Load implements replica.StateMachine, as does Loaded.
func (s *Worker) Load() error {
	s.Work = Workspace{State: &shardpb.State{}}
	s.applier.Reset()
	c := s.BeginChange(storage.Batch{})
	c.From = s.Group.Store()
	stored := c.Load(c.StateKey(), c.State)
	if !stored {
		c.State.ShardState = ownership.NewShardState(s.Region)
	}
	c.ShardState = c.State.ShardState
	s.applier.Banks.openBank(c)
	holes, err := s.Group.Holes()
	c.Check(err)
	if c.holes = holes; holes != nil && c.Err == nil {
		s.applier.recovery.beginReplay(c, !stored)
	}
	c.FindLogEnds()
	if c.Err == nil && c.State.PreservedLog != "" {
		c.Check(s.Group.PreserveLog(c.State.PreservedLog))
	}
	for _, lost := range c.State.LostEntries {
		c.setAsideCommands(lost)
	}
	if c.Err != nil {
		return fmt.Errorf("loading shard %d: %w", s.ID, c.Err)
	}
	return nil
}

// FindLogEnds brings a stored state up to date, since it is not stored with every entry.
func (c *Change) FindLogEnds() {
	for _, origin := range []pb.Region{pb.East, pb.West} {
		log := c.State.ShardState.Log(origin)
		log.End = c.End(c.Log(origin), log.End)
	}
}

// openBank turns to the bank that the state names, and reads its tenants. The Bloom filters let every key through
// until the loop has had them rebuilt.
func (bs *banks) openBank(c *Change) {
	c.Keys = keyspace.BankOf(c.Shard.Prefix, c.State)
	c.BankDictionaries = keyspace.NewDictionaries(c.Shard.Library)
	c.Dictionaries = c.BankDictionaries
	bs.BeginBank(c)
	c.loadTenants()
}

// BeginBank readies the parts of the applier for the change's keys, and reads nothing.
func (bs *banks) BeginBank(c *Change) {
	bs.logs.tails = tails{outbox: tail{series: c.Log(c.Here)}, inbox: tail{series: c.Log(c.Here.Other())}, undo: tail{series: c.Undos()}}
	c.BloomFilter, bs.ledger.filed = &cache.BloomFilter{Partial: true}, &cache.BloomFilter{Partial: true}
}

// UseBloomFilters is for the loop, between two batches.
func (s *Worker) UseBloomFilters(idempotencyRecords, filed *cache.BloomFilter) {
	s.Work.BloomFilter, s.applier.ledger.filed = idempotencyRecords, filed
}

// coolLogs names the entries that both regions have. They are as large as their records, and only a reader of a log
// who is far behind will ask for them.
func (s *Worker) coolLogs(b storage.Batch) {
	state := s.Work.State
	if state.GetShardState() == nil {
		return // It has not been loaded.
	}
	outbox := keyspace.BankOf(s.Prefix, state).Log(s.Region)
	inbox := keyspace.BankOf(s.Prefix, state).Log(s.Region.Other())
	b.Cool(
		engine.Range{Start: outbox.Key(0), End: outbox.Key(state.ShardState.UndoFloor + 1)},
		engine.Range{Start: inbox.Key(0), End: inbox.Key(math.MaxUint64)})
}
