package directory

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
)

// A node may begin to send or receive another replica while it has fewer under way than the least, or while those are
// small. A small replica's move is mostly waiting, for Raft to change its members. The bytes have their own
// bound: a node copies only two replicas at a time, and rests between chunks (replica/snapshot_send.go).
const (
	leastRepairs    = 4
	leastRebalances = 2
	mostTransfers   = 16
	smallBytes      = 128 << 20
)

// transfers are the replicas that a node is receiving or sending.
type transfers struct {
	count           int
	bytes, incoming int64
}

func (t transfers) allowAnother(repairing bool) bool {
	return t.count < leastRebalances || repairing && t.count < leastRepairs ||
		t.count < mostTransfers && t.bytes < smallBytes
}

// copying has the transfers of each node.
type copying map[string]transfers

func (c copying) add(from, to string, bytes int64) {
	c[from] = transfers{c[from].count + 1, c[from].bytes + bytes, c[from].incoming}
	c[to] = transfers{c[to].count + 1, c[to].bytes + bytes, c[to].incoming + bytes}
}

func (st *controller) copying() copying {
	busy := copying{}
	for _, g := range st.clusterMap().Groups {
		if s := st.sighting(g.Id); s.replica.GetLeading() {
			for _, name := range without(g.Nodes, s.replica.Voters) {
				if st.up(name) {
					busy.add(s.node, name, int64(s.replica.Bytes))
				}
			}
		}
	}
	return busy
}

// hasRoom reports whether a node's disk can take a replica beside those on their way to it, and notes if not. A shard
// is better left with two replicas than given a third on a disk that then refuses the writes of all its shards.
func (st *controller) hasRoom(node string, g *group, busy copying) bool {
	bytes := int64(st.sighting(g.Id).replica.GetBytes())
	if g.Id == uint32(replica.DirectoryGroup) || st.diskOf(node).Takes(busy[node].incoming+bytes) {
		return true
	}
	if busy[node].incoming == 0 { // What has arrived of those counts twice.
		st.cramped[node] = true
	}
	return false
}

// Cramped names the nodes that replicas should move to, and that have no room for them. Only the directory's leader
// knows. Call it on the loop.
func (s *Service) Cramped() []string {
	if s.controller == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(s.controller.cramped))
}

// Unused names the members that are up and hold no shard. The topology may be nil.
func (a *Topology) Unused() (names []string) {
	if a == nil {
		return nil
	}
	holds := make([]bool, len(a.Members))
	for _, members := range a.Shards {
		for _, m := range members {
			holds[m] = true
		}
	}
	for i, m := range a.Members {
		if !holds[i] && !m.Down {
			names = append(names, m.Name)
		}
	}
	return names
}
