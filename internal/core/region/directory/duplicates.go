package directory

import (
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

// A node that is started under the name of one that runs is not heard. It would take that one's place at its next
// restart, so both the controller and the duplicate tell the operator.

// duplicate is what one of two such nodes, or its controller, has heard of the other.
type duplicate struct {
	address string
	// It has been heard of without a break from since until last.
	since, last machine.Instant
}

// duplicateGap is longer than a controller takes to miss a node. One that has only moved is a duplicate until then.
func (s *Service) duplicateGap() time.Duration { return 2 * silence(len(s.known())) }

func (s *Service) noteDuplicate(d *duplicate, address string) {
	now := s.m.Now()
	if d.last == 0 || now.Sub(d.last) >= s.duplicateGap() {
		d.since = now
	}
	d.address = address
	d.last = now
}

func (s *Service) bothRun(d duplicate) bool {
	return d.last.Sub(d.since) >= s.duplicateGap() && s.m.Now().Sub(d.last) < s.duplicateGap()
}

// runsElsewhere reports whether the sender's name is that of another process: this one, or one that its replicas hear.
// A new controller has no reports to go by.
func (s *Service) runsElsewhere(from machine.Sender) bool {
	return s.host.HearsElsewhere(from) || from.Name == s.name && from.Peer != s.m.Self().Peer
}

// refuseDuplicate answers the hello of a node whose name is taken.
func (st *controller) refuseDuplicate(c *contact, from machine.Sender) {
	if st.warning.due(st.m.Now(), time.Minute) {
		st.m.Log().Warn("two nodes have one name", "member", c.name, "at", c.peer.Address, "and_at", from.Address)
	}
	st.noteDuplicate(&c.duplicate, from.Address)
	hint := &directorypb.Hint{NameTakenAt: c.peer.Address}
	st.send(from.Peer, &directorypb.Message{Body: &directorypb.Message_Hint{Hint: hint}})
}

// IsDuplicate reports whether this node's region ignores it, for another of its name. Call it on the loop.
func (s *Service) IsDuplicate() bool { return s.bothRun(s.agent.original) }

// duplicateAlarms names the nodes that this one knows to run twice.
func (s *Service) duplicateAlarms() (alarms []string) {
	raise := func(name, original, duplicate string) {
		alarms = append(alarms, alarm.DuplicateNode.Sayf("two nodes are named %s. The region hears the one at %s, "+
			"and ignores the one at %s; stop that one", name, original, duplicate))
	}
	if s.IsDuplicate() {
		raise(s.name, s.agent.original.address, s.m.Self().Address)
	}
	if s.controller != nil {
		s.controller.eachContact(func(c *contact) {
			if s.bothRun(c.duplicate) {
				raise(c.name, c.peer.Address, c.duplicate.address)
			}
		})
	}
	return alarms
}
