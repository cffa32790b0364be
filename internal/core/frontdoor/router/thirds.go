package router

import (
	"slices"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// thirds returns the nodes by way of which a peer may be reached: its fellows in a shard that this node has no replica
// of. A node that shares every shard with the peer needs no way round, since Raft then tells it whom to ask.
func (r *Router) thirds(to machine.Peer) []machine.Peer {
	topology := r.Directory.Near()
	if topology == nil || r.Directory.Level() < release.Detours {
		return nil
	}
	var nodes []machine.Peer
	for _, replicas := range topology.Shards {
		nodes = nodes[:0]
		for _, i := range replicas {
			nodes = append(nodes, topology.Members[i].Peer)
		}
		if i := slices.Index(nodes, to); i >= 0 && !slices.Contains(nodes, r.m.Self().Peer) {
			return slices.Delete(nodes, i, i+1)
		}
	}
	return nil
}
