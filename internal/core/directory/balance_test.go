package directory

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs"
)

const (
	testShardBytes = 1 << 20
	// ordinaryWork is what a replica of an ordinary shard does in a second.
	ordinaryWork = 1000
)

// loadedRegion is two cells of six shards, whose nodes report the work of the replicas that they hold.
type loadedRegion struct {
	*region
	work []float64 // by shard, in ordinary shards
	// capacity is how many ordinary shards would keep all of a node's cores busy.
	capacity   float64
	catchingUp bool
}

// newLoadedRegion gives the first cell twice the load of the second, which two moves would even.
func newLoadedRegion(t *testing.T, capacity float64) *loadedRegion {
	r := &loadedRegion{region: settledRegion(t, "......", 12), work: slices.Repeat([]float64{1}, 12), capacity: capacity}
	r.work[0], r.work[1] = 6, 2
	for _, n := range r.nodes {
		r.meter(n)
	}
	return r
}

func (r *loadedRegion) meter(n *node) {
	busy, done, at := time.Duration(0), map[uint32]uint64{}, r.world.Now()
	n.SetUsage(func() Usage {
		elapsed := r.world.Now() - at
		at += elapsed
		u := Usage{CatchingUp: r.catchingUp, Shards: map[uint32]ShardUsage{}}
		for _, c := range n.host.Copies() {
			if id := uint32(c.ID); int(id) < len(r.work) {
				done[id] += uint64(r.work[id] * ordinaryWork * elapsed.Seconds())
				busy += time.Duration(r.work[id] / r.capacity * float64(elapsed))
				u.Shards[id] = ShardUsage{Work: done[id], Bytes: testShardBytes}
			}
		}
		u.Busy = busy
		return u
	})
}

func (r *loadedRegion) expectAfter(d time.Duration, first, second uint32) {
	r.t.Helper()
	r.world.Run(d)
	r.expectCopies(first, first, first, second, second, second)
}

func TestASaturatedCellIsRelievedWithinAMinuteAndStaysSo(t *testing.T) {
	r := newLoadedRegion(t, 15)
	r.expectAfter(40*time.Second, 5, 7)
	if held := holders(r.leader().near.chart.Groups[1]); !slices.Contains(held, "east-3") {
		t.Errorf("the shard that evens most is still on %v", held)
	}
	r.expectAfter(40*time.Second, 4, 8)

	// A new controller finds four shards beside eight, and must not even that out.
	controller := r.leader()
	r.kill(controller)
	r.world.Run(3 * time.Second)
	r.start(controller)
	r.meter(controller)
	r.expectAfter(time.Minute, 4, 8)
}

func TestABusyCellIsRelievedOnlyAfterMinutesAndAQuietOneNever(t *testing.T) {
	r := newLoadedRegion(t, 100)
	r.expectAfter(longestPatience+time.Minute/2, 6, 6)
	r.capacity = 30
	r.expectAfter(longestPatience-time.Minute/2, 6, 6)
	r.expectAfter(time.Minute, 5, 7)
}

func TestBurstsMoveNoShard(t *testing.T) {
	r := newLoadedRegion(t, 15)
	for range 8 {
		r.expectAfter(12*time.Second, 6, 6)
		slices.Reverse(r.work)
	}
}

func TestNoShardMovesForLoadWhileTheRegionHasOtherCares(t *testing.T) {
	for name, trouble := range map[string]func(*loadedRegion) (end func()){
		"it is catching up": func(r *loadedRegion) func() {
			r.catchingUp = true
			return func() { r.catchingUp = false }
		},
		"a cell is short of a machine": func(r *loadedRegion) func() {
			for _, n := range r.nodes {
				n.config.ReplaceAfter = time.Hour
			}
			r.kill(r.nodes[2])
			return func() {
				r.start(r.nodes[2])
				r.meter(r.nodes[2])
			}
		},
		"a disk would have no room for a cut": func(r *loadedRegion) func() {
			r.nodes[4].room = &vfs.DiskUsage{TotalBytes: 24 * testShardBytes, AvailBytes: 7 * testShardBytes}
			return func() { r.nodes[4].room.AvailBytes = 12 * testShardBytes }
		},
		"a large disk would have no room for the logs' budget": func(r *loadedRegion) func() {
			r.nodes[4].room = &vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30}
			return func() { r.nodes[4].room.AvailBytes = 3 << 30 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLoadedRegion(t, 15)
			end := trouble(r)
			before := r.leader().state.chart.Version
			if r.world.Run(time.Minute); r.leader().state.chart.Version != before {
				t.Fatalf("the placement changed, to %v", r.leader().state.chart.Groups)
			}
			end()
			r.expectAfter(100*time.Second, 4, 8)
		})
	}
}
