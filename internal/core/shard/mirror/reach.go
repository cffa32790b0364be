package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
)

// Any replica of a group may come to lead it, on either side. So a node probes every remote replica of the
// groups that it holds, which in cells is three nodes. That tells which replica here is best placed to
// lead, and it keeps open the connections that a new leader will need.
const (
	probePeriod = 500 * time.Millisecond
	// A remote node is out of reach once three probes in a row have gone unanswered.
	reachLasts = 3*probePeriod + probePeriod/2
)

// replicasOf returns the members that hold a group.
func replicasOf(topology *directory.Topology, id replica.GroupID) []int {
	switch {
	case topology == nil:
	case id == replica.DirectoryGroup:
		return topology.Directory
	case int(id) < len(topology.Shards):
		return topology.Shards[id]
	}
	return nil
}

// sharing is who else holds the groups that are placed on this node, by a pair of topologies.
type sharing struct {
	nearTopology, remoteTopology *directory.Topology
	// near share its shards. remote hold their peer shards, or the other directory if this node has a seat in its own.
	near, remote []directory.Member
}

func (mr *Mirror) sharing() *sharing {
	near, remote := mr.geography.Near(), mr.geography.Remote()
	if s := &mr.sharers; s.nearTopology != near || s.remoteTopology != remote {
		groups, seated := placed(near, mr.m.Self().Name)
		*s = sharing{nearTopology: near, remoteTopology: remote, near: sharers(near, groups)}
		if seated {
			groups = append(groups, replica.DirectoryGroup)
		}
		s.remote = sharers(remote, groups)
	}
	return &mr.sharers
}

// sharers returns the members of a topology, local or remote, that hold any of the groups.
func sharers(topology *directory.Topology, groups []replica.GroupID) (nodes []directory.Member) {
	var members []int
	for _, id := range groups {
		members = append(members, replicasOf(topology, id)...)
	}
	slices.Sort(members)
	for _, member := range slices.Compact(members) {
		nodes = append(nodes, topology.Members[member])
	}
	return nodes
}

// placed returns the shards that are placed on a node, and whether the directory is.
func placed(near *directory.Topology, node string) (shards []replica.GroupID, seated bool) {
	if near == nil {
		return nil, false
	}
	self := slices.IndexFunc(near.Members, func(m directory.Member) bool { return m.Name == node })
	for id, replicas := range near.Shards {
		if slices.Contains(replicas, self) {
			shards = append(shards, replica.GroupID(id))
		}
	}
	return shards, slices.Contains(near.Directory, self)
}

func (mr *Mirror) probe() {
	for _, node := range mr.sharing().remote {
		mr.peer(node.Peer).probe()
	}
}

func (p *peer) probe() {
	p.sendWithCondition(&mirrorpb.Envelope{Probe: true})
}

func (p *peer) sendWithCondition(e *mirrorpb.Envelope) {
	e.CatchingUp = p.mirror.CatchingUp()
	e.Stopping = p.mirror.stopping && p.mirror.AwaitsSlowEntry()
	p.send(machine.TopicMirrorBeat, e)
}

// reached reports whether the peer has answered a recent probe.
func (p *peer) reached() bool {
	return p.reachedAt != 0 && p.mirror.m.Now().Sub(p.reachedAt) < reachLasts
}

// hearProbe answers a probe, or notes an answer. One that TCP has held back counts from when it was asked for.
func (p *peer) hearProbe(e *mirrorpb.Envelope) {
	if e.Probe || e.Probed != 0 {
		p.catchingUp = e.CatchingUp
		p.stopping = e.Stopping
	}
	if e.Probe {
		p.sendWithCondition(&mirrorpb.Envelope{Probed: e.Clock})
	}
	if e.Probed != 0 && e.YourBootId == p.mirror.m.Self().BootID {
		p.reachedAt = max(p.reachedAt, machine.Instant(e.Probed))
	}
}

// unreached counts the remote replicas of a group that do not answer this node. In a cut, or if they are
// dead, every replica here has the same count.
func (mr *Mirror) unreached(id replica.GroupID) (count uint32) {
	remote := mr.geography.Remote()
	for _, member := range replicasOf(remote, id) {
		if !slices.ContainsFunc(mr.peers, func(p *peer) bool { return p.address == remote.Members[member].Peer && p.reached() }) {
			count++
		}
	}
	return count
}
