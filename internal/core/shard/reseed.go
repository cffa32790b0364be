package shard

import (
	"bytes"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A re-seed is a rejoin for a shard that cannot undo its way back. It first salvages: every entry
// that it holds and the ruler lacks goes to the ruler's ledger. Only then is it wiped and given the
// ruler's snapshot, which by then has those entries in it.

const pieceBytes = 256 << 10

func (c *change) beginReseed(ruler *ownership.Account) {
	a := c.account
	common, inboxCommon := a.Outbox.Common(ruler.Inbox), a.Inbox.Common(ruler.Outbox)
	if inboxCommon < a.Inbox.End { // the ruler has forgotten entries, perhaps more than ever came here
		c.state.Loss = &pb.LossWindow{Log: pb.LogName(ruler.Region, c.shard.ID), AfterOffset: inboxCommon}
	}
	forgot := a.Outbox.End == 0 || common < ruler.Inbox.End || common < a.Outbox.Trimmed
	if forgot && c.state.NextPiece == 0 { // unless it is an earlier snapshot that wiped it
		c.state.Loss = &pb.LossWindow{Log: pb.LogName(c.here, c.shard.ID), AfterOffset: ruler.Inbox.End}
	}
	a.Phase, a.Term, a.Cut = ownership.Phase_PHASE_SALVAGING, ruler.Term, ruler.Cut
	c.state.Common, c.state.InboxCommon = max(common, a.Outbox.Trimmed), max(inboxCommon, a.Inbox.Trimmed)
}

// ReadSalvage returns entries of a log from an offset on, as the ruler needs them. It blocks,
// and is safe from any goroutine.
func (s *Shard) ReadSalvage(origin pb.Region, first uint64) (*shardpb.Salvage, bool) {
	salvage := &shardpb.Salvage{Origin: origin, First: first}
	return salvage, s.look(func(r *reading) {
		log, undos := r.view.Log(origin), r.undoReader(s.region)
		salvage.Term, salvage.Follows = r.view.Term, log.SpanAt(first-1).Incarnation
		for i, raw := range r.entries(origin, first, log.End, UndoStepEntries, pieceBytes) {
			e, p := &shardpb.Entry{}, r.view.Position(origin, first+uint64(i))
			r.check(e.UnmarshalVTUnsafe(raw))
			if e.Undo == nil && origin == s.region && e.Kind == shardpb.Kind_KIND_WRITE {
				e.Undo = undos.undoOf(p.Offset, e, p.Offset)
			}
			e.Incarnation, e.Term = p.Incarnation, uint64(p.Term)
			r.loosen(e)
			if salvage.Entries = append(salvage.Entries, e); salvage.SizeVT() > pieceBytes {
				return
			}
		}
	})
}

// salvage files the deposed shard's entries, each once however often it is sent.
func (c *change) salvage(s *shardpb.Salvage) Result {
	a := c.account
	if s.Term != a.Term || !a.CutOpen() || !a.Writable() || !s.Origin.Valid() {
		return refusedBatch("no re-seed is under way in that term")
	}
	var filed filing
	log, follows, news := a.Log(s.Origin), s.Follows, false
	for i, e := range s.Entries {
		p := ownership.Position{Origin: s.Origin, Incarnation: e.Incarnation, Offset: s.First + uint64(i), Term: ownership.Term(e.Term)}
		if log.StrandingOf(p.Incarnation, p.Offset) == nil && !log.Has(p.Incarnation, p.Offset) {
			if log == a.Inbox && p.Offset == log.End+1 && follows == log.Head().Incarnation {
				c.keepSalvaged(e.CloneVT())
			}
			c.fileReceived(&filed, p, ownership.Term(a.Term), e)
			news = true
		}
		follows = p.Incarnation
	}
	// The ledger has changed by no entry of this log. Without a mark, neither disks from before nor a
	// cut below this point would show that the regions differ.
	if news {
		a.SalvagedAt = c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_SALVAGE})
	}
	c.actOn(&filed)
	return Result{}
}

// keepSalvaged adds a salvaged entry to the inbox, which it continues. The snapshot takes it back to
// its region, whose readers find it there flagged, and not another entry at its offset.
func (c *change) keepSalvaged(e *shardpb.Entry) {
	head := c.account.Inbox.Head()
	if e.Term >= c.account.Term {
		e.Term = head.Term // it is of a rejoin that came too late, and must not close the cut
	}
	if e.Incarnation == head.Incarnation && e.Term == head.Term {
		e.Incarnation, e.Term = 0, 0 // it begins no span
	}
	c.extend(c.here.Other(), e, codec.Encode(e))
}

// Snapshot is a shard at one moment, read in pieces for the other region.
type Snapshot struct {
	ID    uint64
	shard *Shard

	mu    sync.Mutex
	store *keyspace.Snapshot // nil once closed
	state *shardpb.State
	piece uint64
	next  []byte
}

// Snapshot takes one. It must be closed before the shard is.
func (s *Shard) Snapshot() *Snapshot {
	return &Snapshot{ID: s.m.Random() | 1, shard: s, store: s.group.Store().Snapshot(), state: s.state.CloneVT(), next: s.keys}
}

// Next returns the next piece, or false if it cannot be read. It blocks, and is safe from any goroutine.
func (n *Snapshot) Next() (*shardpb.Seed, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.store == nil {
		return nil, false
	}
	seed := &shardpb.Seed{Term: n.state.Account.Term, Snapshot: n.ID, Piece: n.piece, State: n.state}
	n.piece++
	return seed, n.shard.look(func(r *reading) {
		size := 0
		r.from = n.store
		r.scan(n.next, past(r.keys), func(key, value []byte) bool {
			if size >= pieceBytes {
				n.next, seed.State = bytes.Clone(key), nil
				return false
			}
			if t := table(key[len(r.keys)]); t != tableState && t != tableUndo {
				seed.Keys, seed.Values = append(seed.Keys, bytes.Clone(key[len(r.keys):])), append(seed.Values, bytes.Clone(value))
				size += len(key) + len(value)
			}
			return true
		})
	})
}

// Close releases the snapshot.
func (n *Snapshot) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.store.Close()
	n.store = nil
}

// seed applies a piece of the ruler's snapshot. The first wipes the shard, so a snapshot that breaks
// off is simply followed by another.
func (c *change) seed(s *shardpb.Seed) Result {
	a, state := c.account, c.state
	if s.Term != a.Term || a.Phase < ownership.Phase_PHASE_SALVAGING || len(s.Keys) != len(s.Values) ||
		s.Piece > 0 && (s.Snapshot != state.Snapshot || s.Piece != state.NextPiece) {
		return refusedBatch("it is not the next piece of the snapshot")
	}
	c.restated = true
	if s.Piece == 0 {
		c.wipe()
		a.Phase, state.Snapshot = ownership.Phase_PHASE_SEEDING, s.Snapshot
	}
	state.NextPiece = s.Piece + 1
	for i, key := range s.Keys {
		c.set(slices.Concat(c.keys, key), s.Values[i])
		if rest, ok := bytes.CutPrefix(key, []byte{byte(tableReceipts)}); ok {
			c.shard.sieve.addKey(rest)
		} else if rest, ok := bytes.CutPrefix(key, []byte{byte(tableNamesakes)}); ok {
			siftNamesakes(c.shard.filed, rest)
		}
	}
	if s.State != nil {
		c.adopt(s.State.CloneVT())
	}
	return Result{}
}

func (c *change) wipe() {
	a, state := c.account, c.state
	c.storeRuns()
	c.deleteRange(c.keys, past(c.keys))
	a.Hollow, a.Outbox, a.Inbox, a.UndoFloor, a.SalvagedAt = true, &ownership.Log{}, &ownership.Log{}, 0, 0
	state.Dictionary, state.SentDictionaries = 0, nil
	state.Common, state.InboxCommon, state.StrandedOpen, state.StrandedStates = 0, 0, 0, 0
	state.UndosDropped, state.Unreferenced, state.NotedFloor, state.NotedEnd = 0, 0, 0, 0
	c.shard.sieve, c.shard.filed = &sieve{}, &sieve{}
	c.reloadTenants()
}

// abandonReseed leaves the shard with what it had before, or with nothing if the snapshot had begun
// to replace that: part of a snapshot is no prefix of any tenant's order. It returns what is given up.
func (c *change) abandonReseed(incarnation uint64) *pb.LossWindow {
	a, state := c.account, c.state
	if a.Hollow {
		c.wipe()
		state.Takeovers, state.Milestones, state.Orders = nil, nil, nil
	}
	a.Incarnation, a.Cut, state.NextPiece = incarnation, a.Inbox.End, 0
	other := c.here.Other()
	return &pb.LossWindow{Log: pb.LogName(other, c.shard.ID), AfterOffset: a.Inbox.End, FromUnixMs: c.lastWritten(other), ToUnixMs: c.unixMs}
}

// adopt ends a re-seed. The ruler's inbox becomes this shard's outbox, which goes on under a new
// incarnation because it may have been longer before.
func (c *change) adopt(ruler *shardpb.State) {
	a, state := c.account, c.state
	a.Outbox, a.Inbox, a.Cut = ruler.Account.Inbox, ruler.Account.Outbox, ruler.Account.Cut
	a.Phase, a.Halted, a.Incarnation, a.UndoFloor = ownership.Phase_PHASE_SOUND, false, state.Snapshot, a.Outbox.End
	c.confirm()
	state.StrandedOpen, state.StrandedStates = ruler.StrandedOpen, ruler.StrandedStates
	state.Takeovers, state.ReceiptGeneration = ruler.Takeovers, ruler.ReceiptGeneration
	state.GenerationBeganMs, state.Milestones, state.Orders, state.Alarm, state.NextPiece = state.AgeMs, nil, nil, "", 0
	c.reloadTenants()
	loss := state.Loss
	if state.Loss = nil; loss != nil {
		if loss.Log == pb.LogName(c.here, c.shard.ID) {
			loss.FromUnixMs = c.lastWritten(c.here)
		}
		loss.ToUnixMs = c.takeover(a.Term).GetUnixMs()
	}
	c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_REJOIN, Cut: a.Cut, Loss: loss})
}

func (c *change) reloadTenants() {
	c.drafts = nil
	c.tenants.reload(&c.source, c.shard.ID, c.here)
}

func (c *change) takeover(term uint64) *takeoverRecord {
	if i := slices.IndexFunc(c.state.Takeovers, func(t *takeoverRecord) bool { return t.Term == term }); i >= 0 {
		return c.state.Takeovers[i]
	}
	return nil
}

// recordLoss keeps the loss window of an entry that opens a term.
func (c *change) recordLoss(e *shardpb.Entry) {
	if t := c.takeover(e.Term); t != nil && e.Loss != nil {
		t.Loss, c.restated = &pb.LossWindow{}, true
		c.check(t.Loss.UnmarshalVT(codec.Encode(e.Loss)))
	}
}
