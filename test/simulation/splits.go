package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// splitsShards reports whether a seed's operator splits shards. Those seeds have a 7 in the place of ten millions, in every range.
func splitsShards(seed uint64) bool { return seed/10_000_000%10 == 7 }

// splitsAnOrdeal bounds the splits between one rest and the next, so that some are left for the later ordeals.
const splitsAnOrdeal = 2

// splitter orders splits now and then, and most often just before a fault.
//
// What it orders depends only on how many shards there are. So a cluster that has forgotten a split makes the same one
// again. To make another, and then to bring the former disks back, is an operator's mistake (docs/splitting.md).
type splitter struct {
	r    *run
	rand *rand.Rand
	// most is how many shards the present ordeal may end with.
	most uint32
}

func newSplitter(r *run) *splitter {
	if !splitsShards(r.seed) {
		return nil
	}
	return &splitter{r: r, rand: rand.New(rand.NewPCG(r.seed, 700))}
}

// begin runs before each ordeal. The splitter may be nil.
func (s *splitter) begin() {
	if s == nil {
		return
	}
	if s.most == 0 {
		s.keepOrdering()
	}
	s.most = s.r.layout().Count() + 1 + s.rand.Uint32N(splitsAnOrdeal)
}

func (s *splitter) keepOrdering() {
	s.r.world.After(between(s.rand, 0, 25*time.Second), func() {
		s.order()
		s.keepOrdering()
	})
}

// precede may order a split so that a fault at that time strikes it. The splitter may be nil.
func (s *splitter) precede(at time.Duration) {
	if s != nil && s.rand.IntN(3) == 0 {
		s.r.world.After(max(at-between(s.rand, 0, 1500*time.Millisecond), 0), s.order)
	}
}

func (s *splitter) order() {
	r, count := s.r, s.r.layout().Count()
	if !r.clients.working || count >= s.most {
		return
	}
	choice := rand.New(rand.NewPCG(r.seed, 701+uint64(count)))
	split := &pb.SplitRequest{Shard: new(choice.Uint32N(count)), ShardCount: count}
	if choice.IntN(3) == 0 {
		split = &pb.SplitRequest{Tenant: fmt.Sprintf("shop-%d", choice.IntN(r.tenants)), ShardCount: count}
	}
	r.active++
	r.clients.record(r.clients.send(pick(s.rand, regions[:]...), &pb.Request{Body: &pb.Request_Split{Split: split}}, func(call *history.Call) {
		r.log.Warn("ORDER", "call", call)
		r.active--
	}))
}

// layout returns the longest that any running node routes by.
func (r *run) layout() *pb.Layout {
	longest := &pb.Layout{Founded: uint32(r.shards)}
	for _, p := range r.processes {
		if p.core != nil && p.core.Layout().Count() > longest.Count() {
			longest = p.core.Layout()
		}
	}
	return longest
}

// hasTenant reports whether a replica takes a tenant for its own.
func (r *run) hasTenant(s *shard.Shard, tenant string) bool {
	if s.Descent().GetLayout() == nil {
		return s.ID == pb.ShardOf(tenant, r.shards)
	}
	return s.Holds(tenant)
}
