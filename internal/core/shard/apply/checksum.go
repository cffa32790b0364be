package apply

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// A shard's replicas compare checksums (replica/checksum.go). Sound ones still differ in where the runs of a series
// end, and in when they store their undos, their tenants' rows and the state. So the running checksum takes a log's
// entries one by one, each row as a Raft entry has left it, and the state every few seconds. It leaves out the undos,
// which show in the records once they are used.
//
// Below release.Rolling it has neither the rows nor the state, as in release 0.3.0.

// written is what the Raft entry that is being applied has done so far.
type written struct {
	replica.Effects
	// edited are the tenants whose rows it may have changed.
	edited []*cache.TenantEntry
}

// Reset keeps only the room in the list.
func (w *written) Reset() {
	for _, t := range w.edited {
		t.Edited = false
	}
	*w = written{edited: Emptied(w.edited)}
}

// storedAlike reports whether sound replicas have the same keys in a table, once they have applied the same entries.
func storedAlike(t schema.Table) bool {
	return t >= schema.First && t != schema.EastLog && t != schema.WestLog && t != schema.Undo
}

// noteWritten is told of each key that is set, and with no value of each that is deleted. So what a command
// sets or deletes must follow from the log alone, even where it would change nothing.
func (c *Change) noteWritten(key, value []byte) {
	if t := c.TableOf(key); storedAlike(t) && t != schema.Tenants {
		c.Effects.Checksum += replica.PairChecksum(key, value)
	}
}

func (c *Change) noteLogged(offset uint64, entry []byte) {
	c.Effects.Checksum += xxh3.HashSeed(entry, offset)
}

func (c *Change) noteEdited(t *cache.TenantEntry) {
	if !skipsRows && !t.Edited && c.Trial == nil && c.Allows(release.Rolling) {
		t.Edited = true
		c.Effects.edited = append(c.Effects.edited, t)
	}
}

// noteState is for few commands, since the state is large.
func (c *Change) noteState() {
	if c.State.Aligned {
		c.Effects.Checksum += ChecksumOfState(c.State)
	}
}

// TakeEffects implements replica.Checksummer, as do the three methods below.
func (s *Worker) TakeEffects() replica.Effects {
	w := &s.Work
	taken := w.Effects.Effects
	for _, t := range w.Effects.edited {
		taken.Checksum += checksumOfRow(append(w.keyRoom[:0], t.Name...), *t.Draft, w.room[:0])
	}
	w.Effects.Reset()
	return taken
}

func (s *Worker) ChecksumOf(key, value []byte) uint64 {
	switch t := (keyspace.Keys{Prefix: s.Prefix}).TableOf(key); {
	case t == schema.Tenants:
		return checksumOfRow(key, *keyspace.ParseRow(value), nil)
	case storedAlike(t):
		return replica.PairChecksum(key, value)
	default:
		return 0
	}
}

// checksumOfRow leaves out the size of the largest document, in which replicas that ran release 0.2.0 differ.
func checksumOfRow(key []byte, row keyspace.Row, room []byte) uint64 {
	row.Largest = 0
	return replica.PairChecksum(key, row.AppendTo(room))
}

func ChecksumOfState(state *shardpb.State) uint64 { return xxh3.Hash(codec.Encode(state)) }

// ChecksumOfOutline covers the part of the state in which sound replicas agree even before they are aligned.
func ChecksumOfOutline(state *shardpb.State) uint64 {
	a := state.ShardState
	return xxh3.Hash(codec.AppendNumbers(nil, a.Term, uint64(a.Phase), a.Outbox.End, a.Inbox.End, state.StrandedOpen))
}
