package directory

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

// receive hands a message from this region to the controller, the agent or the bootstrapper.
func (s *Service) receive(from machine.Sender, m *directorypb.Message) {
	switch m := m.Body.(type) {
	case *directorypb.Message_Hello:
		s.noteAddress(s.greetedFrom, from.Name, from.Address)
		if s.controller != nil {
			s.controller.hello(from, m.Hello)
			return
		}
		s.bootstrapper.overhear(from, m.Hello.Version)
		s.hint(from.Peer)
	case *directorypb.Message_Report:
		if s.controller == nil || !s.controller.report(from, m.Report) {
			s.hint(from.Peer)
		}
	case *directorypb.Message_Hint:
		for _, seat := range m.Hint.GetMoved() {
			s.noteAddress(s.saidToBeAt, seat.Name, seat.Peer)
		}
		s.agent.hinted(from, m.Hint)
	case *directorypb.Message_Update:
		s.agent.update(from, m.Update)
	case *directorypb.Message_Ask:
		s.bootstrapper.tell(from, m.Ask)
	case *directorypb.Message_Tell:
		s.hearTell(from, m.Tell)
	}
}

// hearTell acts on a map that is withheld once it has been fetched.
func (s *Service) hearTell(from machine.Sender, t *directorypb.Tell) {
	if c := t.ClusterMap; c.GetWithheld() != 0 {
		t.ClusterMap = nil
		if !s.recalling.busy() {
			s.recalling.start(s, from.Peer, c, s.recall)
		}
	}
	if t.ClusterMap != nil {
		s.recall(t.ClusterMap)
	}
	if s.controller == nil {
		s.bootstrapper.told(from, t)
	}
}

func (s *Service) recall(c *clusterMap) {
	if s.controller != nil {
		s.controller.recall(c)
	} else {
		s.bootstrapper.adopt(c)
	}
}

func (s *Service) hint(to machine.Peer) {
	hint := &directorypb.Hint{Leader: s.liveLeader(), Moved: s.movedSeats()}
	s.send(to, &directorypb.Message{Body: &directorypb.Message_Hint{Hint: hint}})
}

func (s *Service) ask(to machine.Peer, forClusterMap bool) {
	s.send(to, &directorypb.Message{Body: &directorypb.Message_Ask{Ask: &directorypb.Ask{ClusterMap: forClusterMap}}})
}

// liveLeader returns the leader's address if there is fresh evidence of one.
func (s *Service) liveLeader() string {
	leader, _ := s.Leader()
	if s.controller == nil && (leader == s.m.Self().Peer || s.status.Leader == "" && !s.agent.connected()) {
		return ""
	}
	return leader.Address
}

func (s *Service) send(to machine.Peer, m *directorypb.Message) {
	if to.Address != "" {
		s.m.Send(to, machine.TopicDirectory, codec.Encode(m))
	}
}
