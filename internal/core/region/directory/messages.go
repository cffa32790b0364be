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
		if s.controller != nil {
			s.controller.recall(m.Tell.ClusterMap)
			return
		}
		s.bootstrapper.told(from, m.Tell)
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
