package apply

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Change is one batch of commands being applied to a shard: the keys, the tenants' rows, the idempotency records and the
// state, as the batch has left them so far. The parts of the applier read and write through it. It is made on a worker,
// so of its shard it may use only the workspace, and what is safe from any goroutine.
type Change struct {
	rules.Source
	*Workspace
	Shard      *cache.Shared
	Batch      storage.Batch
	Trial      *cache.Trial // takes the batch's place, if the change is only being tried
	ShardState *ownership.ShardState
	Here       pb.Region
	leading    bool
	CommandContext

	lastTenant   *cache.TenantEntry // see entryOf
	lastTenantIn *cache.Tenants

	Restated    bool        // the state changed, beyond the ends of the logs
	Interrupted bool        // the records were, at some point, unfit to show
	Switched    bool        // a re-seed put the other bank in use
	Purged      bool        // some tenant's records were dropped
	OpenedItems bool        // the ledger got an open item
	written     int         // bytes, of records and of the items of series
	Logged      uint64      // bytes, if leading
	Backlog     BacklogSize // what it has added
	Drafts      []*cache.TenantEntry
	Appended    [][]byte
	Results     []result
	Reviews     []Review
}

// CommandContext is what a change knows of the command that it is applying.
type CommandContext struct {
	AfterFirstRelease bool
	Scope             *pb.TenantScope
	by                string
	stepTenants       int
	raftIndex         uint64

	DefaultMaxBytes uint64
	unixMs          int64
	calendarAgreed  bool
	longStep        longStep
	mayRecount      bool
	sendersAge      uint64 // of a batch, in seconds
	late            uint64 // at most how long that was on its way, in seconds
	offered         []byte // the dictionary that a commit has brought
	awaited         bool   // this replica proposed it, so its response is worth building
	dry             bool   // the replay of a write stops short of making anything
}

// beginEntry forgets the entry before, which another replica may have applied in another batch.
func (c *Change) beginEntry() {
	c.CommandContext = CommandContext{}
	c.BeforeThirdRelease = false
	c.Level = LevelOf(c.State)
	c.LostDictionaries = nil
	c.MetHidden, c.MetLostDictionary = false, false
}

type result struct {
	Id uint64
	Result
}

func (s *Worker) BeginChange(b storage.Batch) *Change { return s.changeIn(&Change{}, b) }

// changeIn begins a change in the memory of an earlier one.
func (s *Worker) changeIn(c *Change, b storage.Batch) *Change {
	w := &s.Work
	*c = Change{
		Source: rules.SourceOf(keyspace.Source{
			Keys: keyspace.BankOf(s.Prefix, w.State), From: b, Dictionaries: w.BankDictionaries,
			Level: LevelOf(w.State), Applying: w.State,
		}),
		Workspace: w, Shard: s.Shared, Batch: b, ShardState: w.State.ShardState, Here: s.Region, leading: s.Behind.Load().Leading,
		Drafts: Emptied(c.Drafts), Appended: Emptied(c.Appended), Results: Emptied(c.Results),
	}
	return c
}

// LetGo frees all that a finished change points to, but for the room in its lists.
func (c *Change) LetGo() {
	*c = Change{Drafts: Emptied(c.Drafts), Appended: Emptied(c.Appended), Results: Emptied(c.Results)}
}

// Emptied returns a list to be used again, unless it is too long to keep.
func Emptied[T any](list []T) []T {
	const longestKept = 64
	if cap(list) > longestKept {
		return nil
	}
	clear(list)
	return list[:0]
}

func (c *Change) storeRows() {
	for _, t := range c.Drafts {
		if key := append(c.scratchKey(schema.Tenants), t.Name...); t.Draft.Exists() {
			c.Set(key, t.Draft.AppendTo(c.scratch()))
		} else {
			c.delete(key)
		}
	}
}

func (c *Change) storeState() { c.Set(c.StateKey(), codec.Encode(c.State)) }

// scratch returns room in which to encode one value for set, which copies it.
func (c *Change) scratch() []byte { return c.room[:0] }

// scratchKey begins a key of a table in room of its own, for set or delete.
func (c *Change) scratchKey(t schema.Table) []byte { return c.AppendStart(c.keyRoom[:0], t) }

func (c *Change) Set(key, value []byte) {
	c.NoteWrite(key)
	if c.Trial != nil {
		c.Trial.Set(key, value)
		return
	}
	c.noteWritten(key, value)
	c.Batch.Set(key, value)
}

func (c *Change) delete(key []byte) {
	c.NoteWrite(key)
	if c.Trial != nil {
		c.Trial.Delete(key)
		return
	}
	c.noteWritten(key, nil)
	c.Batch.Delete(key)
}

func (c *Change) DeleteRange(start, end []byte) {
	c.LedgerMemo.Forget()
	if c.Trial != nil {
		c.Trial.DeleteRange(start, end)
		return
	}
	c.noteWritten(start, end)
	c.Batch.DeleteRange(start, end)
}

// StoredRow returns a tenant's row as this batch will store it.
func (c *Change) StoredRow(tenant string) *keyspace.Row { return c.current(tenant) }

func (c *Change) Logs() *ownership.ShardState { return c.ShardState }

func (c *Change) DefaultQuota() uint64 { return c.DefaultMaxBytes }

// compress returns a tenant's document as an operation that is about to be written holds it. Every replica gets the
// same bytes. They may be the document's own.
func (c *Change) compress(tenant string, document []byte) []byte {
	return compression.Compress(c.Dictionary(tenant, c.sharedDictionary(tenant)), document)
}
