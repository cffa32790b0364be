package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In a region of several cells a shard can move whole, to machines that share nothing with its former ones, or with
// the directory's. This file makes that happen amid the other faults.

// addCells gives each region two or three cells, and sometimes a spare node.
func (s *setting) addCells(r *rand.Rand) {
	s.nodesPerRegion = pick(r, 6, 6, 7, 9)
	s.shards = s.nodesPerRegion/3 + pick(r, 0, 1, 2)
	s.tenants = 8
}

// planShardMoves drains whole cells and single nodes.
func (r *run) planShardMoves(plan *rand.Rand) {
	if r.seed < firstCellsSeed {
		return
	}
	kinds := []faultKind{{"drain_cell", (*fault).drainCell}, {"drain_node", (*fault).drainNode}}
	for range plan.IntN(4) {
		r.schedule(plan, between(plan, 0, r.duration), pick(plan, kinds...))
	}
}

func (f *fault) drainCell() {
	group := pick(f.rand, replica.DirectoryGroup, replica.GroupID(f.rand.IntN(f.shards)))
	for _, p := range f.holders(group) {
		one := *f
		one.victim = p
		one.drainNode()
	}
}

// loadOneCell has half the runs read one cell's shards hard, until one is about to leave it. The faults begin then, and
// not before, since a controller moves nothing for its load while a node is down.
func (r *run) loadOneCell(plan *rand.Rand) {
	if r.seed < firstCellsSeed || plan.IntN(2) == 0 {
		return
	}
	busy := slices.MaxFunc(r.running(pick(plan, regions[:]...)), func(a, b *process) int {
		return len(shardsOn(a)) - len(shardsOn(b))
	})
	shards := shardsOn(busy)
	f := &fault{run: r, region: busy.region()}
	moves := func(id uint32) bool { return len(f.holders(replica.GroupID(id))) > 3 }
	for end := r.world.Now() + time.Minute; len(shards) > 1 && r.world.Now() < end; r.world.Run(100 * time.Millisecond) {
		if slices.ContainsFunc(shards, moves) {
			f.note("move_for_load", busy.name)
			return
		}
		busy.machine.Post(func() { busy.core.Submit(actor, readsOf(shards, r.shards), func(*pb.Response) {}) })
	}
}

func shardsOn(p *process) (ids []uint32) {
	for s := range p.core.Replicas {
		ids = append(ids, s.ID)
	}
	return ids
}

// readsOf returns a tenth of a second's reads. They are of tenants that do not exist, and are not recorded.
func readsOf(shards []uint32, count int) (reads []*pb.Request) {
	for i := 0; len(reads) < 120; i++ {
		get := &pb.GetRequest{Tenant: fmt.Sprint("absent-", i), Key: "order"}
		if slices.Contains(shards, pb.ShardOf(get.Tenant, count)) {
			reads = append(reads, &pb.Request{Body: &pb.Request_Get{Get: get}})
		}
	}
	return reads
}
