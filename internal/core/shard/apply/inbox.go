package apply

import (
	"cmp"
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The inbox is this shard's copy of the peer shard's outbox (outbox.go). Batches may arrive late, twice or out of order, and
// the inbox takes only the one that comes next. Nothing here appends what it receives to the outbox, so no change can loop.

// inboxWriter checks the other region's entries, and has each take effect, or files it in the ledger if it is stranded.
type inboxWriter struct {
	logs      *logStore
	undos     *undoLog
	ledger    *ledgerWriter
	effects   *effects
	handovers *handoverWriter
	resolver  *resolver

	// These are each batch's in turn, which spares their allocations.
	filed filing
	entry shardpb.Entry
}

// receive applies a batch of the other region's log. The inbox's position is the key of its last
// run, so position and data are one commit, and a batch sent twice is refused the second time.
func (w *inboxWriter) receive(c *Change, b *shardpb.Batch) Result {
	a := c.ShardState
	switch {
	case b.Origin != c.Here.Other():
		return refusedBatch("it is in this region's own name")
	case b.Term != a.Term:
		return refusedBatch("it is of another term")
	case b.InboxKey != a.InboxKey:
		return refusedBatch("it was sent before the other region last restarted")
	case !a.Readable() || a.Halted:
		return refusedBatch("the inbox is closed")
	case b.First != a.Inbox.End+1 || b.Follows != a.Inbox.Head().Incarnation:
		return refusedBatch("it does not follow the inbox's last entry")
	}
	w.undos.unsettled = true
	c.sendersAge, c.late, c.State.KeysShared = b.AgeSeconds, b.LateSeconds, cmp.Or(b.KeysShared, c.State.KeysShared)
	filed := &w.filed
	defer func() { *filed = filing{} }()
	wasOpen := a.ForkOpen()
	e := &w.entry // nothing keeps it, or its list of operations
	letGo := func() { *e = shardpb.Entry{Ops: Emptied(e.Ops)} }
	defer letGo()
	if b.StrandedBy != 0 {
		c.BeginMemo()
		defer c.EndMemo()
	}
	prefetched := false
	for i, raw := range b.Entries {
		c.lookAheadInBatch(b.Entries, i)
		c.mustExtendInbox(b.First + uint64(i))
		letGo()
		if fault := w.misfit(c, b, raw, e); fault != nil {
			w.halt(c, fmt.Sprintf("entry %d of log %s: %v", a.Inbox.End+1, pb.LogName(b.Origin, c.Shard.ID), fault))
			return refusedBatch("the shard has halted")
		}
		if len(e.Resolutions) > 0 && !prefetched {
			c.prefetchResolved(b.Entries[i:])
			prefetched = true
		}
		offset := w.logs.extend(c, b.Origin, e, raw)
		if b.StrandedBy != 0 {
			w.ledger.fileReceived(c, filed, a.Position(b.Origin, offset), ownership.Term(b.StrandedBy), e)
			c.LedgerMemo.Forget()
		} else {
			w.effects.enact(c, b.Origin, offset, e)
			c.noteHandovers(e)
			w.handovers.raiseArrivals(c, e)
			c.kindOf(e.Kind).answer(c, w.ledger, filed, e)
		}
	}
	c.EndMemo()
	closesFork := wasOpen && !a.ForkOpen()
	if closesFork && c.Allows(release.Rolling) {
		a.ForkClosedAt = a.Outbox.End
		c.Restated = true
	}
	c.ageKeys()
	w.resolver.actOn(c, filed)
	if closesFork {
		w.ledger.matchEarlierTerms(c)
	}
	return Result{}
}

func refusedBatch(why string) Result {
	return Refused(pb.Errorf(pb.Code_CODE_CONFLICT, "a batch was refused: %s", why))
}

// misfit decodes an entry, keeps its dictionaries, and says why it cannot come next in its tenants' order. Offsets already
// guarantee that it can, so a misfit is a bug or damage, and applying it would spread that.
func (w *inboxWriter) misfit(c *Change, b *shardpb.Batch, raw []byte, e *shardpb.Entry) error {
	if err := e.UnmarshalVTUnsafe(raw); err != nil {
		return err
	}
	if err := CheckEntry(e); err != nil {
		return err
	}
	if !c.keepCarried(e) {
		return fmt.Errorf("it brings a dictionary, and another here has the same name")
	}
	if c.canNeverRead(e.Tenant, e.Ops) && c.Err == nil {
		return fmt.Errorf("it needs a dictionary of tenant %q that is not here", e.Tenant)
	}
	if b.StrandedBy != 0 {
		return nil
	}
	for _, h := range e.Handovers {
		if t := c.current(h.Tenant); h.WasEpoch != t.Epoch {
			return fmt.Errorf("it hands tenant %q over from epoch %d, but here it is at epoch %d", h.Tenant, h.WasEpoch, t.Epoch)
		}
	}
	return c.kindOf(e.Kind).misfit(c, b.Origin, e)
}

func (w *inboxWriter) halt(c *Change, alarm string) {
	c.ShardState.Halted, c.State.Alarm, c.Restated = true, alarm, true
	c.Shard.M.Log().Error("shard halted", "shard", c.Shard.ID, "alarm", alarm)
}
