package salvage

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// SetAsideSettings is for an entry that the group lacks.
func (a *Audit) SetAsideSettings(e *shardpb.Entry) {
	for _, s := range e.Settings {
		a.setAsideSetting(s, e.UnixMs)
	}
}

// auditSetting is for keys whose logs have trimmed or lost entries that the group lacks.
func (a *Audit) auditSetting(key, value []byte) {
	name := a.Rest(key)
	s := &shardpb.Setting{
		Tenant: string(name[:len(name)-2]), Kind: shardpb.Kind(name[len(name)-1]), Decision: &shardpb.Decision{},
	}
	a.Check(s.Decision.UnmarshalVT(value))
	if d := s.Decision; a.Err == nil &&
		a.owes(ownership.Position{Origin: d.Origin, Incarnation: d.Incarnation, Offset: d.Offset}) {
		a.setAsideSetting(s, 0)
	}
}

func (a *Audit) auditDeferred(_, value []byte) {
	item := &shardpb.Item{}
	a.Check(item.UnmarshalVT(value))
	if !Covers(a.group, a.own) {
		a.SetAside(item)
	}
}

func (a *Audit) setAsideSetting(s *shardpb.Setting, unixMs int64) {
	d := s.Decision
	if s.Kind == shardpb.Kind_KIND_MOVE && d.Home != d.Origin && !a.arrived(d) {
		return
	}
	if a.isOfCondemned(s) {
		return
	}
	item := a.withLogs(&shardpb.Entry{UnixMs: unixMs})
	a.Check(a.kinds.SpellOut(item, s))
	if log := item.Known.Log(d.Origin); a.endUnknown && d.Again == nil && d.Offset > log.End {
		// It was found without the index.
		log.Spans = append(log.Spans, &ownership.Span{First: log.End + 1, Incarnation: d.Incarnation})
		log.End = d.Offset
	}
	a.SetAside(item)
}

// arrived reports whether the other region took a move that handed a tenant over. If not, the move was never done, and
// may have been said to have failed.
func (a *Audit) arrived(d *shardpb.Decision) bool {
	log := a.own.Log(d.Origin)
	return d.Again != nil || log.StrandingOf(d.Incarnation, d.Offset) == nil && (d.Origin != a.own.Region || d.Offset <= a.own.UndoFloor)
}

func (a *Audit) setAsideDiscard(item *shardpb.Item) {
	if !Covers(a.group, a.own) {
		a.SetAside(a.withLogs(discardOf(ledger.NameOf(item), item.ResolvedBy)))
	}
}

// decisionsIn returns the quotas and the discards of an entry that the other region sent. Unlike a command, the entry
// shows that they were made. A move is left out: nothing shows that this region took it, so it may have failed.
func (x *extraction) decisionsIn(p ownership.Position, e *shardpb.Entry) (items []*shardpb.Item) {
	itemOf := func(w *shardpb.Entry, replaced *shardpb.Decision) *shardpb.Item {
		w.Term = uint64(p.Term)
		return &shardpb.Item{
			Write: w, Origin: p.Origin, LogIncarnation: p.Incarnation, LogOffset: p.Offset, Known: logsUpTo(p, replaced),
		}
	}
	for _, s := range e.Settings {
		if s.Kind == shardpb.Kind_KIND_QUOTA {
			item := itemOf(&shardpb.Entry{UnixMs: e.UnixMs}, s.Was)
			x.Check(x.kinds.SpellOut(item, s))
			items = append(items, item)
		}
	}
	for _, r := range e.Resolutions {
		if r.State == ledger.Discarded {
			items = append(items, itemOf(discardOf(r.Item, r.Actor), nil))
		}
	}
	return items
}

// logsUpTo describes as much of the logs as an entry proves: its own incarnation, and the decision that it replaced.
// That may be nil.
func logsUpTo(p ownership.Position, replaced *shardpb.Decision) *ownership.ShardState {
	known := ownership.NewShardState(p.Origin.Other())
	extend := func(origin pb.Region, incarnation, offset uint64) {
		if log := known.Log(origin); offset > log.End {
			log.Spans = append(log.Spans, &ownership.Span{First: log.End + 1, Incarnation: incarnation})
			log.End = offset
		}
	}
	for _, d := range []*shardpb.Decision{replaced, replaced.GetAgain()} {
		if d.GetOrigin().Valid() && (d.Origin != p.Origin || d.Offset < p.Offset) {
			extend(d.Origin, d.Incarnation, d.Offset)
		}
	}
	extend(p.Origin, p.Incarnation, p.Offset)
	return known
}

func discardOf(name []byte, actor string) *shardpb.Entry {
	tenant, _, _ := bytes.Cut(name, []byte{0})
	return &shardpb.Entry{
		Kind:        shardpb.Kind_KIND_RESOLUTION,
		Tenant:      string(tenant),
		Resolutions: []*shardpb.Resolution{{Item: name, State: ledger.Discarded, Actor: actor}},
	}
}
