package shard

import (
	"fmt"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
)

// A salvage may go without entries whose commands are intact in the Raft log of some replica. They lie there between
// the commands of the writes on either side. Nothing says which of the commands in that place were accepted, so all go
// to the ledger as requests.
//
// The leader names the place in the state before it sends the salvage. Each replica searches its own Raft log, once,
// and sets aside what it finds (replica/unfiled.go). It does so as it applies that command or as it loads that state,
// since one that the same damage holds is sent a snapshot.

const (
	// neighbours is how many writes on either side are named, in case the commands of some are damaged too.
	neighbours = 8
	// rememberedLosses bounds State.LostEntries.
	rememberedLosses = 64
)

// LostEntriesOf returns a function that gives the command which must be applied before a salvage is sent, or nil if
// there is none. That function blocks, and reports whether it could read the outbox.
func (s *Shard) LostEntriesOf(lost LostValues) func(*shardpb.Salvage) (*shardpb.Command, bool) {
	crossed, last, index := s.state.CommonRequest, s.ShardState().Outbox.LastRequest, s.AppliedIndex()
	return func(salvage *shardpb.Salvage) (*shardpb.Command, bool) {
		// An entry that was made up has a time only from its command.
		lacksCommand := func(e *shardpb.Entry) bool { return e.UnixMs == 0 }
		i := slices.IndexFunc(salvage.Entries, lacksCommand)
		if !salvage.Incomplete || salvage.Origin != s.region || i < 0 {
			return nil, true
		}
		l := &shardpb.LostEntries{
			Incarnation: salvage.Entries[i].Incarnation, First: salvage.First + uint64(i), LastRequest: last,
			ThroughIndex: index,
		}
		var before, after []uint64
		ok := s.look(func(r *reading) {
			r.From = storage.Omitting{Reader: r.From, Omits: lost.has}
			r.WritesIn(s.region, r.view.Outbox.Trimmed+1, func(offset uint64, e *shardpb.Entry) {
				if offset < salvage.First {
					before = append(before[max(0, len(before)+1-neighbours):], ledger.RequestOf(e))
				} else if len(after) < neighbours {
					after = append(after, ledger.RequestOf(e))
				}
			})
		})
		for j, e := range salvage.Entries {
			switch {
			case lacksCommand(e):
				l.Among, l.After = append(l.Among, l.After...), nil
			case j < i:
				before = append(before, ledger.RequestOf(e))
			default:
				l.After = append(l.After, ledger.RequestOf(e))
			}
		}
		l.Before, l.After = append(before[max(0, len(before)-neighbours):], crossed), append(l.After, after...)
		return &shardpb.Command{Body: &shardpb.Command_LostEntries{LostEntries: l}}, ok
	}
}

func (c *change) noteLostEntries(l *shardpb.LostEntries) {
	known := c.state.LostEntries
	if !slices.ContainsFunc(known, func(k *shardpb.LostEntries) bool { return k.Incarnation == l.Incarnation && k.First == l.First }) {
		c.state.LostEntries = append(slices.Clone(known[max(0, len(known)+1-rememberedLosses):]), l.CloneVT())
		c.restated = true
		c.setAsideCommands(l)
	}
}

// setAsideCommands leaves the documents for the leader to decompress.
func (c *change) setAsideCommands(l *shardpb.LostEntries) {
	commits := func(visit func(order uint64, item *shardpb.Item)) {
		for p := range c.shard.group.ProposalsThrough(l.ThroughIndex) {
			var command shardpb.Command
			if command.UnmarshalVTUnsafe(p.Data) == nil && command.GetCommit() != nil {
				items, _ := salvage.ItemsOf(everyKind{}, p, c.here) // A commit gives one item in any case.
				visit(p.Order, items[0])
			}
		}
	}
	c.Check(c.shard.group.SetAsideOnce(fmt.Sprintf("%x-%d", l.Incarnation, l.First), func(yield func([]byte)) {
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
