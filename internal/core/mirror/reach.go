package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/directory"
	"tidewell.dev/homeport/internal/core/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/replica"
	"tidewell.dev/homeport/internal/machine"
)

// Any copy of a group may come to lead it, on either side. So a node probes every far copy of the
// groups that it holds, which in cells is three nodes. That tells which copy here is best placed to
// lead, and it keeps open the connections that a new leader will need.
const (
	probePeriod = 500 * time.Millisecond
	// A far node is out of reach once three probes in a row have gone unanswered.
	reachLasts = 3*probePeriod + probePeriod/2
)

// copiesOf returns the members that hold a group.
func copiesOf(atlas *directory.Atlas, id replica.GroupID) []int {
	switch {
	case atlas == nil:
	case id == replica.DirectoryGroup:
		return atlas.Directory
	case int(id) < len(atlas.Shards):
		return atlas.Shards[id]
	}
	return nil
}

func (mr *Mirror) probe() {
	near, far := mr.geography.Near(), mr.geography.Far()
	if near == nil {
		return
	}
	self := slices.IndexFunc(near.Members, func(m directory.Member) bool { return m.Name == mr.m.Self().Name })
	var partners []int
	for id := range replica.GroupID(len(near.Shards)) {
		if slices.Contains(near.Shards[id], self) {
			partners = append(partners, copiesOf(far, id)...)
		}
	}
	if slices.Contains(near.Directory, self) {
		partners = append(partners, copiesOf(far, replica.DirectoryGroup)...)
	}
	slices.Sort(partners)
	for _, member := range slices.Compact(partners) {
		mr.peer(far.Members[member].Peer).send(machine.TopicMirrorBeat, &mirrorpb.Envelope{Probe: true})
	}
}

// hearProbe answers a probe, or notes an answer. One that TCP has held back counts from when it was asked for.
func (p *peer) hearProbe(e *mirrorpb.Envelope) {
	if e.Probe {
		p.send(machine.TopicMirrorBeat, &mirrorpb.Envelope{Probed: e.Clock})
	}
	if e.Probed != 0 && e.YourLife == p.mirror.m.Self().Life {
		p.reachedUntil = max(p.reachedUntil, machine.Instant(e.Probed).Add(reachLasts))
	}
}

// Unreached counts the far copies of a group that do not answer this node. In a cut, or if they are
// dead, every copy here has the same count.
func (mr *Mirror) Unreached(id replica.GroupID) (count uint32) {
	far, now := mr.geography.Far(), mr.m.Now()
	for _, member := range copiesOf(far, id) {
		if !slices.ContainsFunc(mr.peers, func(p *peer) bool { return p.address == far.Members[member].Peer && now < p.reachedUntil }) {
			count++
		}
	}
	return count
}
