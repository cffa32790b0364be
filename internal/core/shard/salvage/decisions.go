package salvage

import (
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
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
		discard := &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Discarded, Actor: item.ResolvedBy}
		a.SetAside(a.withLogs(&shardpb.Entry{
			Kind: shardpb.Kind_KIND_RESOLUTION, Tenant: item.Write.Tenant, Resolutions: []*shardpb.Resolution{discard},
		}))
	}
}
