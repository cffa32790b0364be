package salvage

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func AnyGaps(a *ownership.ShardState) bool {
	return slices.ContainsFunc(slices.Concat(a.Outbox.Strandings, a.Inbox.Strandings), HasGaps)
}

func logsAreEmpty(a *ownership.ShardState) bool { return a.Outbox.End == 0 && a.Inbox.End == 0 }

// HasGaps reports whether some of a stranding's writes did not reach the ledger whole.
func HasGaps(s *ownership.Stranding) bool { return s.Lost || s.Incomplete }

// HasLeftGaps reports whether a salvage has brought some of a shard's entries to the survivor's ledger only in part, or
// not at all.
func HasLeftGaps(own, survivor *ownership.ShardState) bool {
	in := func(held, filed *ownership.Log) bool {
		return slices.ContainsFunc(filed.Strandings, func(s *ownership.Stranding) bool {
			known := held.StrandingOf(s.Incarnation, s.First)
			return HasGaps(s) && held.Has(s.Incarnation, s.First) && (known == nil || !HasGaps(known))
		})
	}
	return in(own.Outbox, survivor.Inbox) || in(own.Inbox, survivor.Outbox)
}

// AccountsFor reports whether a log has an entry in force, or has given it to the ledger whole.
func AccountsFor(l *ownership.Log, incarnation, offset uint64) bool {
	if s := l.StrandingOf(incarnation, offset); s != nil {
		return !HasGaps(s)
	}
	return l.Has(incarnation, offset)
}

// Covers reports whether a group has all that the two logs of a replica had, in force or in its ledger.
func Covers(group, replica *ownership.ShardState) bool {
	return group.Outbox.Extends(replica.Outbox) && group.Inbox.Extends(replica.Inbox) && !AnyGaps(group)
}

// BareLogs keeps only what says which entries a shard has.
func BareLogs(a *ownership.ShardState) *ownership.ShardState {
	bare := func(l *ownership.Log) *ownership.Log {
		b := &ownership.Log{End: l.End}
		for _, s := range l.Spans {
			b.Spans = append(b.Spans, &ownership.Span{First: s.First, Incarnation: s.Incarnation, Term: s.Term})
		}
		for _, s := range l.Strandings {
			b.Strandings = append(b.Strandings, &ownership.Stranding{Incarnation: s.Incarnation, First: s.First, Last: s.Last})
		}
		return b
	}
	return &ownership.ShardState{Region: a.Region, Outbox: bare(a.Outbox), Inbox: bare(a.Inbox)}
}

func (a *Audit) owes(p ownership.Position) bool {
	return !AccountsFor(a.group.Log(p.Origin), p.Incarnation, p.Offset)
}

// firstOwed returns the first offset of a log that the group lacks, or one past its end.
func (a *Audit) firstOwed(origin pb.Region) uint64 {
	own, group := a.own.Log(origin), a.group.Log(origin)
	offset := own.Common(group) + 1
	for _, s := range group.Strandings {
		if HasGaps(s) && own.Has(s.Incarnation, s.First) {
			offset = min(offset, s.First)
		}
	}
	for offset <= own.End && !a.owes(a.own.Position(origin, offset)) {
		offset++
	}
	return offset
}

// HasInForce reports whether a log has an entry that no takeover has stranded.
func HasInForce(l *ownership.Log, at ledger.EntryPlace) bool {
	return l.Has(at.Incarnation, at.Offset) && l.StrandingOf(at.Incarnation, at.Offset) == nil
}
