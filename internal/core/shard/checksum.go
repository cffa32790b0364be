package shard

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
)

// A shard's replicas compare checksums (replica/checksum.go). Sound ones still differ in where the runs of a series
// end, and in when they store their undos, their tenants' rows and the state. So the running checksum takes a log's
// entries one by one, and leaves the rest of those out. A comparison has the rows too.

// written is a checksum of what some entries have written, in whatever order.
type written struct {
	checksum uint64
	counted  bool
}

// storedAlike reports whether sound replicas have the same keys in a table, once they have applied the same entries.
func storedAlike(t schema.Table) bool {
	return t >= schema.First && t != schema.EastLog && t != schema.WestLog && t != schema.Undo
}

// noteWritten is told of each key that is set, and with no value of each that is deleted.
func (c *change) noteWritten(key, value []byte) {
	if t := c.TableOf(key); storedAlike(t) && t != schema.Tenants {
		c.effects.checksum += replica.PairChecksum(key, value)
	}
}

func (c *change) noteLogged(offset uint64, entry []byte) {
	c.effects.checksum += xxh3.HashSeed(entry, offset)
}

// TakeEffects implements replica.Checksummer, as does ChecksumOf.
func (s *Shard) TakeEffects() (checksum uint64, counted bool) {
	taken := s.work.effects
	s.work.effects = written{}
	return taken.checksum, taken.counted
}

func (s *Shard) ChecksumOf(key, value []byte) uint64 {
	switch t := (keyspace.Keys{Prefix: s.prefix}).TableOf(key); {
	case t == schema.Tenants:
		row := keyspace.ParseRow(value)
		row.Largest = 0
		return replica.PairChecksum(key, row.AppendTo(nil))
	case storedAlike(t):
		return replica.PairChecksum(key, value)
	default:
		return 0
	}
}

// ChecksumOfMemory takes only part of the state. Most replicas that ran release 0.2.0 differ somewhere in the rest.
func (s *Shard) ChecksumOfMemory() uint64 {
	a := s.ShardState()
	return xxh3.Hash(codec.AppendNumbers(nil, a.Term, uint64(a.Phase), a.Outbox.End, a.Inbox.End, s.state.StrandedOpen))
}

// CompareReplicas is the group's Compare.
func (s *Shard) CompareReplicas(done func(replica.Compared, error)) { s.group.Compare(done) }

// Differs is the group's.
func (s *Shard) Differs() bool { return s.group.Differs() }
