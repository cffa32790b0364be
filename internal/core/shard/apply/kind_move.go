package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// moveKind carries out or cancels an operator's order (handover_orders.go). Its handovers change tenants' owners or homes.
type moveKind struct{}

func (moveKind) enact(c *Change, _ *ledgerWriter, origin pb.Region, _ uint64, e *shardpb.Entry) {
	if origin != c.Here {
		c.noteOrder(origin, e, false)
	}
	c.countMoves(e, 1)
}

func (moveKind) retract(c *Change, _ *ledgerWriter, e *shardpb.Entry) { c.countMoves(e, -1) }

func (k moveKind) strand(c *Change, _ *ledgerWriter, in *ownership.Stranding, origin pb.Region, e *shardpb.Entry) {
	c.noteOrder(origin, e, true)
	in.Moves += countTenants(e.Handovers)
	in.SettingsOf = FirstNames(in.SettingsOf, k.tenantsOf(e))
}

// answer begins to match the open items of the tenants that were moved here. If an item crossed the move on the link,
// then neither region was the owner when it filed the item.
func (moveKind) answer(c *Change, _ *ledgerWriter, _ *filing, e *shardpb.Entry) {
	if c.State.StrandedOpen == 0 {
		return
	}
	for _, h := range e.Handovers {
		passed := c.State.MatchFrom == nil || h.Tenant < string(c.State.MatchFrom)
		if h.Owner == c.Here && passed && c.WatchOf(h.Tenant).Open > 0 {
			c.State.MatchFrom, c.Restated = append([]byte{}, h.Tenant...), true
		}
	}
}

func (k moveKind) answerStranded(_ *Change, _ *ledgerWriter, f *filing, p ownership.Position, e *shardpb.Entry) {
	if len(k.tenantsOf(e)) > 0 {
		f.restoreLater(p, e)
	}
}

func (moveKind) recover(a *salvage.Audit, _ ownership.Position, e *shardpb.Entry, _ bool) {
	a.SetAsideSettings(e)
}

func (k moveKind) setting() settingKind { return k }

func (moveKind) tenantsOf(e *shardpb.Entry) []string {
	var tenants []string
	for _, h := range homesSetBy(e) {
		tenants = append(tenants, h.Tenant)
	}
	return tenants
}

func (moveKind) restore(c *Change, rs *resolver, stranded *shardpb.Entry) {
	rs.restoreHomes(c, stranded)
}

func (moveKind) spellOut(e *shardpb.Entry, d *shardpb.Decision) {
	e.Handovers = []*shardpb.Handover{{Tenant: e.Tenant, Home: d.Home}}
}

func (moveKind) again(spelledOut *shardpb.Entry, t *keyspace.Row) *shardpb.Entry {
	h := t.HandOver(spelledOut.Tenant, spelledOut.Handovers[0].Home, t.Owner, t.Epoch)
	return &shardpb.Entry{Kind: shardpb.Kind_KIND_MOVE, Handovers: []*shardpb.Handover{h}}
}

func (c *Change) countMoves(e *shardpb.Entry, sign int64) {
	count := func(p *shardpb.WatchPeriod) { p.Moves += sign }
	for _, s := range e.Settings {
		c.countSetting(e, s.Tenant, count)
	}
}

func (moveKind) check(*shardpb.Entry) error                      { return nil }
func (moveKind) misfit(*Change, pb.Region, *shardpb.Entry) error { return nil }
func (moveKind) item() itemKind                                  { return nil }
