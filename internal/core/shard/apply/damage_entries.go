package apply

import (
	"fmt"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A salvage may go without entries whose commands are intact in the Raft log of some replica. They lie there between
// the commands of the writes on either side. Nothing says which of the commands in that place were accepted, so all go
// to the ledger as requests.
//
// The leader names the place in the state before it sends the salvage. Each replica searches its own Raft log, once,
// and sets aside what it finds (replica/unfiled.go). It does so as it applies that command or as it loads that state,
// since one that the same damage holds is sent a snapshot.

const (
	// Neighbours is how many writes on either side are named, in case the commands of some are damaged too.
	Neighbours = 8
	// rememberedLosses bounds State.LostEntries.
	rememberedLosses = 64
)

func (c *Change) noteLostEntries(l *shardpb.LostEntries) {
	known := c.State.LostEntries
	if !slices.ContainsFunc(known, func(k *shardpb.LostEntries) bool { return k.Incarnation == l.Incarnation && k.First == l.First }) {
		c.State.LostEntries = append(slices.Clone(known[max(0, len(known)+1-rememberedLosses):]), l.CloneVT())
		c.Restated = true
		c.setAsideCommands(l)
	}
}

// setAsideCommands leaves the documents for the leader to decompress.
func (c *Change) setAsideCommands(l *shardpb.LostEntries) {
	commits := func(visit func(order uint64, item *shardpb.Item)) {
		for p := range c.Shard.Group.ProposalsThrough(l.ThroughIndex) {
			var command shardpb.Command
			if command.UnmarshalVTUnsafe(p.Data) == nil && command.GetCommit() != nil {
				items, _ := salvage.ItemsOf(EveryKind{}, p, c.Here) // A commit gives one item in any case.
				visit(p.Order, items[0])
			}
		}
	}
	c.Check(c.Shard.Group.SetAsideOnce(fmt.Sprintf("%x-%d", l.Incarnation, l.First), func(yield func([]byte)) {
		after, through := uint64(0), uint64(math.MaxUint64)
		commits(func(order uint64, item *shardpb.Item) {
			if q := ledger.RequestOf(item.Write); slices.Contains(l.Before, q) {
				after = max(after, order)
			} else if slices.Contains(l.After, q) || len(l.After) == 0 && q == l.LastRequest {
				through = min(through, order)
			}
		})
		if after == 0 && through == math.MaxUint64 {
			return // This Raft log lies wholly before them, or after.
		}
		seen := map[uint64]bool{} // The log may have a command twice.
		for _, q := range slices.Concat(l.Among, l.After) {
			seen[q] = true
		}
		commits(func(order uint64, item *shardpb.Item) {
			if q := ledger.RequestOf(item.Write); !seen[q] && after < order && order <= through {
				seen[q], item.LogIncarnation, item.LogOffset, item.MayBeInForce = true, l.Incarnation, l.First, after == 0
				yield(codec.Encode(item))
			}
		})
	}))
}

// Damage can destroy an entry of the outbox while the write's command is intact in the Raft log of some replica.
// Nothing may be left to say which command that is, or whether it was refused, so no search can be sure to find it. One
// rule covers every such case:
//
//	Before a shard goes on without an entry that the other region lacks, each replica copies its Raft log to a file that is never trimmed.
//
// The state names the file. A replica writes it as it applies the command that sets the name, or as it loads a state
// that has it. So one that was away and is sent a snapshot does so too, before it is ready and lets go of its old
// entries.

// PreservedName is the same for every attempt at one salvage.
func PreservedName(a *ownership.ShardState) string { return fmt.Sprintf("%d-%d", a.Term, a.Outbox.End) }

func (c *Change) preserveLog() {
	c.State.PreservedLog, c.Restated = PreservedName(c.ShardState), true
	c.Check(c.Shard.Group.PreserveLog(c.State.PreservedLog))
}
