package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// A returning replica cannot tell whether the last entries of its log were committed. Its group sometimes can:
//
//  1. a leads in term 5, appends a write, and stops before b or c has it.
//  2. b is elected in term 6, and commits a proposal. No leader proposes while a loss is suspected, so term 5 had lost
//     nothing.
//  3. The region loses power, and b and c go on with a Lossy Restart. a returns, and is erased for lacking that.
//
// The write lies past the end of term 5, so it was never acknowledged, and must not go to the ledger. A new term alone
// proves nothing, since a leader's first entry precedes its Restart. So the end of a term is settled by the next
// proposal, unless a Lossy Restart comes first.
//
// A rival history may have used the same terms. It has a Lossy Restart of its own before any proposal, so an entry is
// named by its restart ID too.

// noteUnsettledEnd runs before the first entry of another term is applied. Like settleEnds, it changes no list in
// place.
func noteUnsettledEnd(a *replicapb.Applied) {
	a.UnsettledEnds = latestEnds(a.UnsettledEnds, &replicapb.Source{
		HistoryTag: lastHistoryTag(a.Lineage), Term: a.Term, Index: a.Index,
	})
}

func settleEnds(a *replicapb.Applied) {
	if len(a.UnsettledEnds) > 0 {
		a.SettledEnds, a.UnsettledEnds = latestEnds(a.SettledEnds, a.UnsettledEnds...), nil
	}
}

func latestEnds(ends []*replicapb.Source, more ...*replicapb.Source) []*replicapb.Source {
	ends = slices.Concat(ends, more)
	return ends[max(0, len(ends)-rememberedTerms):]
}

// overruled reports whether an entry is known never to have been committed. It may be given nil.
func overruled(a *replicapb.Applied, entry *replicapb.Source) bool {
	return entry.GetHistoryTag() != 0 && slices.ContainsFunc(a.SettledEnds, func(end *replicapb.Source) bool {
		return end.HistoryTag == entry.HistoryTag && end.Term == entry.Term && end.Index < entry.Index
	})
}

// sourcesOf names the entries that follow a checkpoint, which are given newest first. All get the last restart ID among
// them: a rival's Restart also commits the entries before it. It comes from the checkpoint and the entries, since
// damage can leave a log an older head.
func sourcesOf(checkpoint *replicapb.Applied, entries []*raftpb.Entry) map[uint64]*replicapb.Source {
	lineage, sources := checkpoint.Lineage, map[uint64]*replicapb.Source{}
	for _, e := range slices.Backward(entries) {
		if restart := restartIn(e); restart != nil {
			lineage = extendLineage(lineage, restart)
		}
	}
	for _, e := range entries {
		sources[e.GetIndex()] = &replicapb.Source{HistoryTag: lastHistoryTag(lineage), Term: e.GetTerm(), Index: e.GetIndex()}
	}
	return sources
}

// soleHistory returns the tag of the history in which a log gave up all its stretches, or zero if anything shows
// another. The Restart of a rival history has committed the entries before it, whoever proposed them.
func soleHistory(stretches []*replicapb.Kept, intact []*wal.Fragment) uint32 {
	history := lastHistoryTag(stretches[0].Lineage)
	ofAnother := func(k *replicapb.Kept) bool { return lastHistoryTag(k.Lineage) != history }
	beginsAnother := func(e *raftpb.Entry) bool {
		r := restartIn(e)
		return r != nil && r.Lossy && historyTag(r.restartID()) != history
	}
	if slices.ContainsFunc(stretches, ofAnother) || slices.ContainsFunc(entriesOf(intact), beginsAnother) {
		return 0
	}
	return history
}

// withSource returns a write as a file in unfiledFolder has it: bare, or in a GivenUp after a zero. No bare one begins
// with that.
func withSource(write []byte, source *replicapb.Source) []byte {
	if source == nil {
		return write
	}
	return append([]byte{0}, codec.Encode(&replicapb.GivenUp{Write: write, Source: source})...)
}

func parseSetAside(field []byte) (*replicapb.GivenUp, error) {
	w := &replicapb.GivenUp{Write: field}
	if field[0] != 0 {
		return w, nil
	}
	return w, w.UnmarshalVT(field[1:])
}
