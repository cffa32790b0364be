package reads

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const PieceBytes = 256 << 10

// ReadSalvage returns entries of a log from an offset on, as the survivor needs them. It blocks,
// and is safe from any goroutine.
//
// Entries that were already stranded keep their term, so that the ledger can tell the branches apart.
// Say East undoes a delete for West's takeover, takes over in turn, puts that record, and is then re-seeded.
// As one branch, a retry of the delete in West would pass for what the put builds on, and a replay would undo it.
//
// A write whose undo is lost goes without it, as does one whose undo was dropped.
func (s *Replica) ReadSalvage(origin pb.Region, first uint64, lost LostValues, proposals iter.Seq[[]byte]) (*shardpb.Salvage, bool) {
	salvage := &shardpb.Salvage{Origin: origin, First: first}
	return salvage, s.Look(func(r *Reading) {
		r.From = storage.Omitting{Reader: r.From, Omits: lost.Has}
		log := r.View.Log(origin)
		salvage.Term, salvage.Follows = r.View.Term, log.SpanAt(first-1).Incarnation
		by, through := log.StrandedBy(first)
		previousBy, _ := log.StrandedBy(first - 1)
		salvage.StrandedBy, salvage.FollowsInForce = uint64(by), previousBy == 0

		entries := r.entries(origin, first, through, apply.UndoStepEntries, PieceBytes)
		if len(entries) == 0 && r.Err == nil && (r.View.Damaged || len(lost) > 0 && first > log.Trimmed) {
			entries, salvage.Incomplete = r.LostEntries(origin, first, min(through, first+apply.UndoStepEntries-1), proposals), true
		}
		undos := r.UndoReader(s.Region)
		compact := r.View.SalvagesCompactly && origin == s.Region && len(lost) == 0
		for i, raw := range entries {
			e, p := &shardpb.Entry{}, r.View.Position(origin, first+uint64(i))
			r.Check(e.UnmarshalVTUnsafe(raw))
			if (by == 0 || len(lost) == 0) && r.isPurged(p, e, by != 0) { // A lost item would pass for an erased one.
				e = &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART}
			}
			r.identifySalvaged(p, e)
			if r.View.HasDeletions && r.Allows(release.SalvageFlagsCondemned) {
				r.FlagCondemned(e)
			}
			referable := p.Offset // An undo may still refer to the entries from here on.
			if compact {
				referable = max(r.View.Common+1, log.SpanAt(p.Offset).First)
			}
			if e.Undo == nil && origin == s.Region && r.HasSeq(e) && !salvage.Incomplete {
				e.Undo = r.ForLedger(e.Tenant, undos.UndoOf(p.Offset, e, referable))
			}
			// A rejoin undoes the newest first. If it broke off, a write may refer to one that it never came to file.
			switch apply.Stamp(e, p); {
			case r.HasReferred(e):
			case origin == s.Region:
				e.Undo = undos.Follow(e.Undo, e, referable)
			default:
				e.Undo = nil
			}
			r.Check(apply.CheckEntry(e))
			if !compact {
				r.Loosen(e)
			}
			dictionaryInHole := r.View.Damaged && r.Err != nil && !apply.IsDamage(r.Err) && !errors.Is(r.Err, keyspace.ErrUnknownKind)
			if dictionaryInHole {
				e, r.Err, salvage.Incomplete = &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART}, nil, true
				apply.Stamp(e, p)
			}
			if salvage.Entries = append(salvage.Entries, e); salvage.SizeVT() > PieceBytes {
				return
			}
		}
	})
}

// LostEntries makes up for the entries that are missing from an offset on, and at most through another. One that a rejoin has
// undone is in the ledger. Otherwise a record names the entry that wrote it, so the entry gets those of its puts that still stand,
// and the rest if the Raft log still has its command. One of which nothing is left becomes an entry that has no effect.
func (r *Reading) LostEntries(origin pb.Region, first, through uint64, proposals iter.Seq[[]byte]) (entries [][]byte) {
	readable := max(first, r.View.Log(origin).Trimmed) + 1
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
	if origin == r.shard.Region {
		r.completeFromCommands(writes, OffsetRange{first, through}, proposals)
	}
	start, end = r.Table(schema.Ledger)
	r.Scan(start, end, func(_, value []byte) bool {
		item := &shardpb.Item{}
		r.Check(item.UnmarshalVT(value))
		if item.Origin == origin && first <= item.Offset && item.Offset <= through && r.View.Log(origin).Has(item.Write.Incarnation, item.Offset) {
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

// completeFromCommands gives the writes at some offsets the operations that no record shows: their deletes, and the puts that
// have been overwritten. A command has no offset, and may have been refused. Its idempotency record settles both. Without one it is
// taken for a write only if no other command has all the puts that are left of that, and the write is still marked incomplete.
func (r *Reading) completeFromCommands(writes map[uint64]*shardpb.Entry, lost OffsetRange, proposals iter.Seq[[]byte]) {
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
		if answer := r.FindIdempotencyRecord(commit.Tenant, commit.GetIdempotencyKey()); answer != nil {
			if answer.Fingerprint == command.Fingerprint && answer.Origin == r.shard.Region && lost.First <= answer.Offset && answer.Offset <= lost.Last {
				if sent.Asked != nil {
					r.keepNumbers(sent.Asked, commit, answer)
				}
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

// keepNumbers gives a write that is made up from its command the numbers that its client was told. A replay checks them
// as it would the lost entry's, except that nothing tells their Raft index.
func (r *Reading) keepNumbers(asked *shardpb.Asked, commit *pb.CommitRequest, answer *keyspace.IdempotencyRecord) {
	asked.Results = []byte(answer.Results)
	numbered := slices.ContainsFunc(commit.Ops, func(op *pb.Op) bool { return op.Next != nil })
	if !numbered || !r.Allows(release.SalvagedNumbersChecked) {
		return
	}
	s := r.Apart() // Damage to the tenant's row must not cost the write.
	row := keyspace.ParseRow(s.Get(s.Named(schema.Tenants, commit.Tenant)))
	asked.NumberedFrom, asked.NumberedAt = ledger.NumberedUnknown, ledger.NumberedUnknown
	if row.Exists() {
		asked.NumberedFrom = row.OriginalEpoch()
	}
}
