package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// Each node judges its own health (package health), and reports the verdict. The controller gives a sick node no
// replica, names it in the status, and after Config.ReplaceAfter moves its replicas to the others.
//
// One thing a node cannot find out alone: whether others can dial it. A connection serves both ways, so a node behind a
// firewall is heard and answered, and yet can be sent no snapshot. So the controller knocks, on a lane on which nobody
// else speaks, and tells the node how many knocks went unanswered.

const (
	// knockAgainAfter is longer than an idle connection stays open, so that each round dials anew.
	knockAgainAfter = 5 * time.Minute
	// knocksAtOnce spreads a new controller's handshakes. It is for one tick.
	knocksAtOnce = 4
)

// door is what the controller knows of whether one boot of a node can be dialled.
type door struct {
	bootID     uint64
	knocking   cooldown
	unanswered uint32 // knocks in a row
}

// knock runs at every tick of the controller.
func (st *controller) knock(now machine.Instant) {
	if st.Level() < release.Rolling {
		return
	}
	begun := 0
	st.eachContact(func(c *contact) {
		if st.reporting(c.name) == nil || c.door.bootID != c.bootID {
			c.door = door{bootID: c.bootID}
		}
		first := c.door.unanswered == 0
		if c.name == st.name || st.reporting(c.name) == nil || first && begun == knocksAtOnce {
			return
		}
		if first && c.health().Cause == health.Undialable {
			c.door.knocking.next = min(c.door.knocking.next, now.Add(health.KnockGap)) // Only a knock ends that verdict.
		}
		// A node that has stopped reporting answers nothing, and that is not for want of a door.
		if now.Sub(c.heard) > beat(len(st.roll()))*3/2 || !c.door.knocking.due(now, health.KnockGap) {
			return
		}
		if first {
			begun++
		}
		c.door.unanswered++
		st.m.Send(c.peer, machine.TopicKnock, nil)
	})
}

func (s *Service) answerKnock(from machine.Sender, _ []byte) {
	s.host.Judge().Dialled()
	s.m.Send(from.Peer, machine.TopicKnockAnswer, nil)
}

func (s *Service) knockAnswered(from machine.Sender, _ []byte) {
	st := s.controller
	if st == nil {
		return
	}
	if c := st.contacts[from.Name]; c != nil && c.door.bootID == from.BootID {
		c.door.unanswered = 0
		c.door.knocking.next = s.m.Now().Add(knockAgainAfter)
		st.dialsOut = true
	}
}

// missedKnocks is what a node is told. A controller that has reached nobody may itself be at fault.
func (st *controller) missedKnocks(c *contact) uint32 {
	if !st.dialsOut || c.door.bootID != c.bootID {
		return 0
	}
	return c.door.unanswered
}

// sickness returns what a node reports of a verdict.
func sickness(v health.Verdict) *directorypb.Sickness {
	if !v.Sick {
		return nil
	}
	return &directorypb.Sickness{Cause: uint32(v.Cause), Lasting: v.Lasting, ForMs: v.SickFor.Milliseconds()}
}

// health returns the part of its verdict that a node last reported. The contact may be nil.
func (c *contact) health() health.Verdict {
	if c == nil || c.report.GetSickness() == nil {
		return health.Verdict{}
	}
	s := c.report.Sickness
	return health.Verdict{
		Sick: true, Lasting: s.Lasting, Cause: health.Cause(s.Cause), SickFor: time.Duration(s.ForMs) * time.Millisecond,
	}
}

// unreachable reports whether a move to a node would get nowhere, as far as the controller knows.
func (st *controller) unreachable(name string) bool {
	c := st.contacts[name]
	if c == nil {
		return false
	}
	return c.health().Cause == health.Undialable || st.missedKnocks(c) > 2 || st.m.Now() < c.stuck.until
}

// fit reports whether a node's health allows it another replica.
func (st *controller) fit(name string) bool {
	return !st.unreachable(name) && !st.contacts[name].health().Sick
}

// fitNodes returns those of the goal's nodes that are fit.
func (st *controller) fitNodes() []string {
	return slices.DeleteFunc(st.goal.names(), func(name string) bool { return !st.fit(name) })
}

// longSick reports whether a node has been sick for as long as a dead one is waited for.
func (st *controller) longSick(name string) bool {
	v := st.contacts[name].health()
	return v.Lasting && v.SickFor > st.config.ReplaceAfter
}

// healthAlarms names the nodes that are sick, or to which moves are stuck. Only the controller knows.
func (s *Service) healthAlarms() (alarms []string) {
	st := s.controller
	if st == nil {
		return nil
	}
	st.eachContact(func(c *contact) {
		switch v := c.health(); {
		case c.down:
		case v.Lasting:
			alarms = append(alarms, alarm.NodeSick.Sayf("%s %s. Other nodes take its work where they can; "+
				"see docs/runbooks/node-sick.md", c.name, v.Cause))
		case c.stuck.lately(st.m.Now()):
			alarms = append(alarms, alarm.MoveStuck.Sayf("a replica's move to %s made no progress, and was given up. "+
				"It will be tried again; see docs/runbooks/node-sick.md", c.name))
		}
	})
	return alarms
}
