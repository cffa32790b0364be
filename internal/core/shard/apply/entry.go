package apply

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Stamp gives an entry that leaves its log all that the log's spans said of it.
func Stamp(e *shardpb.Entry, p ownership.Position) {
	e.Incarnation, e.Term, e.TokenKey = p.Incarnation, uint64(p.Term), p.Key[:]
}

// extend stores an entry at the end of a log.
func (l *logStore) extend(c *Change, origin pb.Region, e *shardpb.Entry, raw []byte) (offset uint64) {
	log := c.ShardState.Log(origin)
	log.End++
	c.noteLogged(log.End, raw)
	if e.Incarnation != 0 {
		log.Spans = append(log.Spans, &ownership.Span{
			First: log.End, Incarnation: e.Incarnation, Term: e.Term, TokenKey: bytes.Clone(e.TokenKey), AfterRequest: log.LastRequest,
		})
		c.Restated = true
	}
	if c.HasSeq(e) {
		log.LastRequest = ledger.RequestOf(e)
	}
	if origin == c.Here {
		l.add(c, &l.tails.outbox, log.End, raw)
	} else {
		l.add(c, &l.tails.inbox, log.End, raw)
		if !c.AfterFirstRelease {
			c.ShardState.MetUnixMs = c.unixMs
		}
	}
	if c.leading {
		c.Logged += uint64(len(raw))
	}
	return log.End
}

// lastWritten returns when a log's last dated entry was, or zero if that has been trimmed. The entries
// that announce restarts have no date.
func (l *logStore) lastWritten(c *Change, origin pb.Region) (unixMs int64) {
	l.storeRuns(c)
	log := c.ShardState.Log(origin)
	for offset := log.End; offset > log.Trimmed && unixMs == 0; offset-- {
		var e shardpb.Entry
		c.Check(e.UnmarshalVTUnsafe(c.ItemAt(&keyspace.Cursor{Series: c.Log(origin)}, offset)))
		unixMs = e.UnixMs
	}
	return unixMs
}

// effects makes an entry of either log take effect on the tenants and their records, and takes that back if it is stranded.
type effects struct {
	ledger *ledgerWriter
}

// enact gives an entry its effect, the same in the region that wrote it and in the other.
func (ef *effects) enact(c *Change, origin pb.Region, offset uint64, e *shardpb.Entry) {
	c.kindOf(e.Kind).enact(c, ef.ledger, origin, offset, e)
	for _, h := range e.Handovers {
		ef.enactHandover(c, origin, offset, e, h)
	}
	for _, r := range e.Resolutions {
		ef.ledger.enactResolution(c, r, e.UnixMs)
	}
	for _, s := range e.Settings {
		c.setDecision(s, s.Decision)
	}
	c.keepQuotaKey(origin, offset, e)
	c.enactIndexChanges(origin, offset, e)
}

// retract is the inverse of enact, for the newest entry of the outbox that is still in effect.
func (ef *effects) retract(c *Change, e *shardpb.Entry) {
	c.retractIndexChanges(e)
	c.kindOf(e.Kind).retract(c, ef.ledger, e)
	for _, h := range e.Handovers {
		ef.retractHandover(c, h)
	}
	for _, r := range e.Resolutions {
		ef.ledger.retractResolution(c, r)
	}
	for _, s := range e.Settings {
		c.setDecision(s, s.Was)
	}
	c.dropQuotaKey(e)
}

// A tenant that changes owner has writes in both logs, and the change feed must give them in order. Offsets cannot be
// compared between logs, so an entry says which offset of the other log it follows. Few need to: a write can rest on
// the other log only through a handover, which is either an earlier entry of its own log or has come through the inbox.
//
// No cursor lies before an entry of release 0.1.0, so those need no order.

// noteHandovers is given each entry that takes effect in the inbox.
func (c *Change) noteHandovers(e *shardpb.Entry) {
	if len(e.Handovers) > 0 && c.AfterFirstRelease {
		c.State.HandedOver, c.Restated = true, true
	}
}

// orderAfterInbox is given each entry that is about to enter the outbox.
func (c *Change) orderAfterInbox(e *shardpb.Entry) {
	if c.State.HandedOver || c.AfterFirstRelease && e.Kind != shardpb.Kind_KIND_WRITE {
		e.Follows = c.ShardState.Inbox.End
	}
	if c.State.HandedOver {
		c.State.HandedOver, c.Restated = false, true
	}
}
