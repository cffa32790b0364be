package peers

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// A later disk does not take the name of a node that still runs. Records of disks spread (disks.go), so one peer
// that had merely lost touch with the node would give its name away for all. With two names gone, a group has to
// restart. These rules prevent that:
//
//  1. A peer that hears the node tells the duplicate, whose heartbeats pass that on to the rest.
//  2. Another disk at another address has to call for a while before it is heard. By then it has been told, or the
//     node has called too.
//  3. A node on an empty disk cannot tell which address is another. So a process that may be a copy says that it is
//     one, for that same while.
//  4. Copies may find each other first. So one also calls each peer where that last ran, unless all of them have moved.
//
// They only withhold a hearing, as the loss of a message would.

// mayBeDuplicate reports whether a heartbeat is to be ignored by those rules.
func (p *Peer) mayBeDuplicate(from machine.Sender, heartbeat *replicapb.NodeHeartbeat) bool {
	s, record := p.set, p.set.disks.latest[p.Name]
	if diskIDOf(heartbeat.Disk) == record.diskID {
		return false
	}
	if record.address == "" { // This node may be on an empty disk, and then has only its settings to go by.
		expected, _ := s.config.Resolve(p.Name)
		record.address = expected.Address
	}
	moved := record.address != "" && record.address != from.Address
	if moved {
		p.hasMoved = true
		p.challengedAt = cmp.Or(p.challengedAt, s.now())
	}
	return heartbeat.Duplicate || moved && s.now()-p.challengedAt <= LongestHiccup
}

// noteHeardAt records where the peer runs. It is heard whether or not that is durable yet.
func (p *Peer) noteHeardAt(at machine.Peer) {
	p.heardAt, p.challengedAt = at, 0
	disks := &p.set.disks
	if record, known := disks.latest[p.Name]; known && record.address != at.Address {
		record.address = at.Address
		disks.latest[p.Name] = record
		disks.revision++
		p.set.SaveDisks()
	}
}

// refuseDuplicate answers a process that has this peer's name, and runs elsewhere.
func (p *Peer) refuseDuplicate(from machine.Sender) {
	s := p.set
	if s.now() >= s.disks.warnAt {
		s.disks.warnAt = s.now() + 60*Second
		s.m.Log().Warn("two nodes have one name; the second is not heard while the first runs", "member", p.Name,
			"at", p.heardAt.Address, "and_at", from.Address)
	}
	if p.JustHeard() {
		refusal := s.refusalOf(from)
		refusal.NameTaken = true
		s.m.Send(from.Peer, machine.TopicHeartbeat, codec.Encode(refusal))
	}
}

// askOriginal has a duplicate told, though it looks for the peer elsewhere. It may have found the peer's own copy.
func (p *Peer) askOriginal(heartbeat *replicapb.NodeHeartbeat) {
	if p.heard {
		return
	}
	s, original := p.set, p.refusedFrom
	if original.Address == "" && s.config.MayBeCopy() && slices.ContainsFunc(s.list, (*Peer).hasStayed) {
		original = machine.Peer{Site: s.m.Self().Site, Address: s.disks.latest[p.Name].address}
	}
	if original.Address != "" && original != p.address {
		s.m.Send(original, machine.TopicHeartbeat, codec.Encode(heartbeat))
	}
}

// hasStayed reports whether the peer runs, and has not been met at another address than it had.
func (p *Peer) hasStayed() bool {
	return p.Runs() && !p.hasMoved && p.address.Address == p.set.disks.latest[p.Name].address
}

func (s *Set) refusalOf(refused machine.Sender) *replicapb.NodeHeartbeat {
	return &replicapb.NodeHeartbeat{
		Wanted: true, Refusal: true, Hears: refused.BootID, Disk: s.disks.describe(s.name), Duplicate: s.isDuplicate(),
	}
}

func (s *Set) isDuplicate() bool {
	if s.now() <= LongestHiccup && s.config.MayBeCopy() {
		return true
	}
	return s.disks.nameTakenAt != 0 && s.now()-s.disks.nameTakenAt < Second
}
