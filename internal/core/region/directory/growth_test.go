package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// during returns what the controller sends while d passes, and the most that any other node does.
func (r *region) during(d time.Duration) (controller, other traffic) {
	for _, n := range r.nodes {
		n.sent = traffic{}
	}
	r.world.Run(d)
	leader := r.leader()
	for _, n := range r.nodes {
		if n != leader {
			other = traffic{max(other.messages, n.sent.messages), max(other.bytes, n.sent.bytes)}
		}
	}
	return leader.sent, other
}

func TestANewControllerSendsNobodyAWholeClusterMap(t *testing.T) {
	r := settledRegion(t, strings.Repeat(".", 30), 240)
	whole := r.leader().near.clusterMap.SizeVT()
	r.kill(r.leader())
	if controller, _ := r.during(5 * time.Second); controller.bytes/len(r.nodes) > whole/4 {
		t.Errorf("it sent each node %d bytes; the whole cluster map has %d", controller.bytes/len(r.nodes), whole)
	}
}

func TestAnIdleNodeSendsOnlyHeartbeats(t *testing.T) {
	r := settledRegion(t, strings.Repeat(".", 30), 240)
	r.world.Run(5 * time.Second)
	const beats = 20
	if _, other := r.during(beats * beat(len(r.nodes))); other.messages > beats+1 || other.bytes > 50*beats {
		t.Errorf("in %d beats a node sent %+v", beats, other)
	}
}

// BenchmarkGrowth reports the directory's traffic, and the simulated time that it needs to react.
func BenchmarkGrowth(b *testing.B) {
	for _, size := range []int{6, 24, 100, 300, 1000} {
		b.Run(fmt.Sprint(size, " nodes"), func(b *testing.B) {
			for b.Loop() {
				measureGrowth(b, size)
			}
		})
	}
}

func measureGrowth(b *testing.B, size int) {
	r := newRegion(b, newWorld(1), machine.East, strings.Repeat(".", size), min(8*size, limits.Shards))
	defer r.kill(r.nodes...)
	r.settle()
	b.ReportMetric(r.world.Now().Seconds(), "s-to-form")
	r.world.Run(10 * time.Second)
	controller, other := r.during(20 * time.Second)
	b.ReportMetric(float64(controller.messages)/20, "controller-msg/s")
	b.ReportMetric(float64(other.messages)/20, "node-msg/s")

	for what, victim := range []*node{r.nodes[size-1], r.leader()} {
		name := []string{"node", "controller"}[what]
		r.during(0)
		r.kill(victim)
		killed := r.world.Now()
		r.await(time.Minute, "every topology shows the death", func() error {
			return unless(!slices.ContainsFunc(r.running(), func(n *node) bool { return !n.knowsDown(victim.name) }), "not all do")
		})
		b.ReportMetric((r.world.Now() - killed).Seconds(), "s-to-show-"+name+"-death")
		b.ReportMetric(float64(r.leader().sent.bytes)/float64(size), "B/node-for-"+name+"-death")
	}
}

func (n *node) knowsDown(name string) bool { return findMember(n.near.clusterMap, name).Down }
