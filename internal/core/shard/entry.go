package shard

import (
	"bytes"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// stamp gives an entry that leaves its log all that the log's spans said of it.
func stamp(e *shardpb.Entry, p ownership.Position) {
	e.Incarnation, e.Term, e.TokenKey = p.Incarnation, uint64(p.Term), p.Key[:]
}

// stamped returns the position of an entry that was given its stamp.
func stamped(origin pb.Region, offset uint64, e *shardpb.Entry) ownership.Position {
	return ownership.Position{Origin: origin, Incarnation: e.Incarnation, Offset: offset, Term: ownership.Term(e.Term), Key: ownership.KeyOf(e.TokenKey)}
}

// extend stores an entry at the end of a log.
func (l *logStore) extend(c *change, origin pb.Region, e *shardpb.Entry, raw []byte) (offset uint64) {
	log := c.shardState.Log(origin)
	log.End++
	if e.Incarnation != 0 {
		log.Spans = append(log.Spans, &ownership.Span{
			First: log.End, Incarnation: e.Incarnation, Term: e.Term, TokenKey: bytes.Clone(e.TokenKey), AfterRequest: log.LastRequest,
		})
		c.restated = true
	}
	if e.Kind == shardpb.Kind_KIND_WRITE {
		log.LastRequest = requestOf(e)
	}
	if origin == c.here {
		l.add(c, &l.tails.outbox, log.End, raw)
	} else {
		l.add(c, &l.tails.inbox, log.End, raw)
		c.shardState.MetUnixMs = c.unixMs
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
		c.check(e.UnmarshalVTUnsafe(c.itemAt(&cursor{series: c.log(origin)}, offset)))
		unixMs = e.UnixMs
	}
	return unixMs
}

// effects makes an entry of either log take effect on the tenants and their records, and takes that back if it is stranded.
type effects struct {
	ledger *ledger
}

// enact gives an entry its effect, the same in the region that wrote it and in the other.
func (ef *effects) enact(c *change, origin pb.Region, offset uint64, e *shardpb.Entry) {
	switch e.Kind {
	case shardpb.Kind_KIND_WRITE:
		ef.enactWrite(c, origin, offset, e)
	case shardpb.Kind_KIND_QUOTA:
		c.edit(e.Tenant).quota = quotaOf(e.MaxBytes)
	case shardpb.Kind_KIND_TAKEOVER:
		c.state.Takeovers = append(c.state.Takeovers, &takeoverRecord{
			Term: e.Term, Reason: strings.Clone(e.Reason), Tenants: countTaken(e.Handovers), UnixMs: e.UnixMs, ForgottenEpochs: e.ForgottenEpochs,
		})
		ef.ledger.recordLoss(c, e)
		ef.ledger.watchTenants(c, e.Term)
		c.noteFork()
		if e.KeysThrough != nil {
			c.enactExpiry(origin, offset, e)
		}
		if origin == c.here {
			c.completeExpiry()
		}
		c.state.KeysUnguarded = furthest(c.state.KeysUnguarded, e.KeysUnguarded)
		c.restated = true
		c.shardState.Outbox.EpochBumps, c.shardState.Inbox.EpochBumps = e.EpochBumps, e.EpochBumps // the other region is left no tenant to raise
	case shardpb.Kind_KIND_MOVE:
		if origin != c.here {
			c.noteOrder(origin, e, false)
		}
	case shardpb.Kind_KIND_RAISE:
		log := c.shardState.Log(origin)
		if e.EpochBumps > log.EpochBumps {
			log.BumpedOffset, log.BumpedUnixMs = offset, e.UnixMs
			c.noteFork()
		}
		log.EpochBumps, c.restated = max(log.EpochBumps, e.EpochBumps), true
	case shardpb.Kind_KIND_RESCUE:
		ef.ledger.enactRescue(c, e)
	case shardpb.Kind_KIND_RESOLUTION:
		ef.ledger.empty(c, e, false)
	case shardpb.Kind_KIND_EXPIRY:
		c.enactExpiry(origin, offset, e)
	case shardpb.Kind_KIND_REJOIN:
		ef.ledger.recordLoss(c, e)
		c.noteFork()
		c.state.KeyDoubts, c.restated = nil, true // the ledger now tells the retry of a stranded write from a repeat
	}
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
	ef.ledger.countSettings(c, e, 1)
}

// retract is the inverse of enact, for the newest entry of the outbox that is still in effect.
func (ef *effects) retract(c *change, e *shardpb.Entry) {
	switch e.Kind {
	case shardpb.Kind_KIND_WRITE:
		ef.retractWrite(c, e)
	case shardpb.Kind_KIND_QUOTA:
		c.edit(e.Tenant).quota = quotaOf(e.WasMaxBytes)
	case shardpb.Kind_KIND_TAKEOVER:
		ef.forgetTakeover(c, e.Term)
		ef.ledger.unwatchTenants(c, e.Term)
		c.retractExpiry(e)
	case shardpb.Kind_KIND_EXPIRY:
		c.retractExpiry(e)
	}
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
	ef.ledger.countSettings(c, e, -1)
}

func kindName(k shardpb.Kind) string { return strings.ToLower(strings.TrimPrefix(k.String(), "KIND_")) }
