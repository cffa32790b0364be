package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/machine"
)

// A directory can need a node that no longer has a seat in it:
//
//  1. It moves from a, b and c to c, d and e. a and b erase their replicas.
//  2. c, d and e return on disks from before that. Only c has a log, and its voters are a, b and c.
//  3. d and e have no vote, and found no group while c has one.
//
// So a node that hears no controller asks the seats what they hold. It joins with an empty replica, as a voter does
// that has lost its disk, and the group compares logs as after any such loss.

// tickUnseated judges each round of questions by its own answers, since a seat that was empty may have been filled.
func (c *bootstrapper) tickUnseated(now machine.Instant) {
	if now.Sub(c.started) < usualFounding/2 || !c.asking.due(now, beat(len(c.known()))) {
		return
	}
	asked := c.seats()
	voters, silent := c.formerVoters()
	c.neededSeats = nil
	if voters != nil && len(silent) > 0 {
		c.neededSeats = silent
	} else if voters != nil {
		if _, tooMany := c.silent(); !tooMany && c.invitation() != nil {
			c.m.Log().Warn("the directory has forgotten that it moved: joining it again", "with", voters)
			c.place(voters)
		}
		asked = nil
		for _, m := range c.known() {
			asked = append(asked, m.Name)
		}
	}
	c.missedBySeats = c.missingBySeats()
	clear(c.answers)
	for _, name := range asked {
		to, _ := c.Resolve(name)
		c.ask(to, false)
	}
}

// formerVoters returns the voters of a seat that counts on this node, and the seats that are silent. The directory may
// live on at one of those. It returns no voters if a seat has a log that does not count on this node.
func (c *bootstrapper) formerVoters() (voters, silent []string) {
	for _, name := range c.seats() {
		switch t := c.answers[name]; {
		case t == nil:
			silent = append(silent, name)
		case c.invites(name, t):
			voters = t.Voters
		case len(t.Voters) > 0:
			return nil, nil
		}
	}
	return voters, silent
}

// NeededSeats names the silent seats that keep this node from joining a directory which needs it. Call it on the loop.
func (s *Service) NeededSeats() []string {
	if s.liveLeader() != "" || !s.bootstrapper.needed() || slices.Contains(s.seats(), s.name) {
		return nil
	}
	return s.bootstrapper.neededSeats
}

// missingBySeats returns the seats that are silent, and the founders that the others wait for.
func (c *bootstrapper) missingBySeats() (names []string) {
	for _, name := range c.seats() {
		if t := c.answers[name]; t == nil {
			names = append(names, name)
		} else {
			names = append(names, t.AwaitedFounders...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
