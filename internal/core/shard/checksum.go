package shard

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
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
	edited []*tenant
}

// reset keeps only the room in the list.
func (w *written) reset() {
	for _, t := range w.edited {
		t.edited = false
	}
	*w = written{edited: emptied(w.edited)}
}

// storedAlike reports whether sound replicas have the same keys in a table, once they have applied the same entries.
func storedAlike(t schema.Table) bool {
	return t >= schema.First && t != schema.EastLog && t != schema.WestLog && t != schema.Undo
}

// noteWritten is told of each key that is set, and with no value of each that is deleted. So what a command
// sets or deletes must follow from the log alone, even where it would change nothing.
func (c *change) noteWritten(key, value []byte) {
	if t := c.TableOf(key); storedAlike(t) && t != schema.Tenants {
		c.effects.Checksum += replica.PairChecksum(key, value)
	}
}

func (c *change) noteLogged(offset uint64, entry []byte) {
	c.effects.Checksum += xxh3.HashSeed(entry, offset)
}

func (c *change) noteEdited(t *tenant) {
	if !t.edited && c.trial == nil && c.Allows(release.Rolling) {
		t.edited = true
		c.effects.edited = append(c.effects.edited, t)
	}
}

// noteState is for few commands, since the state is large.
func (c *change) noteState() {
	if c.state.Aligned {
		c.effects.Checksum += checksumOfState(c.state)
	}
}

// TakeEffects implements replica.Checksummer, as do the three methods below.
func (s *worker) TakeEffects() replica.Effects {
	w := &s.work
	taken := w.effects.Effects
	for _, t := range w.effects.edited {
		taken.Checksum += checksumOfRow(append(w.keyRoom[:0], t.name...), *t.draft, w.room[:0])
	}
	w.effects.reset()
	return taken
}

func (s *worker) ChecksumOf(key, value []byte) uint64 {
	switch t := (keyspace.Keys{Prefix: s.prefix}).TableOf(key); {
	case t == schema.Tenants:
		return checksumOfRow(key, *keyspace.ParseRow(value), nil)
	case storedAlike(t):
		return replica.PairChecksum(key, value)
	default:
		return 0
	}
}

func (s *Shard) ChecksumOfMemory() uint64 {
	if s.state.Aligned {
		return checksumOfState(s.state)
	}
	return checksumOfOutline(s.state)
}

func (s *Shard) ChecksumOfLogs() func(key, value []byte) (uint64, bool) {
	type retained struct {
		series  keyspace.Series
		trimmed uint64
	}
	var logs []retained
	for _, origin := range []pb.Region{pb.East, pb.West} {
		logs = append(logs, retained{s.keys.Log(origin), s.ShardState().Log(origin).Trimmed})
	}
	return func(key, value []byte) (checksum uint64, isLog bool) {
		i := slices.IndexFunc(logs, func(l retained) bool { return bytes.HasPrefix(key, l.series) })
		if i < 0 {
			return 0, false
		}
		run := keyspace.ParseRun(keyspace.OffsetOf(key), value)
		first := max(run.First, logs[i].trimmed+1)
		for n, entry := range run.From(first) {
			checksum += xxh3.HashSeed(entry, first+uint64(n))
		}
		return checksum, true
	}
}

// checksumOfRow leaves out the size of the largest document, in which replicas that ran release 0.2.0 differ.
func checksumOfRow(key []byte, row keyspace.Row, room []byte) uint64 {
	row.Largest = 0
	return replica.PairChecksum(key, row.AppendTo(room))
}

func checksumOfState(state *shardpb.State) uint64 { return xxh3.Hash(codec.Encode(state)) }

// checksumOfOutline covers the part of the state in which sound replicas agree even before they are aligned.
func checksumOfOutline(state *shardpb.State) uint64 {
	a := state.ShardState
	return xxh3.Hash(codec.AppendNumbers(nil, a.Term, uint64(a.Phase), a.Outbox.End, a.Inbox.End, state.StrandedOpen))
}

// CompareReplicas is the group's Compare.
func (s *Shard) CompareReplicas(done func(replica.Compared, error)) { s.group.Compare(done) }

// Doubted is the group's.
func (s *Shard) Doubted() bool { return s.group.Doubted() }
