package shard

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (s *Shard) ChecksumOfMemory() uint64 {
	if s.state.Aligned {
		return apply.ChecksumOfState(s.state)
	}
	return apply.ChecksumOfOutline(s.state)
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

// CompareReplicas is the group's Compare.
func (s *Shard) CompareReplicas(done func(replica.Compared, error)) { s.Group.Compare(done) }

// Doubted is the group's.
func (s *Shard) Doubted() bool { return s.Group.Doubted() }
