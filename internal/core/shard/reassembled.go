package shard

import (
	"bytes"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// When no replica of a shard can be repaired, its keys are put together from what each can read (replica/reassemble.go).
// They have holes, and are never shown to a client. Their only use is to get the writes that have not crossed the link into
// the other region's ledger. The newest of those are still in the Raft log, so the shard first replays that.
//
// The replay is exact for as long as no outcome depends on a hole: a put without a condition does not need the record that
// it replaces. Such writes get the offsets that they had, so their tokens find them in the ledger. Otherwise the shard guesses
// that the write was accepted, since an operator can discard an item and cannot bring back a write. From the first guess on,
// an offset may have been another write's. Those entries are filed under a new incarnation, and their old tokens say `lost`.
//
// Without its state or its tenants the shard cannot even guess. It skips the commands, and files them once it is re-seeded (rescue.go).

// beginReplay runs as reassembled keys are loaded, before the ends of the logs are looked up.
func (c *change) beginReplay(stateLost bool) {
	start, end := c.table(tableTenants)
	c.holes.TooMany = stateLost || c.state.Replay.GetStateLost() || c.holes.Everywhere || slices.ContainsFunc(c.holes.Ranges, engine.Range{Start: start, End: end}.Overlaps)
	if c.state.Replay != nil {
		return // the keys are from a checkpoint or a snapshot of a replay that is under way
	}
	a := c.account
	if stateLost {
		c.state.SecondBank = c.hasTenants(keys{prefix: c.prefix, bank: secondBank}) && !c.hasTenants(keys{prefix: c.prefix})
		c.openBank()
		c.runs(c.log(c.here), 0, func(first run) bool {
			a.Outbox.Trimmed, a.Outbox.End = first.first-1, first.first-1
			return false
		})
	}
	c.state.Replay = &shardpb.Replay{After: a.Outbox.End, StateLost: stateLost}
	if c.holes.TooMany || slices.ContainsFunc(c.holes.Ranges, c.swaysOutcomes) {
		c.guess()
	}
}

func (c *change) hasTenants(bank keys) (found bool) {
	start, end := bank.table(tableTenants)
	c.scan(start, end, func(_, _ []byte) bool { found = true; return false })
	return found
}

// swaysOutcomes reports whether a hole may change what comes of any command. One among the records affects only the writes
// to those, and one in the past of a log only the commands that fail on it.
func (c *change) swaysOutcomes(hole engine.Range) bool {
	within := func(start, end []byte) bool {
		return bytes.Compare(start, hole.Start) <= 0 && bytes.Compare(hole.End, end) <= 0
	}
	inPast := func(origin pb.Region) bool {
		return within(c.log(origin), c.log(origin).key(c.account.Log(origin).End+1))
	}
	return !within(c.table(tableRecords)) && !within(c.table(tableUndo)) && !inPast(pb.East) && !inPast(pb.West)
}

// guess notes that the outbox's next entry, and all after it, may not be the ones that had their offsets.
func (c *change) guess() {
	if r := c.state.Replay; r.GuessedFrom == 0 {
		r.GuessedFrom, c.restated = c.account.Outbox.End+1, true
	}
}

// replayed follows each entry of a replay. A command that has failed on a hole is left half done.
func (c *change) replayed(offsetBefore uint64) {
	if c.err != nil && !isDamage(c.err) {
		c.err = nil
		c.guess()
		c.state.Replay.GuessedFrom = min(c.state.Replay.GuessedFrom, offsetBefore+1)
	}
	c.restated = true
}

// inHole reports whether a stored record, or its absence, cannot be trusted. One that the replay has written can.
func (c *change) inHole(key, stored []byte) bool {
	if c.holes == nil {
		return false
	}
	r := parseRecord(stored)
	rewritten := r.origin == c.here && c.state.Replay.After < r.offset && r.offset <= c.account.Outbox.End
	return !rewritten && slices.ContainsFunc(c.holes.Ranges, func(hole engine.Range) bool { return hole.Contains(key) })
}

// endReplay takes the marker. The shard gives way, and is unfit for anything but a re-seed.
func (c *change) endReplay(nonce uint64) {
	c.storeUndos()
	c.dropStaged()
	a := c.account
	a.Damaged, a.Incarnation, a.Phase, a.SurrenderedTo = true, nonce, ownership.Phase_PHASE_SURRENDERED, 0
	if c.state.Replay.StateLost { // Nothing says which entries the inbox holds, and the spare bank must be empty.
		c.drop(c.log(c.here.Other()), 0, math.MaxUint64-1)
		a.Inbox = &ownership.Log{}
		c.deleteRange(c.otherBank().span())
	}
	c.holes, c.restated = nil, true
}

// renameGuesses gives a new incarnation to the guessed entries that the ruler lacks. Those up to the end of its inbox are
// taken to be the ones that it has, or a shard with nothing unsent would file a minute of writes a second time.
func (c *change) renameGuesses(ruler *ownership.Account) {
	replay, outbox := c.state.Replay, c.account.Outbox
	if c.state.Replay = nil; replay.GetGuessedFrom() == 0 {
		return
	}
	if replay.StateLost {
		outbox.Spans = ruler.Inbox.CloneVT().Spans
	}
	if first := max(replay.GuessedFrom, outbox.Common(ruler.Inbox)+1); first <= outbox.End {
		span := &ownership.Span{First: first, Incarnation: c.account.Incarnation, Term: outbox.SpanAt(first).Term, TokenKey: c.state.TokenKey}
		outbox.Spans = append(slices.DeleteFunc(outbox.Spans, func(s *ownership.Span) bool { return s.First >= first }), span)
	}
}
