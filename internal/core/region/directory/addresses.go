package directory

import "tidewell.dev/homeport/internal/machine"

// The cluster map says where each member is, but only a controller can change it. A region that returns at other
// addresses has to elect one first. Its settings name only the founders, so the nodes that were added later are found
// in three steps:
//
//  1. A node that finds no controller greets the directory's seats and the founders (agent.seek).
//  2. Those note where the greeting came from.
//  3. Their hints pass on what they have noted of the seats.
//
// An address is only a place to call. Whether the node there is heard is decided by its disk (replica/peers/disks.go).

// movedMember is where a member was heard, when the cluster map had another address for it.
type movedMember struct {
	address string
	heard   machine.Instant
}

// movedMembers has them by name.
type movedMembers map[string]movedMember

// Resolve returns where a node of this region is.
func (s *Service) Resolve(node string) (machine.Peer, bool) {
	address := findMember(s.near.clusterMap, node).GetPeer()
	switch founder := findMember(s.founders, node); {
	case address != "" && !s.agent.doubtsAddresses():
	case founder != nil:
		address = founder.Peer
	case node == s.name:
		address = s.m.Self().Address
	case s.isRecent(s.greetedFrom[node]):
		address = s.greetedFrom[node].address
	case s.isRecent(s.saidToBeAt[node]):
		address = s.saidToBeAt[node].address
	}
	return s.peer(address), address != ""
}

// HasMoved reports whether the cluster map has another address for this node.
func (s *Service) HasMoved() bool {
	address := findMember(s.near.clusterMap, s.name).GetPeer()
	return address != "" && address != s.m.Self().Address
}

func (s *Service) isRecent(m movedMember) bool {
	return m.address != "" && s.m.Now().Sub(m.heard) < s.patience()
}

func (s *Service) noteAddress(in movedMembers, name, address string) {
	if m := findMember(s.near.clusterMap, name); m == nil || m.Peer == address {
		delete(in, name)
		return
	}
	in[name] = movedMember{address, s.m.Now()}
}

// movedSeats leaves out what this node was only told, or two nodes could keep a former address alive between them.
func (s *Service) movedSeats() (moved []*member) {
	for _, name := range s.seats() {
		if m := s.greetedFrom[name]; s.isRecent(m) {
			moved = append(moved, &member{Name: name, Peer: m.address})
		}
	}
	return moved
}
