package apply

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// When no replica of a shard can be repaired, its keys are put together from what each can read
// (replica/reassemble.go). They have holes, and are never shown to a client. Their only use is to get the writes that
// have not crossed the link into the other region's ledger. The newest of those are still in the Raft log, so the shard
// first replays that.
//
// The replay goes on for as long as it is exact, and so gives each write the offset that it had, by which its token
// finds it in the ledger. A put without a condition does not need the record that it replaces. But one wrong guess at a
// condition would shift every later ETag, and refuse writes that were acknowledged. So the replay stops at the first
// outcome that depends on a hole. The commands from there on are filed once the shard has been re-seeded, as requests
// whose outcome is unknown (reads/rescue.go).

// beginReplay runs as reassembled keys are loaded, before the ends of the logs are looked up.
func (rc *recovery) beginReplay(c *Change, stateLost bool) {
	if r := c.State.Replay; r != nil { // the keys are from a checkpoint or a snapshot of a replay that is under way
		c.holes.Skipping = r.StoppedAt != 0
		return
	}
	a := c.ShardState
	a.Entrusted = &ownership.Entrusted{}
	c.Check(a.Entrusted.UnmarshalVT(c.holes.Entrusted))
	stateLost = stateLost || c.hasOutdatedState()
	if stateLost {
		c.State.SecondBank = keyspace.SecondBankInUse(c.Prefix, a.Entrusted.SecondBank, c.HasKeys)
		rc.banks.openBank(c)
		start, end := c.Table(schema.Records)
		c.Scan(start, end, func(_, value []byte) bool { // The logs reach at least as far as the entries that wrote them.
			if r := keyspace.ParseRecord(value); r.Origin.Valid() {
				a.Log(r.Origin).End = max(a.Log(r.Origin).End, r.Offset)
			}
			return true
		})
	}
	c.State.Replay = &shardpb.Replay{After: a.Outbox.End, StateLost: stateLost}
	if stateLost || c.holes.Everywhere ||
		slices.ContainsFunc(c.holes.Ranges, func(hole engine.Range) bool { return rc.swaysOutcomes(c, hole) }) {
		c.stopReplay(a.Outbox.End)
	}
}

// hasOutdatedState reports whether the state fills a hole, and misnames an entry that the other region is known to
// have. It is then from a much older replica, and is no better than none: writes that are in force would pass for a
// branch.
func (c *Change) hasOutdatedState() bool {
	a, key := c.ShardState, c.StateKey()
	misnames := a.Outbox.SpanAt(a.Entrusted.OutboxOffset).Incarnation != a.Entrusted.OutboxIncarnation ||
		a.Inbox.SpanAt(a.Entrusted.InboxOffset).Incarnation != a.Entrusted.InboxIncarnation
	return misnames && slices.ContainsFunc(c.holes.Ranges, func(hole engine.Range) bool { return hole.Contains(key) })
}

// swaysOutcomes reports whether a hole may change what comes of any command. One among the records affects only the
// writes to those, and one in the past of a log only the commands that fail on it.
func (rc *recovery) swaysOutcomes(c *Change, hole engine.Range) bool {
	within := func(start, end []byte) bool {
		return bytes.Compare(start, hole.Start) <= 0 && bytes.Compare(hole.End, end) <= 0
	}
	inPast := func(origin pb.Region) bool {
		return within(c.Log(origin), c.Log(origin).Key(c.ShardState.Log(origin).End+1))
	}
	return !within(c.Table(schema.Records)) && !within(c.Table(schema.Undo)) && !inPast(pb.East) && !inPast(pb.West)
}

// stopReplay skips all further commands. Any entries of the outbox after an offset may not be what the state says that
// they are.
func (c *Change) stopReplay(sureThrough uint64) {
	if c.holes != nil && !c.holes.Skipping {
		c.State.Replay.StoppedAt, c.holes.Skipping = sureThrough+1, true
	}
}

// replayed follows each entry of a replay. A command that has failed on a hole is left half done.
func (rc *recovery) replayed(c *Change, endBefore uint64) {
	if c.Err != nil && !IsDamage(c.Err) {
		c.Err = nil
		c.stopReplay(endBefore)
	}
	c.Restated = true
}

// inHole reports whether a stored record, or its absence, cannot be trusted. One that the replay has written can.
func (c *Change) inHole(key, stored []byte) bool {
	if c.holes == nil {
		return false
	}
	r := keyspace.ParseRecord(stored)
	rewritten := r.Origin == c.Here && c.State.Replay.After < r.Offset && r.Offset <= c.ShardState.Outbox.End
	return !rewritten && slices.ContainsFunc(c.holes.Ranges, func(hole engine.Range) bool { return hole.Contains(key) })
}

// endReplay takes the marker. The shard gives way, and is unfit for anything but a re-seed.
func (rc *recovery) endReplay(c *Change, nonce uint64) {
	rc.undos.storeUndos(c)
	rc.banks.dropStaged(c)
	a := c.ShardState
	a.Damaged = true
	a.Incarnation = nonce
	a.Phase = ownership.Phase_PHASE_SURRENDERED
	a.SurrenderedTo = 0
	a.Entrusted = &ownership.Entrusted{}
	c.Check(a.Entrusted.UnmarshalVT(c.holes.Entrusted))
	if c.State.Replay.StateLost {
		rc.banks.keepSpare(c)
	}
	for _, key := range c.ReassembledKeys() {
		c.Set(key, nil)
	}
	c.holes, c.Restated = nil, true
}

// keepSpare is for a shard that has forgotten what its spare bank is. That may be an old one, with the last copy of
// what a stand-in stands for. So it is kept as such, and the re-seed deletes it only after a search (reseed_staging.go).
func (bs *banks) keepSpare(c *Change) {
	spare := c.OtherBank()
	c.DeleteRange(spare.Table(schema.Tenants))
	start, end := spare.Span()
	c.Check(storage.ScanPastDamage(c.From, start, end, func(_, _ []byte, _ *engine.Damage) bool {
		c.State.OldBankKept, c.State.MayHaveStandIns = true, true
		return false
	}))
}

// renameUnsure gives a new incarnation to the entries that the state cannot vouch for and the survivor lacks, so that
// no token is taken for another write's. Those up to the end of the survivor's inbox are presumed to be the ones that
// it has.
func (rc *recovery) renameUnsure(c *Change, survivor *ownership.ShardState) {
	if c.holes != nil {
		return // this is an earlier re-seed, which is being replayed
	}
	rename := func(own, survivors *ownership.Log, unsureFrom uint64) {
		if first := max(unsureFrom, own.Common(survivors)+1); first <= own.End {
			span := &ownership.Span{
				First: first, Incarnation: c.ShardState.Incarnation, Term: own.SpanAt(first).Term, TokenKey: c.State.TokenKey,
			}
			own.Spans = append(slices.DeleteFunc(own.Spans, func(s *ownership.Span) bool { return s.First >= first }), span)
		}
	}
	switch a, replay := c.ShardState, c.State.Replay; {
	case replay.GetStateLost():
		a.Outbox.Spans, a.Inbox.Spans = survivor.Inbox.CloneVT().Spans, survivor.Outbox.CloneVT().Spans
		rename(a.Outbox, survivor.Inbox, 0)
		rename(a.Inbox, survivor.Outbox, 0)
	case replay.GetStoppedAt() != 0:
		rename(a.Outbox, survivor.Inbox, replay.StoppedAt)
	}
	c.State.Replay = nil
}
