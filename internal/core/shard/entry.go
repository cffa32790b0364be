package shard

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// stamp gives an entry that leaves its log all that the log's spans said of it.
func stamp(e *shardpb.Entry, p ownership.Position) {
	e.Incarnation, e.Term, e.TokenKey = p.Incarnation, uint64(p.Term), p.Key[:]
}

// extend stores an entry at the end of a log.
func (l *logStore) extend(c *change, origin pb.Region, e *shardpb.Entry, raw []byte) (offset uint64) {
	log := c.shardState.Log(origin)
	log.End++
	c.noteLogged(log.End, raw)
	if e.Incarnation != 0 {
		log.Spans = append(log.Spans, &ownership.Span{
			First: log.End, Incarnation: e.Incarnation, Term: e.Term, TokenKey: bytes.Clone(e.TokenKey), AfterRequest: log.LastRequest,
		})
		c.restated = true
	}
	if c.HasSeq(e) {
		log.LastRequest = ledger.RequestOf(e)
	}
	if origin == c.here {
		l.add(c, &l.tails.outbox, log.End, raw)
	} else {
		l.add(c, &l.tails.inbox, log.End, raw)
		if !c.afterFirstRelease {
			c.shardState.MetUnixMs = c.unixMs
		}
	}
	if c.leading {
		c.logged += uint64(len(raw))
	}
	return log.End
}

// lastWritten returns when a log's last dated entry was, or zero if that has been trimmed. The entries
// that announce restarts have no date.
func (l *logStore) lastWritten(c *change, origin pb.Region) (unixMs int64) {
	l.storeRuns(c)
	log := c.shardState.Log(origin)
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
func (ef *effects) enact(c *change, origin pb.Region, offset uint64, e *shardpb.Entry) {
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
}

// retract is the inverse of enact, for the newest entry of the outbox that is still in effect.
func (ef *effects) retract(c *change, e *shardpb.Entry) {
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
