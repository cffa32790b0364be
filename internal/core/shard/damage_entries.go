package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
)

// LostEntriesOf returns a function that gives the command which must be applied before a salvage is sent, or nil if
// there is none. That function blocks, and reports whether it could read the outbox.
func (s *Shard) LostEntriesOf(lost reads.LostValues) func(*shardpb.Salvage) (*shardpb.Command, bool) {
	crossed, last, index := s.state.CommonRequest, s.ShardState().Outbox.LastRequest, s.AppliedIndex()
	return func(salvage *shardpb.Salvage) (*shardpb.Command, bool) {
		// An entry that was made up has a time only from its command.
		lacksCommand := func(e *shardpb.Entry) bool { return e.UnixMs == 0 }
		i := slices.IndexFunc(salvage.Entries, lacksCommand)
		if !salvage.Incomplete || salvage.Origin != s.Region || i < 0 {
			return nil, true
		}
		l := &shardpb.LostEntries{
			Incarnation: salvage.Entries[i].Incarnation, First: salvage.First + uint64(i), LastRequest: last,
			ThroughIndex: index,
		}
		var before, after []uint64
		ok := s.Look(func(r *reads.Reading) {
			r.From = storage.Omitting{Reader: r.From, Omits: lost.Has}
			r.WritesIn(s.Region, r.View.Outbox.Trimmed+1, func(offset uint64, e *shardpb.Entry) {
				if offset < salvage.First {
					before = append(before[max(0, len(before)+1-apply.Neighbours):], ledger.RequestOf(e))
				} else if len(after) < apply.Neighbours {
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
		l.Before, l.After = append(before[max(0, len(before)-apply.Neighbours):], crossed), append(l.After, after...)
		return &shardpb.Command{Body: &shardpb.Command_LostEntries{LostEntries: l}}, ok
	}
}
