package shard

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/ownership"
)

// Damage can destroy an entry of the outbox while the write's command is intact in the Raft log of some replica.
// Nothing may be left to say which command that is, or whether it was refused, so no search can be sure to find it. One
// rule covers every such case:
//
//	Before a shard goes on without an entry that the other region lacks, each replica copies its Raft log to a file that is never trimmed.
//
// The state names the file. A replica writes it as it applies the command that sets the name, or as it loads a state
// that has it. So one that was away and is sent a snapshot does so too, before it is ready and lets go of its old
// entries.

// preservedName is the same for every attempt at one salvage.
func preservedName(a *ownership.ShardState) string { return fmt.Sprintf("%d-%d", a.Term, a.Outbox.End) }

// LogPreserved reports whether the replicas have been told to preserve their Raft logs for the salvage that is under
// way.
func (s *Shard) LogPreserved() bool { return s.state.PreservedLog == preservedName(s.ShardState()) }

func (c *change) preserveLog() {
	c.state.PreservedLog, c.restated = preservedName(c.shardState), true
	c.Check(c.shard.group.PreserveLog(c.state.PreservedLog))
}
