package router

import (
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// localReplicas is the table of the shards that this node has a replica of.
type localReplicas struct {
	host      *replica.Host
	directory *directory.Service

	founded *pb.Layout
	divided atomic.Uint32 // see split.go

	shards  []atomic.Pointer[shard.Shard] // by number; nil where this node has no replica
	leaders []string                      // by shard, as its replica here last knew
	// end is past the last shard that has had a replica here.
	end atomic.Uint32
}

func (l *localReplicas) shardOf(tenant string) uint32 { return l.layout().ShardOf(tenant) }

// hasReplaced reports whether this node's replica has lost touch with a node, and knows another leader.
func (l *localReplicas) hasReplaced(group uint32, node string) bool {
	return int(group) < len(l.leaders) && l.leaders[group] != "" && l.leaders[group] != node && !l.host.Up(node)
}

// all visits the replicas, in order.
func (l *localReplicas) all(visit func(*shard.Shard) bool) {
	for i := range l.end.Load() {
		if s := l.shards[i].Load(); s != nil && !visit(s) {
			return
		}
	}
}
