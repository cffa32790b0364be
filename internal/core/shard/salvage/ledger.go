package salvage

import (
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// auditItem leaves out an item that a client has made again. Of one that was discarded, it sets aside the discard.
// One that was found without the index may have been closed since.
func (a *Audit) auditItem(stored []byte, found bool) {
	item := &shardpb.Item{}
	a.Check(item.UnmarshalVT(stored))
	if a.Err == nil && item.State == ledger.Discarded {
		a.setAsideDiscard(item)
	}
	if a.Err != nil || item.Emptied || item.State != ledger.Open && item.State != ledger.Replayed ||
		len(item.ReplayOf) > 0 || found && a.survey.closed[string(ledger.NameOf(item))] {
		return
	}
	if ledger.IsRescued(item) && a.group.Outbox.Extends(a.own.Outbox) && a.group.Inbox.Extends(a.own.Inbox) && !a.endUnknown || !ledger.IsRescued(item) && !a.owes(ledger.PositionOf(item)) {
		return
	}
	item.MayBeInForce = item.MayBeInForce || found
	incomplete := item.Write.Incomplete
	a.LoadOps(item)
	if a.checked() {
		a.setAsideItem(item)
	} else {
		item.Write.Incomplete, a.opless[string(ledger.NameOf(item))] = incomplete, item
	}
}

func (a *Audit) setAsideItem(stored *shardpb.Item) {
	if ledger.IsRescued(stored) {
		stored.State = 0
		stored.ResolvedBy = ""
		stored.ResolvedUnixMs = 0
		stored.RemadeBy = 0
		stored.Replaced = 0
		stored.Beneath = nil
		a.SetAside(stored)
		return
	}
	item := ledger.PlacedItem(ledger.PositionOf(stored), stored.Write)
	item.MayBeInForce = item.MayBeInForce || stored.MayBeInForce
	a.setAsideWrite(item, stored)
}
