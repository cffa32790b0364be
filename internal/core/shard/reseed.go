package shard

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A re-seed is a rejoin for a shard that cannot undo its way back. It first salvages: every entry
// that it holds and the survivor lacks goes to the survivor's ledger. Only then does it ask for the
// survivor's snapshot, which by then has those entries in it, and which replaces it in one step (staging.go).
// A shard that has trimmed some of those entries goes another way (trimmed.go).

const pieceBytes = 256 << 10

func (rc *recovery) beginReseed(c *change, survivor *ownership.ShardState) {
	a := c.shardState
	rc.renameUnsure(c, survivor)
	common, inboxCommon := a.Outbox.Common(survivor.Inbox), a.Inbox.Common(survivor.Outbox)
	if inboxCommon < a.Inbox.End { // the survivor has forgotten entries, perhaps more than ever came here
		c.state.Loss = &pb.LossWindow{Log: pb.LogName(survivor.Region, c.shard.ID), AfterOffset: inboxCommon}
	}
	if a.Damaged || a.Outbox.End == 0 || common < survivor.Inbox.End || common < a.Outbox.Trimmed { // this shard has forgotten entries
		c.state.Loss = &pb.LossWindow{Log: pb.LogName(c.here, c.shard.ID), AfterOffset: survivor.Inbox.End}
	}
	if a.Phase < ownership.Phase_PHASE_SALVAGING { // or else the survivor's last write may be one that a salvage has made up
		c.state.CommonRequest = survivor.Inbox.LastRequest
	}
	a.Phase, a.Term, a.ForkOffset = ownership.Phase_PHASE_SALVAGING, survivor.Term, survivor.ForkOffset
	if c.state.Common, c.state.InboxCommon = common, inboxCommon; a.TrimmedPast(survivor) { // see trimmed.go
		c.state.Common, c.state.InboxCommon = a.Outbox.End, a.Inbox.End
	}
}

// ReadSalvage returns entries of a log from an offset on, as the survivor needs them. It blocks,
// and is safe from any goroutine.
//
// Entries that were already stranded keep their term, so that the ledger can tell the branches apart.
// Say East undoes a delete for West's takeover, takes over in turn, puts that record, and is then re-seeded.
// As one branch, a retry of the delete in West would pass for what the put builds on, and a replay would undo it.
//
// A write whose undo is lost goes without it, as does one whose undo was dropped.
func (s *readable) ReadSalvage(origin pb.Region, first uint64, lost LostValues, proposals iter.Seq[[]byte]) (*shardpb.Salvage, bool) {
	salvage := &shardpb.Salvage{Origin: origin, First: first}
	return salvage, s.look(func(r *reading) {
		r.From = storage.Omitting{Reader: r.From, Omits: lost.has}
		log := r.view.Log(origin)
		salvage.Term, salvage.Follows = r.view.Term, log.SpanAt(first-1).Incarnation
		by, through := log.StrandedBy(first)
		previousBy, _ := log.StrandedBy(first - 1)
		salvage.StrandedBy, salvage.FollowsInForce = uint64(by), previousBy == 0

		entries := r.entries(origin, first, through, UndoStepEntries, pieceBytes)
		if len(entries) == 0 && r.Err == nil && (r.view.Damaged || len(lost) > 0 && first > log.Trimmed) {
			entries, salvage.Incomplete = r.lostEntries(origin, first, min(through, first+UndoStepEntries-1), proposals), true
		}
		undos := r.undoReader(s.region)
		compact := r.view.salvagesCompactly && origin == s.region && len(lost) == 0
		for i, raw := range entries {
			e, p := &shardpb.Entry{}, r.view.Position(origin, first+uint64(i))
			r.Check(e.UnmarshalVTUnsafe(raw))
			if (by == 0 || len(lost) == 0) && r.isPurged(p, e, by != 0) { // A lost item would pass for an erased one.
				e = &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART}
			}
			r.identifySalvaged(p, e)
			referable := p.Offset // An undo may still refer to the entries from here on.
			if compact {
				referable = max(r.view.common+1, log.SpanAt(p.Offset).First)
			}
			if e.Undo == nil && origin == s.region && r.HasSeq(e) && !salvage.Incomplete {
				e.Undo = r.forLedger(e.Tenant, undos.undoOf(p.Offset, e, referable))
			}
			// A rejoin undoes the newest first. If it broke off, a write may refer to one that it never came to file.
			switch stamp(e, p); {
			case r.hasReferred(e):
			case origin == s.region:
				e.Undo = undos.follow(e.Undo, e, referable)
			default:
				e.Undo = nil
			}
			r.Check(checkEntry(e))
			if !compact {
				r.loosen(e)
			}
			dictionaryInHole := r.view.Damaged && r.Err != nil && !isDamage(r.Err) && !errors.Is(r.Err, keyspace.ErrUnknownKind)
			if dictionaryInHole {
				e, r.Err, salvage.Incomplete = &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART}, nil, true
				stamp(e, p)
			}
			if salvage.Entries = append(salvage.Entries, e); salvage.SizeVT() > pieceBytes {
				return
			}
		}
	})
}

// salvagesCompactly reports whether a salvage may leave the entries as a rejoin would: compressed with their
// dictionaries, and referring to each other's documents. That takes a third of the room in the ledger, and no more is
// reserved for it (backlog.go). It may if neither shard has lost anything, as when the survivor only abandoned its log.
func salvagesCompactly(state *shardpb.State) bool {
	a := state.ShardState
	return a.Phase >= ownership.Phase_PHASE_SALVAGING && state.Loss == nil && !a.Damaged && !a.Halted &&
		state.Common >= max(a.UndoFloor, a.Outbox.Trimmed, a.SalvagedAt, a.IrreversibleAt)
}

// hasReferred reports whether the ledger has every write that an entry's undo refers to.
func (s *source) hasReferred(e *shardpb.Entry) bool {
	for i, stored := range e.Undo.GetBefore() {
		before, refers := reference(stored)
		p := ownership.Position{Incarnation: e.Incarnation, Offset: before.Offset}
		if refers && hashBefore(e, i) == 0 && s.Get(s.Item(ledger.Name(p, &shardpb.Entry{Tenant: e.Tenant, Epoch: before.Epoch, Seq: before.Seq}))) == nil {
			return false
		}
	}
	return true
}

// lostEntries makes up for the entries that are missing from an offset on, and at most through another. One that a rejoin has
// undone is in the ledger. Otherwise a record names the entry that wrote it, so the entry gets those of its puts that still stand,
// and the rest if the Raft log still has its command. One of which nothing is left becomes an entry that has no effect.
func (r *reading) lostEntries(origin pb.Region, first, through uint64, proposals iter.Seq[[]byte]) (entries [][]byte) {
	readable := max(first, r.view.Log(origin).Trimmed) + 1
	r.Runs(r.Log(origin), readable, func(next keyspace.Run) bool {
		through = min(through, max(next.First, readable)-1)
		return false
	})
	writes := map[uint64]*shardpb.Entry{}
	start, end := r.Table(schema.Records)
	r.Scan(start, end, func(key, value []byte) bool {
		if rec := keyspace.ParseRecord(value); rec.Origin == origin && first <= rec.Offset && rec.Offset <= through {
			tenant, name, _ := strings.Cut(string(r.Rest(key)), "\x00")
			e := cmp.Or(writes[rec.Offset], &shardpb.Entry{Tenant: tenant, Epoch: rec.Epoch, Seq: rec.Seq, Incomplete: true})
			writes[rec.Offset], e.Ops = e, append(e.Ops, &pb.Op{Key: name, Value: bytes.Clone(rec.Compressed)})
		}
		return true
	})
	r.givePiecesTheirKeys(origin, writes)
	if origin == r.shard.region {
		r.completeFromCommands(writes, offsetRange{first, through}, proposals)
	}
	start, end = r.Table(schema.Ledger)
	r.Scan(start, end, func(_, value []byte) bool {
		item := &shardpb.Item{}
		r.Check(item.UnmarshalVT(value))
		if item.Origin == origin && first <= item.Offset && item.Offset <= through && r.view.Log(origin).Has(item.Write.Incarnation, item.Offset) {
			r.LoadOps(item)
			writes[item.Offset], item.Write.Undo = item.Write, nil
		}
		return true
	})
	for offset := first; offset <= through; offset++ {
		entries = append(entries, codec.Encode(cmp.Or(writes[offset], &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART})))
	}
	return entries
}

// Proposals returns what ReadSalvage needs of the Raft log.
func (s *Shard) Proposals() iter.Seq[[]byte] { return s.group.EveryProposal() }

// completeFromCommands gives the writes at some offsets the operations that no record shows: their deletes, and the puts that
// have been overwritten. A command has no offset, and may have been refused. Its idempotency record settles both. Without one it is
// taken for a write only if no other command has all the puts that are left of that, and the write is still marked incomplete.
func (r *reading) completeFromCommands(writes map[uint64]*shardpb.Entry, lost offsetRange, proposals iter.Seq[[]byte]) {
	certain, likely := map[uint64]*shardpb.Entry{}, map[uint64]*shardpb.Entry{}
	for proposal := range proposals {
		var command shardpb.Command
		if command.UnmarshalVT(proposal) != nil || command.GetCommit() == nil {
			continue
		}
		commit := command.GetCommit()
		r.LoosenOffered(command.Offered.GetStored(), commit.Ops)
		sent := &shardpb.Entry{}
		r.Check(ledger.TakeCommand(sent, commit))
		for _, op := range sent.Ops {
			op.IfMatch, op.IfAbsent = nil, false
		}
		made := func(epoch, seq uint64, incomplete bool) *shardpb.Entry {
			return &shardpb.Entry{
				Tenant: commit.Tenant, Ops: sent.Ops, IdempotencyKey: commit.GetIdempotencyKey(), Fingerprint: command.Fingerprint, UnixMs: command.UnixMs,
				Epoch: epoch, Seq: seq, Incomplete: incomplete, Asked: sent.Asked,
			}
		}
		if answer := r.findIdempotencyRecord(commit.Tenant, commit.GetIdempotencyKey()); answer != nil {
			if answer.Fingerprint == command.Fingerprint && answer.Origin == r.shard.region && lost.first <= answer.Offset && answer.Offset <= lost.last {
				certain[answer.Offset] = made(answer.Epoch, answer.Seq, false)
			}
			continue
		}
		for offset, left := range writes {
			if left.Tenant != commit.Tenant || !r.HasPuts(left.Tenant, sent.Ops, left.Ops) {
				continue
			}
			if other := likely[offset]; other == nil {
				likely[offset] = made(left.Epoch, left.Seq, true)
			} else if other.Fingerprint != command.Fingerprint || other.IdempotencyKey != commit.GetIdempotencyKey() {
				likely[offset] = left
			}
		}
	}
	maps.Copy(writes, likely)
	maps.Copy(writes, certain)
}

// salvage files the deposed shard's entries, each once however often it is sent.
//
// A branch keeps the term under which its filing began. Say West files half of East's writes, takes over
// again, and files the rest under its new term. They would seem to have left their tenants' orders only
// where the first half ends, and a replay would overlook what West wrote before that point.
func (rc *recovery) salvage(c *change, s *shardpb.Salvage) Result {
	a := c.shardState
	if s.Term != a.Term || !a.ForkOpen() || !a.Writable() || !s.Origin.Valid() {
		return refusedBatch("no re-seed is under way in that term")
	}
	for _, e := range s.Entries {
		if err := checkEntry(e); err != nil {
			return refusedBatch("an entry cannot be filed: " + err.Error())
		}
	}
	c.giveUpUnreadable(s)
	filed := filing{partedAt: s.PartedAt}
	log, follows, branch, news := a.Log(s.Origin), s.Follows, a.Term, false
	for i, e := range s.Entries {
		p := keyspace.Stamped(s.Origin, s.First+uint64(i), e)
		if previous := log.StrandingOf(follows, p.Offset-1); previous != nil && (i > 0 || s.FollowsInForce) {
			branch = previous.Term
		}
		if log.StrandingOf(p.Incarnation, p.Offset) == nil && !log.Has(p.Incarnation, p.Offset) {
			if log == a.Inbox && p.Offset == log.End+1 && follows == log.Head().Incarnation {
				rc.keepSalvaged(c, e.CloneVT())
			}
			if by := ownership.Term(cmp.Or(s.StrandedBy, branch)); s.Incomplete && e.Kind == shardpb.Kind_KIND_RESTART {
				log.StrandLost(p.Incarnation, p.Offset, by)
				c.restated = true
			} else {
				rc.ledger.fileReceived(c, &filed, p, by, e)
			}
			news = true
		}
		follows = p.Incarnation
	}
	if t := c.takeover(a.Term); s.Incomplete && news && t != nil && t.Loss == nil {
		t.Loss = &pb.LossWindow{Log: pb.LogName(s.Origin, c.shard.ID), AfterOffset: s.First - 1}
		rc.losses.noteReseedLoss(c, t.Loss)
	}
	// The ledger has changed by no entry of this log. Without a salvage entry, neither disks from before nor a
	// fork offset below this point would show that the regions differ.
	if news {
		a.SalvagedAt = rc.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_SALVAGE})
	}
	rc.resolver.actOn(c, &filed)
	return Result{}
}

// giveUpUnreadable keeps the dictionaries of a salvage, and counts a write as lost if neither region has the one that
// it needs. Its replicas still search their files for it before they give those up (salvage/unindexed.go).
func (c *change) giveUpUnreadable(s *shardpb.Salvage) {
	for i, e := range s.Entries {
		kept := c.keepCarried(e)
		if !kept && needsDictionary(e.Ops) || c.canNeverRead(e.Tenant, e.Ops) {
			s.Entries[i], s.Incomplete = &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART}, true
			stamp(s.Entries[i], keyspace.Stamped(s.Origin, s.First+uint64(i), e))
		}
	}
}

// keepSalvaged adds a salvaged entry to the inbox, which it continues. The snapshot takes it back to
// its region, whose readers find it there flagged, and not another entry at its offset.
func (rc *recovery) keepSalvaged(c *change, e *shardpb.Entry) {
	head := c.shardState.Inbox.Head()
	if e.Term >= c.shardState.Term {
		e.Term = head.Term // it is of a rejoin that came too late, and must not close the fork
	}
	if e.Incarnation == head.Incarnation && e.Term == head.Term {
		e.Incarnation, e.Term, e.TokenKey = 0, 0, nil // it begins no span
	}
	rc.logs.extend(c, c.here.Other(), e, codec.Encode(e))
}

// abandonReseed lets the shard go on with what it had before the re-seed. It returns what is given up.
func (rc *recovery) abandonReseed(c *change, incarnation uint64) *pb.LossWindow {
	rc.banks.dropStaged(c)
	a, other := c.shardState, c.here.Other()
	a.Incarnation, a.ForkOffset = incarnation, a.Inbox.End
	return &pb.LossWindow{Log: pb.LogName(other, c.shard.ID), AfterOffset: a.Inbox.End, FromUnixMs: rc.logs.lastWritten(c, other), ToUnixMs: c.unixMs}
}

func (c *change) takeover(term uint64) *takeoverRecord {
	if i := slices.IndexFunc(c.state.Takeovers, func(t *takeoverRecord) bool { return t.Term == term }); i >= 0 {
		return c.state.Takeovers[i]
	}
	return nil
}

// recordLoss keeps the loss window of an entry that opens a term.
func (l *ledgerWriter) recordLoss(c *change, e *shardpb.Entry) {
	if t := c.takeover(e.Term); t != nil && e.Loss != nil {
		t.Loss, c.restated = &pb.LossWindow{}, true
		c.Check(t.Loss.UnmarshalVT(codec.Encode(e.Loss)))
	}
}
