package salvage

import (
	"cmp"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (a *Audit) openCheckpoint() {
	state := &shardpb.State{}
	hasState := a.Load(a.StateKey(), state)
	hasState = a.checked() && hasState
	if hasState {
		a.Keys, a.own, a.unnamed = keyspace.BankOf(a.Prefix, state), state.ShardState, state.Replay.GetStateLost()
	} else {
		a.stateless = true
		a.summary = a.latestSummary()
		a.own = a.summary.CloneVT()
		a.own.UndoFloor = a.own.Outbox.Trimmed
		a.Keys = keyspace.BankOf(a.Prefix, &shardpb.State{SecondBank: keyspace.SecondBankInUse(a.Prefix, a.own.SecondBank, func(start, end []byte) (found bool) {
			a.scanPastPages(start, end, func(_, _ []byte, _ *engine.Damage) bool { found = true; return false },
				func([]byte) {})
			return found
		})})
	}
	for _, origin := range []pb.Region{pb.East, pb.West} {
		log := a.own.Log(origin)
		known := log.End
		a.scanPastPages(a.Log(origin).Key(known), a.Log(origin).Key(math.MaxUint64), func(key, _ []byte, _ *engine.Damage) bool {
			log.End = keyspace.OffsetOf(key)
			return true
		}, func([]byte) { a.endUnknown = true })
		if !hasState {
			a.nameEntriesAfter(known, origin)
		}
	}
}

// latestSummary is for keys whose state the index does not lead to. Their summary is in the Raft log, which may have
// lost its end. The writes after it would then have no incarnation, and be filed though the group has them. The files
// may still have the states that were saved since. The latest serves, if all of them are of its history.
func (a *Audit) latestSummary() *ownership.ShardState {
	all, sound := []*ownership.ShardState{a.summary}, true
	a.searchLabels(func(in schema.Table, _, value []byte) {
		if in != a.TableOf(a.StateKey()) {
			return
		}
		state := &shardpb.State{}
		sound = sound && state.UnmarshalVT(value) == nil && SummaryOf(state) != nil
		if sound {
			all = append(all, SummaryOf(state))
		}
	})
	latest := slices.MaxFunc(all, func(x, y *ownership.ShardState) int {
		return cmp.Compare(x.Outbox.End+x.Inbox.End, y.Outbox.End+y.Inbox.End)
	})
	parts := func(s *ownership.ShardState) bool {
		return !latest.Outbox.Extends(s.Outbox) || !latest.Inbox.Extends(s.Inbox)
	}
	if !sound || a.old.Reassembled || slices.ContainsFunc(all, parts) {
		return a.summary
	}
	return latest
}

// SummaryOf returns nil for a state that was reassembled, since that may name entries which it does not have.
func SummaryOf(state *shardpb.State) *ownership.ShardState {
	if state.Replay != nil || state.ShardState.Damaged {
		return nil
	}
	summary := state.ShardState.Summary()
	summary.SecondBank = state.SecondBank
	return summary
}

// nameEntriesAfter finds the incarnations of the entries that the summary does not reach. Only the first entry of each
// says it, so those that follow a missing entry have none: zero, which no log has.
func (a *Audit) nameEntriesAfter(known uint64, origin pb.Region) {
	log, entries := a.own.Log(origin), &keyspace.Cursor{Series: a.Log(origin)}
	a.Survives(storage.ScanPastDamage(a.From, entries.Series.Key(0), entries.Series.Key(math.MaxUint64), func(key, value []byte, _ *engine.Damage) bool {
		log.Trimmed = max(log.Trimmed, keyspace.OffsetOf(key)-uint64(len(keyspace.ParseRun(keyspace.OffsetOf(key), value).Items)))
		return false
	}))
	for offset := known + 1; offset <= log.End; offset = max(offset, log.Trimmed) + 1 {
		e, raw := &shardpb.Entry{}, a.ItemAt(entries, offset)
		a.Check(e.UnmarshalVT(raw))
		if missing := !a.checked() || raw == nil; e.Incarnation != 0 || missing && log.Head().Incarnation != 0 {
			log.Spans = append(log.Spans, &ownership.Span{First: offset, Incarnation: e.Incarnation, Term: e.Term})
		}
	}
}
