package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestARegionFormsOnlyWithAllItsFounders(t *testing.T) {
	t.Parallel()
	r := newRegion(t, newWorld(1), machine.East, "......", 12)
	r.kill(r.nodes[5])
	r.world.Run(time.Minute)
	if r.findLeader() != nil || r.nodes[0].Near() != nil {
		t.Fatal("it formed without a founder")
	}
	r.start(r.nodes[5])
	r.settle()
	leaders := map[string]uint32{r.nodes[0].name: 6, r.nodes[3].name: 6}
	for name, n := range r.list() {
		if n.State != "up" || n.Copies != 6 || n.Leaders != leaders[name] || n.CopiesBehind != 0 || n.Grpc != n.Name+":2" {
			t.Error(n)
		}
	}
}

func TestGrowingAndShrinking(t *testing.T) {
	r := settledRegion(t, "...", 12)
	added := r.grow("...")
	r.settle()
	r.expectReplicas(6, 6, 6, 6, 6, 6)
	r.retire(r.nodes[0], added[0])
	r.expectReplicas(0, 9, 9, 0, 9, 9)
}

func TestANodeThatWasNotAddedHoldsNothing(t *testing.T) {
	r := settledRegion(t, "...", 6)
	stranger := r.newNode('.')
	r.start(stranger)
	r.world.Run(time.Minute)
	if r.list()[stranger.name].GetState() != "waiting" || len(stranger.host.Replicas()) != 0 || len(stranger.Near().Members) != 3 {
		t.Errorf("%v holds %v", r.list()[stranger.name], stranger.host.Replicas())
	}
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	r := settledRegion(t, "...", 6)
	refused := func(request *pb.Request, code pb.Code, reason string) {
		t.Helper()
		version := r.leader().state.clusterMap.Version
		if e := r.do(request).GetError(); e.GetCode() != code || !strings.Contains(e.Detail, reason) || r.leader().state.clusterMap.Version != version {
			t.Errorf("%v: %v", request, e)
		}
	}
	refused(change("drain", "east-1"), pb.Code_CODE_CONFLICT, "add a node first")
	refused(change("remove", "east-1"), pb.Code_CODE_CONFLICT, "drain it first")
	refused(change("drain", "east-9"), pb.Code_CODE_NOT_FOUND, "not a member")
	refused(change("add", "east-9"), pb.Code_CODE_INVALID, "start it first")
	duplicate := change("add", "east-9")
	duplicate.GetChangeNode().Peer = "east-1:1"
	refused(duplicate, pb.Code_CODE_CONFLICT, "is the address of east-1")

	added := r.grow("...")
	r.settle()
	r.kill(added[:2]...)
	r.world.Run(10 * time.Second)
	refused(change("remove", added[0].name), pb.Code_CODE_CONFLICT, "has no leader")
}

func TestANodeIsReplacedOnlyIfItStaysAway(t *testing.T) {
	r := settledRegion(t, "......", 12)
	gone := r.leader()
	r.kill(gone)
	r.world.Run(r.config.ReplaceAfter - 5*time.Second)
	if n := r.list()[gone.name]; n.State != "down" || n.Copies != 6 || n.CopiesBehind != 6 {
		t.Fatalf("before its time: %v", n)
	}
	r.settle()
	if n := r.list()[gone.name]; n.Copies != 0 || n.Directory {
		t.Fatalf("after its time: %v", n)
	}
	r.start(gone)
	r.awaitState(gone, "up")
	r.settle()
	r.expectReplicas(6, 6, 6, 6, 6, 6)
}

func TestRemovingADeadNodeRebuildsAtOnce(t *testing.T) {
	t.Parallel()
	r := newRegion(t, newWorld(1), machine.East, "....", 8)
	r.config.ReplaceAfter = time.Hour
	r.kill(r.nodes...)
	r.start(r.nodes...)
	r.settle()
	r.kill(r.nodes[1])
	r.awaitState(r.nodes[1], "down")
	r.must(change("remove", "east-1"))
	r.awaitState(r.nodes[1], "")
	r.expectReplicas(8, 0, 8, 8)
}

func TestEveryGroupSpansTheZones(t *testing.T) {
	r := settledRegion(t, "aabbcc", 12)
	check := func() {
		t.Helper()
		for _, g := range r.leader().near.clusterMap.Groups {
			var zones []string
			for _, n := range r.named(holders(g)...) {
				zones = append(zones, n.zone)
			}
			if slices.Sort(zones); !slices.Equal(zones, []string{"a", "b", "c"}) {
				t.Errorf("group %d is in zones %v", g.Id, zones)
			}
		}
	}
	check()
	r.kill(r.nodes[4])
	r.settle()
	check()
}

func TestTheTopologyFollowsTheRealLeaders(t *testing.T) {
	r := settledRegion(t, "......", 12)
	r.kill(r.nodes[4])
	leaders := map[int]string{}
	r.await(time.Minute, "every shard has a leader", func() error {
		for _, n := range r.running() {
			for _, c := range n.host.Replicas() {
				if c.Status.Leading && c.ID != replica.DirectoryGroup {
					leaders[int(c.ID)] = n.name
				}
			}
		}
		return unless(len(leaders) == 12, "%v", leaders)
	})
	r.world.Run(300 * time.Millisecond)
	for _, n := range r.running() {
		for shard, at := range n.Near().Shards {
			if got := n.Near().Members[at[0]].Name; got != leaders[shard] {
				t.Errorf("%s thinks that %s leads shard %d; %s does", n.name, got, shard, leaders[shard])
			}
		}
	}
}

func TestAShardMovesOneNodeAtATime(t *testing.T) {
	r := settledRegion(t, "...", 12)
	r.grow("...")
	// The new nodes report promptly and copy slowly.
	controller, delay := r.leader(), r.world.Delay
	r.world.Delay = func(from, to machine.Peer) time.Duration {
		if to.Address > "east-3" {
			return 200 * time.Millisecond
		}
		return delay(from, to)
	}
	r.await(5*time.Minute, "the region settles", func() error {
		for _, n := range r.nodes {
			for _, c := range n.host.Replicas() {
				if g := findGroup(controller.state.clusterMap, uint32(c.ID)); c.Status.Leading && len(without(g.Nodes, c.Voters)) > 1 {
					t.Fatalf("shard %d is placed on %v while its voters are %v", c.ID, g.Nodes, c.Voters)
				}
			}
		}
		return r.settled()
	})
	r.expectReplicas(6, 6, 6, 6, 6, 6)
}

func TestAStallOfTheWholeRegionMarksNobodyDown(t *testing.T) {
	r := settledRegion(t, "......", 6)
	edition := r.leader().near.edition
	for _, n := range r.nodes {
		n.machine.Pause()
	}
	r.world.Run(2 * r.config.ReplaceAfter)
	for _, n := range r.nodes {
		n.machine.Resume()
	}
	r.world.Run(5 * time.Second)
	if r.leader().near.edition != edition {
		t.Errorf("the cluster map changed, to %v", r.leader().near.clusterMap)
	}
}
