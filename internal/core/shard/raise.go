package shard

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A doubt is the lease's finding that a takeover may have been lost with a region's disks. Clients may
// have seen that takeover's epochs, so each region raises its own tenants past them before it writes again.

// epochsPerDoubt passes all that a region can do to an epoch without the other's help: one for a move
// that never arrived, three for terms that it left out, and two for the takeover itself. It is even, so
// the owner stays the same, and a shard that has forgotten an earlier raise as well makes up for both.
const epochsPerDoubt = 6

// raiseForDoubts raises every tenant that this region owns.
func (c *change) raiseForDoubts(doubts uint64) {
	if had := c.account.Outbox.Doubts; doubts > had && c.account.Writable() {
		raises := c.raises(c.tenants.names(), (doubts-had)*epochsPerDoubt)
		c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises, Doubts: doubts})
	}
}

// epochsOwed returns how far the other region's tenants are yet to be raised, as far as its log has
// arrived here. A tenant that comes from there, by a move or a takeover, must be raised here instead.
func (c *change) epochsOwed() uint64 {
	here, there := c.account.Outbox.Doubts, c.account.Inbox.Doubts
	return (here - min(here, there)) * epochsPerDoubt
}

// raiseArrivals raises the tenants that an entry of the other region's log has just handed to this one.
func (c *change) raiseArrivals(e *shardpb.Entry) {
	if len(e.Handovers) == 0 || c.epochsOwed() == 0 {
		return
	}
	var names []string
	for _, h := range e.Handovers {
		names = append(names, h.Tenant)
	}
	if raises := c.raises(names, c.epochsOwed()); len(raises) > 0 && c.account.Writable() {
		c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

func (c *change) raises(names []string, epochs uint64) (raises []*shardpb.Handover) {
	for _, name := range names {
		if t := c.tenants.current(name); t.owner == c.here && name != unborn {
			raises = append(raises, t.handOver(name, t.home, c.here, t.epoch+epochs))
		}
	}
	return raises
}
