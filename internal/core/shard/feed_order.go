package shard

import "tidewell.dev/homeport/internal/core/shard/shardpb"

// A tenant that changes owner has writes in both logs, and the change feed must give them in order. Offsets cannot be
// compared between logs, so an entry says which offset of the other log it follows. Few need to: a write can rest on
// the other log only through a handover, which is either an earlier entry of its own log or has come through the inbox.
//
// No cursor lies before an entry of release 0.1.0, so those need no order.

// noteHandovers is given each entry that takes effect in the inbox.
func (c *change) noteHandovers(e *shardpb.Entry) {
	if len(e.Handovers) > 0 && c.afterFirstRelease {
		c.state.HandedOver, c.restated = true, true
	}
}

// orderAfterInbox is given each entry that is about to enter the outbox.
func (c *change) orderAfterInbox(e *shardpb.Entry) {
	if c.state.HandedOver || c.afterFirstRelease && e.Kind != shardpb.Kind_KIND_WRITE {
		e.Follows = c.shardState.Inbox.End
	}
	if c.state.HandedOver {
		c.state.HandedOver, c.restated = false, true
	}
}
