package apply

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
)

// A node mostly has one thread, so a long command lets the node's clients go first, between its items. A follower and a
// rehearsal always do. A leader mostly does not, since its shard's writes would wait for the stretched command. But a step of
// an index's build or of an expiry takes milliseconds, for which it would hold up every other shard.

// longStep is the state of a command that gives way on a leader too.
type longStep struct {
	// giveWayIfDue is nil for any other command.
	giveWayIfDue func() time.Duration
	// gaveWay is no part of the time that the command took.
	gaveWay time.Duration
}

func (c *Change) beginLongStep() {
	c.longStep.giveWayIfDue = replica.GivingWay(c.Shard.M)
	c.giveWay()
}

// giveWay comes before each item of a long command. It must not be called during a scan.
func (c *Change) giveWay() {
	switch {
	case c.Trial != nil:
		c.Trial.Stints.GiveWayIfDue(c.Shard.M)
	case c.longStep.giveWayIfDue != nil:
		c.longStep.gaveWay += c.longStep.giveWayIfDue()
	default:
		c.Shard.Group.GiveWay()
	}
}
