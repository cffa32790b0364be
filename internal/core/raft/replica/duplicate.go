package replica

import (
	"cmp"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// A later disk does not take the name of a node that still runs. Records of disks spread (disk_id.go), so one peer
// that had merely lost touch with the node would give its name away for all. With two names gone, a group has to
// restart. Two rules prevent that:
//
//  1. A peer that hears the node tells the duplicate, whose heartbeats pass that on to the rest.
//  2. Another disk at another address has to call for a while before it is heard. By then it has been told, or the
//     node has called too.
//
// Both only withhold a hearing, as the loss of a message would.

// mayBeDuplicate reports whether a heartbeat is to be ignored by those rules.
func (p *peer) mayBeDuplicate(from machine.Sender, heartbeat *replicapb.NodeHeartbeat) bool {
	h, record := p.host, p.host.disks.latest[p.name]
	if diskIDOf(heartbeat.Disk) == record.diskID {
		return false
	}
	if record.address == "" { // This node may be on an empty disk, and then has only its settings to go by.
		expected, _ := h.config.Resolve(p.name)
		record.address = expected.Address
	}
	moved := record.address != "" && record.address != from.Address
	if moved {
		p.challengedAt = cmp.Or(p.challengedAt, h.now)
	}
	return heartbeat.Duplicate || moved && h.now-p.challengedAt <= longestHiccup
}

// noteHeardAt records where the peer runs. It is heard whether or not that is durable yet.
func (p *peer) noteHeardAt(at machine.Peer) {
	p.heardAt, p.challengedAt = at, 0
	disks := &p.host.disks
	if record, known := disks.latest[p.name]; known && record.address != at.Address {
		record.address = at.Address
		disks.latest[p.name] = record
		disks.revision++
		p.host.saveDiskRecords()
	}
}

// refuseDuplicate answers a process that has this peer's name, and runs elsewhere.
func (p *peer) refuseDuplicate(from machine.Sender) {
	h := p.host
	if h.now >= h.disks.warnAt {
		h.disks.warnAt = h.now + 60*second
		h.m.Log().Warn("two nodes have one name; the second is not heard while the first runs", "member", p.name,
			"at", p.heardAt.Address, "and_at", from.Address)
	}
	if p.justHeard() {
		refusal := h.refusalOf(from)
		refusal.NameTaken = true
		h.m.Send(from.Peer, machine.TopicHeartbeat, codec.Encode(refusal))
	}
}

// askRefuserAgain keeps a duplicate told, once it looks for the peer elsewhere. It may have found the peer's own copy.
func (p *peer) askRefuserAgain(heartbeat *replicapb.NodeHeartbeat) {
	if !p.heard && p.refusedFrom != (machine.Peer{}) && p.refusedFrom != p.address {
		p.host.m.Send(p.refusedFrom, machine.TopicHeartbeat, codec.Encode(heartbeat))
	}
}

func (h *Host) refusalOf(refused machine.Sender) *replicapb.NodeHeartbeat {
	return &replicapb.NodeHeartbeat{
		Wanted: true, Refusal: true, Hears: refused.BootID, Disk: h.disks.describe(h.name), Duplicate: h.isDuplicate(),
	}
}

func (h *Host) isDuplicate() bool {
	return h.disks.nameTakenAt != 0 && h.now-h.disks.nameTakenAt < second
}
