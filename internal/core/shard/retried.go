package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
)

// Clients retry their stranded writes soon after a takeover, and long before the ledger has those. So the owner cannot
// tell a retry from a new write when it makes it, and keeps in marks (marks.go) what it takes to tell later:
//
//   - A mark lists the first edits that it has had since the takeover.
//   - A commit that replaces writes from after the takeover gets a mark of its own, which lists them.
//
// Past these bounds a write counts as no retry, which can only bring a conflict about.
const (
	mostListed = 32
	// markedCommits counts a tenant's writes from a takeover on.
	markedCommits = 10_000
)

// takenOverAt returns the seq of a watched tenant at the last takeover.
func takenOverAt(w *shardpb.Watch) uint64 {
	if len(w.Periods) == 0 {
		return 0
	}
	return w.Periods[len(w.Periods)-1].AfterSeq
}

// addClient adds a client's edit to a mark. Once an edit from after the takeover has left the list, the list can spare
// no item its conflict, and is kept no longer.
func (m *marker) addClient(mark *shardpb.Mark) {
	if m.beforeThirdRelease || mark.EarlierClient > takenOverAt(m.watch) {
		mark.EarlierClient, mark.ClientsBefore = mark.Client, nil
	} else {
		mark.ClientsBefore = latestListed(mark, append(mark.ClientsBefore, mark.Client))
	}
	mark.Client = m.entry.Seq
}

// latestListed returns as many of some writes as a mark lists, and notes the last of the rest in it.
func latestListed(mark *shardpb.Mark, seqs []uint64) []uint64 {
	slices.Sort(seqs)
	seqs = slices.Compact(seqs)
	for len(seqs) > mostListed || len(seqs) > 0 && seqs[0] == 0 {
		mark.EarlierClient = max(mark.EarlierClient, seqs[0])
		seqs = seqs[1:]
	}
	return seqs
}

func commitsMark(tenant string, seq uint64) []byte {
	return fieldMark{edit.Field(seq), markCommit}.name(tenant, "")
}

// markReplaced gives a client's commit its mark, if it needs one. It takes the stored records that the commit replaces.
func (c *change) markReplaced(e *shardpb.Entry, records [][]byte) {
	if e.Replaced == 0 || c.beforeThirdRelease || ledger.IsReplay(e) {
		return
	}
	watch := c.WatchOf(e.Tenant)
	if len(watch.Periods) == 0 || e.Replaced <= watch.Periods[0].AfterSeq || e.Seq > takenOverAt(watch)+markedCommits {
		return
	}
	mark := &shardpb.Mark{Latest: e.Replaced}
	edited := c.editedBy(e)
	for i, op := range e.Ops {
		if edited[op.Key] == nil {
			own := c.ownMark(e.Tenant, op.Key, c.lastWrite(e.Tenant, op.Key, records[i], !overflowed(watch.Periods)))
			mark.Bases = append(mark.Bases, own.Base)
			mark.ClientsBefore = append(mark.ClientsBefore, writersOf(own)...)
			mark.EarlierClient = max(mark.EarlierClient, own.EarlierClient)
		}
	}
	mark.Bases = latestListed(mark, mark.Bases)
	mark.ClientsBefore = latestListed(mark, mark.ClientsBefore)
	e.Marks = append(e.Marks, &shardpb.MarkChange{Name: commitsMark(e.Tenant, e.Seq), Now: mark})
}

// markOfRetry returns that of the commit which has superseded an item, if the commit replaced that write last. A rescued
// item may be filed when only one region has ended the watch, and with it the marks, so it goes without.
func (s *source) markOfRetry(item *shardpb.Item, replaced uint64) *shardpb.Mark {
	if replaced == 0 || s.beforeThirdRelease || ledger.IsRescued(item) {
		return nil
	}
	mark := s.markNamed(item.Write.Tenant, commitsMark(item.Write.Tenant, item.RemadeBy))
	if mark.GetLatest() != replaced {
		return nil
	}
	return mark
}

// behindAll is behind for all the writes in a commit's mark.
func (j judging) behindAll(mark *shardpb.Mark) uint64 {
	seq := j.lastForeign(mark)
	for _, base := range mark.Bases {
		seq = max(seq, j.behind(base))
	}
	return seq
}
