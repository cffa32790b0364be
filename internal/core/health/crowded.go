package health

import (
	"slices"
	"time"
)

// A virtual machine whose host is crowded stands still for milliseconds at a time. Its quickest sync is as quick as
// ever, and its longer waits look like those of load, so timing cannot single it out. But its kernel counts the time that
// the host withholds, whatever the node's role. So such a node is Slow while that lasts, and needs no rest afterwards.
const (
	// A host is crowded if it withholds this share of the time, and this many times what a peer's host does.
	crowdedShare  = 0.2
	crowdedFactor = 2.5
	// A crowd thins for moments, and leadership gains nothing by coming back. So the verdict stands while this part of
	// the evidence does, and for crowdLasts more.
	lingering  = 0.5
	crowdLasts = 20 * time.Second
)

// crowding decides whether a node's host makes it Slow.
type crowding struct {
	withheld   float64
	worse      bool          // than a peer's host, in the last period
	crowdedFor time.Duration // without a break
	left       time.Duration // for which the verdict stands
}

func (c *crowding) crowded() bool { return c.left > 0 }

func (c *crowding) review(elapsed time.Duration, s Situation, burdened bool) {
	c.withheld = s.Withheld
	c.left = max(c.left-elapsed, 0)
	evidence := s.Withheld
	if c.crowded() {
		evidence /= lingering
	}
	// A peer that reports no waits says nothing of its host.
	c.worse = evidence >= crowdedShare && slices.ContainsFunc(s.Peers, func(p Peer) bool {
		return p.Waits != (Waits{}) && evidence > crowdedFactor*p.Withheld
	})
	// A host that caps each guest withholds most from whichever leads. A crowded follower shows that these do not.
	capped := burdened && !slices.ContainsFunc(s.Peers, func(p Peer) bool { return p.Withheld >= crowdedShare })
	if !c.worse || capped {
		c.crowdedFor = 0
		return
	}
	c.crowdedFor += elapsed
	if c.crowded() || c.crowdedFor >= slowTimeout {
		c.left = crowdLasts
	}
}
