package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Clients retry their stranded writes soon after a takeover, and long before the ledger has those. So the owner cannot
// tell a retry from a new write when it makes it, and keeps in marks (rules/ledger_marks.go) what it takes to tell later:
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

// addClient adds a client's edit to a mark. Once an edit from after the takeover has left the list, the list can spare
// no item its conflict, and is kept no longer.
func (m *marker) addClient(mark *shardpb.Mark) {
	if m.BeforeThirdRelease || mark.EarlierClient > rules.TakenOverAt(m.watch) {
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

// markReplaced gives a client's commit its mark, if it needs one. It takes the stored records that the commit replaces.
func (c *Change) markReplaced(e *shardpb.Entry, records [][]byte) {
	if e.Replaced == 0 || c.BeforeThirdRelease || ledger.IsReplay(e) {
		return
	}
	watch := c.WatchOf(e.Tenant)
	if len(watch.Periods) == 0 || e.Replaced <= watch.Periods[0].AfterSeq ||
		e.Seq > rules.TakenOverAt(watch)+markedCommits {
		return
	}
	mark := &shardpb.Mark{Latest: e.Replaced}
	edited := c.EditedBy(e)
	for i, op := range e.Ops {
		if edited[op.Key] == nil {
			own := c.OwnMark(e.Tenant, op.Key, c.LastWrite(e.Tenant, op.Key, records[i], !rules.Overflowed(watch.Periods)))
			mark.Bases = append(mark.Bases, own.Base)
			mark.ClientsBefore = append(mark.ClientsBefore, rules.WritersOf(own)...)
			mark.EarlierClient = max(mark.EarlierClient, own.EarlierClient)
		}
	}
	mark.Bases = latestListed(mark, mark.Bases)
	mark.ClientsBefore = latestListed(mark, mark.ClientsBefore)
	e.Marks = append(e.Marks, &shardpb.MarkChange{Name: rules.CommitsMark(e.Tenant, e.Seq), Now: mark})
}

// judgeEarlierAttempts completes the resolutions of a replay, given the stored records that it replaces.
func (c *Change) judgeEarlierAttempts(e *shardpb.Entry, records [][]byte) {
	if len(e.Resolutions) < 2 || !ledger.IsReplay(e) || c.BeforeThirdRelease {
		return
	}
	var replayed *shardpb.Item
	for i, r := range e.Resolutions {
		item := &shardpb.Item{}
		if !c.Load(c.Item(r.Item), item) || c.Err != nil {
			return
		}
		item = c.Original(item)
		if i == 0 {
			replayed = item
		}
		placed := !ledger.IsRescued(item) && !ledger.IsRescued(replayed)
		if placed && item.Write.Epoch < replayed.Write.Epoch {
			r.Replaced, r.Beneath = c.ReplacedByReplay(item, e, records)
		}
	}
}

// replacedByCommit is the same for a client's write. It may be the retry of a write that has yet to reach the ledger,
// so the writes that it replaces are looked behind only when it closes an item (ReplacedByRetry).
func (c *Change) replacedByCommit(r *shardpb.Entry, records [][]byte) (seq uint64) {
	if !c.State.Watching || r.IdempotencyKey == "" {
		return 0
	}
	periods := c.WatchOf(r.Tenant).Periods
	if len(periods) == 0 {
		return 0
	}
	edited := c.EditedBy(r)
	for i, op := range r.Ops {
		if edited[op.Key] == nil {
			seq = max(seq, c.LastWrite(r.Tenant, op.Key, records[i], !rules.Overflowed(periods)))
		}
	}
	return seq
}
