package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func (r *region) layout() (layout [][]string) {
	for _, g := range r.leader().near.clusterMap.Groups[:r.config.Shards] {
		layout = append(layout, g.Nodes)
	}
	return layout
}

func (r *region) expectLayout(want [][]string) {
	r.t.Helper()
	if got := r.layout(); !slices.EqualFunc(got, want, sameNames) {
		r.t.Errorf("the shards are on\n%v, not\n%v", got, want)
	}
}

// seated returns the nodes that hold the directory.
func (r *region) seated() []*node { return r.named(r.leader().seats()...) }

// forget lets the shards that lived on these nodes alone form again, as they must.
func (r *region) forget(nodes []*node) {
	for id, names := range r.layout() {
		if !slices.ContainsFunc(r.named(names...), func(n *node) bool { return !slices.Contains(nodes, n) }) {
			delete(r.formed, replica.GroupID(id))
		}
	}
}

func TestARegionRestartsWithoutItsFounders(t *testing.T) {
	r := settledRegion(t, "...", 6)
	added := r.grow("...")
	r.retire(r.nodes[:3]...)
	restart := r.leader().Restart()
	r.world.Run(2 * keepGap)
	r.kill(added...)
	r.wipe(added[1])
	r.start(added...)
	r.settle()
	if now := r.leader().Restart(); !now.Whole || now == restart {
		t.Errorf("the restart is %v, and was %v", now, restart)
	}
}

func TestAWipedRegionFormsAgain(t *testing.T) {
	r := settledRegion(t, "....", 8)
	before := r.layout()
	r.forget(r.nodes)
	r.wipe(r.nodes...)
	r.start(r.nodes...)
	r.settle()
	r.expectLayout(before)
}

func TestALostDirectoryIsRebuiltFromTheNodes(t *testing.T) {
	for name, keepFounders := range map[string]bool{"on founders": true, "on later nodes": false} {
		t.Run(name, func(t *testing.T) {
			r := settledRegion(t, "...", 12)
			r.grow("......")
			r.settle()
			if !keepFounders {
				r.retire(r.nodes[:3]...)
			}
			r.must(put("app", "secret"))
			before, seated := r.layout(), r.seated()
			r.forget(seated)
			r.wipe(seated...)
			r.start(seated...)
			r.settle()
			r.expectLayout(before)
			r.expectCredential("secret", "app")
		})
	}
}

func TestADirectoryFromOldDisksDoesNotReviveOldPlacements(t *testing.T) {
	r := settledRegion(t, "...", 12)
	r.must(put("app", "secret"))
	r.world.Run(2 * keepGap)
	founders := slices.Clone(r.nodes)
	var old []*memfs.FS
	for _, n := range founders {
		old = append(old, n.crashed())
	}
	r.grow("...")
	r.settle()
	r.must(revoke("app"))
	before := r.layout()
	r.kill(founders...)
	for i, n := range founders {
		n.disk = old[i]
	}
	r.start(founders...)
	r.settle()
	r.expectLayout(before)
	r.expectCredential("secret", "")
}

func TestWipedFoundersDoNotFormASecondDirectory(t *testing.T) {
	r := settledRegion(t, "...", 6)
	founders := slices.Clone(r.nodes)
	r.grow("...")
	for _, n := range founders {
		r.must(change("drain", n.name))
	}
	r.settle()
	restart := r.leader().Restart()
	r.wipe(founders...)
	r.start(founders...)
	r.world.Run(time.Minute)
	r.settle()
	if r.leader().Restart() != restart {
		t.Error("the directory formed again")
	}
}

func TestASoleFounderWaitsForOthersUnlessItsNameIsNew(t *testing.T) {
	r := settledRegion(t, ".", 2)
	founder := r.nodes[0]
	r.grow("...")
	r.must(change("drain", founder.name))
	r.settle()
	r.wipe(founder)
	r.start(founder)
	for range time.Minute / tick {
		r.world.Run(tick)
		if _, exists := founder.host.Replica(replica.DirectoryGroup); exists {
			t.Fatal("the wiped founder has formed a directory")
		}
	}
}

func TestShardsOnSilentNodesAreNotFormedAgain(t *testing.T) {
	r := settledRegion(t, "...", 12)
	founders := slices.Clone(r.nodes)
	added := r.grow("...")
	r.settle()
	r.world.Run(2 * keepGap)
	r.kill(r.nodes...)
	r.start(founders...)
	r.world.Run(3 * r.config.ReplaceAfter)
	for _, n := range founders {
		if got := len(n.host.Replicas()); got != 6+1 || !n.host.Ready() {
			t.Errorf("%s has %v", n.name, n.host.Replicas())
		}
	}
	r.start(added...)
	r.awaitState(added[2], "up")
	r.settle()
}

func TestAControllerThatWasPausedMisleadsNobody(t *testing.T) {
	r := settledRegion(t, "......", 12)
	paused := r.leader()
	var swapped error
	paused.Swap("note", 0, []byte("late"), func(err error) { swapped = err })
	r.world.Blocked = func(from, to machine.Peer) bool { return from == paused.peer }
	paused.machine.Pause()
	r.world.Run(3 * r.config.ReplaceAfter)

	// A node that knows nothing can reach only the old controller, which still thinks that it leads.
	blank := r.nodes[5]
	r.world.Blocked = func(from, to machine.Peer) bool {
		return (from == paused.peer || from == blank.peer) != (to == paused.peer || to == blank.peer)
	}
	r.wipe(blank)
	r.start(blank)
	blank.agent.hello(paused.peer)
	r.world.Run(10 * time.Millisecond)
	paused.machine.Resume()
	r.world.Run(10 * time.Second)
	if len(blank.host.Replicas()) != 0 || !errors.Is(swapped, ErrUnknown) {
		t.Errorf("the blank node has %v; the swap ended with %v", blank.host.Replicas(), swapped)
	}
	r.world.Blocked = nil
	r.awaitState(paused, "up")
	r.settle()
}
func TestAForgottenMoveDoesNotFormTheShardAgain(t *testing.T) {
	r := settledRegion(t, ".........", 6)
	seated, source, destination := r.nodes[:3], r.nodes[3:6], r.nodes[6:]
	order := func(what string, nodes []*node) {
		for _, n := range nodes {
			r.must(change(what, n.name))
		}
	}
	order("drain", destination)
	r.settle()
	old := []*memfs.FS{seated[0].crashed(), seated[1].crashed(), seated[2].crashed()}
	order("add", destination)
	order("drain", source)
	r.settle()

	// All that is up now believes the shards to be on nodes that are up, and empty.
	r.kill(r.nodes...)
	r.wipe(source...)
	for i, n := range seated {
		n.disk = old[i]
	}
	r.start(r.nodes[:6]...)
	r.world.Run(3 * r.config.ReplaceAfter)
	r.start(destination...)
	r.awaitState(destination[2], "up")
	r.settle()
}

func TestAClusterMapFromDiskPlacesNothing(t *testing.T) {
	r := settledRegion(t, "......", 6)
	r.world.Run(2 * keepGap)
	r.kill(r.nodes...)
	cell := r.nodes[3:]
	for _, n := range cell {
		if err := n.disk.RemoveAll("data/copies"); err != nil {
			t.Fatal(err)
		}
	}
	r.start(cell...)
	r.world.Run(time.Minute)
	if n := cell[0]; n.Near() == nil || len(n.host.Replicas()) != 0 {
		t.Errorf("it has the topology %v and the replicas %v", n.Near(), n.host.Replicas())
	}
}

func TestPowerFailsWhileTheRegionForms(t *testing.T) {
	for after := silence(3); after < silence(3)+time.Second; after += 7 * time.Millisecond {
		r := newRegion(t, newWorld(uint64(after)), machine.East, "...", 1)
		r.world.Run(after)
		r.kill(r.nodes...)
		clear(r.formed)
		r.start(r.nodes...)
		r.settle()
		r.kill(r.nodes...)
	}
}

func TestRemovedFoundersDoNotFoundTheRegionAgain(t *testing.T) {
	r := settledRegion(t, "...", 6)
	founders := slices.Clone(r.nodes)
	r.grow("...")
	r.retire(founders...)
	r.wipe(founders...)
	r.start(founders...)
	r.world.Run(time.Minute)
	r.settle()
	r.awaitState(founders[0], "waiting")
}

func TestAShardsLastReplicaIsPlacedOnlyOnAnOperatorsWord(t *testing.T) {
	r := settledRegion(t, "......", 6)
	last, wiped := r.nodes[3], r.nodes[4]
	r.world.Run(2 * keepGap)
	r.kill(r.nodes...)
	r.wipe(wiped)
	r.start(r.nodes[:5]...)
	r.world.Run(time.Minute)
	if replicas := wiped.host.Replicas(); len(replicas) != 0 {
		t.Fatalf("a lone replica was given the companions %v", replicas)
	}
	for _, n := range r.running() {
		n.host.VouchDisks(everyHistory)
	}
	r.await(10*time.Second, "the last replicas go on", func() error {
		unled := slices.ContainsFunc(last.host.Replicas(), func(c replica.ReplicaReport) bool { return c.Status.Leader == "" })
		return unless(len(last.host.Replicas()) > 0 && !unled, "%s has %v", last.name, last.host.Replicas())
	})
}

// newUnsureRegion returns a region whose controller has greeted an empty node, and is not yet sure
// enough of the placement to give it a replica.
func newUnsureRegion(t *testing.T) (r *region, controller, third *node) {
	r = settledRegion(t, ".....", 2)
	r.world.Run(2 * keepGap)
	r.kill(r.nodes...)
	r.start(r.nodes...)
	controller = r.leader()
	others := slices.DeleteFunc(r.named(controller.seats()...), func(n *node) bool { return n == controller })
	empty := others[0]
	r.wipe(empty)
	r.start(empty)
	r.world.RunUntil(time.Second, empty.agent.informed)
	if replicas := empty.host.Replicas(); !empty.agent.informed() || len(replicas) != 0 {
		t.Fatalf("the story needs a node that is greeted and has no replicas, but it has %v", replicas)
	}
	return r, controller, others[1]
}

func TestANodeThatAControllerLeftWithoutAReplicaMakesOne(t *testing.T) {
	r, controller, _ := newUnsureRegion(t)
	r.kill(controller)
	r.world.Run(10 * time.Second)
	for _, n := range r.running() {
		n.host.VouchDisks(everyHistory)
	}
	r.leader()
}

// The empty node is up, so the controller does not resign. But it can commit nothing, and so greet nobody.
func TestAControllerWhoseFollowersHaveNoReplicasGoesOn(t *testing.T) {
	r, _, third := newUnsureRegion(t)
	r.wipe(third)
	r.start(third)
	r.settle()
}

// newMovedRegion returns one whose directory has moved from its second and third nodes to two new ones, and
// the second's disk from before. That is a stale replica, which still counts the first as a voter.
func newMovedRegion(t *testing.T) (r *region, added []*node, old *memfs.FS) {
	r = settledRegion(t, "...", 2)
	r.world.Run(2 * keepGap)
	old = r.nodes[1].crashed()
	added = r.grow("..")
	for _, n := range r.nodes[1:3] {
		r.must(change("drain", n.name))
	}
	r.settle()
	r.world.Run(2 * keepGap)
	return r, added, old
}

func TestAWipedNodeThatIsCutOffWithAStaleReplicaDoesNotJoinIt(t *testing.T) {
	r, added, old := newMovedRegion(t)
	empty, staleReplica := r.nodes[0], r.nodes[1]
	isAdded := func(p machine.Peer) bool { return p == added[0].peer || p == added[1].peer }
	r.world.Blocked = func(from, to machine.Peer) bool { return isAdded(from) != isAdded(to) }
	r.wipe(empty, staleReplica)
	staleReplica.disk = old
	r.start(empty, staleReplica)
	if r.world.RunUntil(20*time.Second, func() bool { return staleReplica.controller != nil || empty.controller != nil }) {
		t.Fatal("the stale replica has become a second directory")
	}
	r.world.Blocked = nil
	r.settle()
}

func TestANodeThatHasAControllerDoesNotJoinAStaleReplica(t *testing.T) {
	r, added, old := newMovedRegion(t)
	empty, staleReplica := r.nodes[0], r.nodes[1]
	r.kill(r.nodes...)
	r.start(empty, r.nodes[2], added[0], added[1])
	r.await(time.Minute, "a newcomer leads", func() error {
		if r.findLeader() == empty {
			r.kill(empty, added[0], added[1])
			r.start(added...)
			r.start(empty)
		}
		return unless(r.findLeader() != nil, "none")
	})
	r.wipe(empty)
	r.start(empty)
	r.world.RunUntil(time.Second, empty.agent.informed)
	if replicas := empty.host.Replicas(); !empty.agent.informed() || len(replicas) != 0 {
		t.Fatalf("the story needs a node that is greeted and has no replicas, but it has %v", replicas)
	}

	// The stale replica hears nothing of the new directory, and its answer comes before the controller's.
	controller := r.findLeader()
	isAdded := func(p machine.Peer) bool { return p == added[0].peer || p == added[1].peer }
	apart := func(from, to machine.Peer) bool {
		return isAdded(from) && to == staleReplica.peer || isAdded(to) && from == staleReplica.peer
	}
	r.world.Blocked = func(from, to machine.Peer) bool {
		return apart(from, to) || from == empty.peer && to == controller.peer
	}
	staleReplica.disk = old
	r.start(staleReplica)
	r.world.Run(14 * tick)
	r.world.Blocked = apart
	if r.world.RunUntil(10*time.Second, func() bool { return staleReplica.controller != nil }) {
		t.Fatal("the stale replica leads a second directory")
	}
	r.world.Blocked = nil
	r.settle()
}

// A node that finds no controller creates a replica of the directory if its cluster map names it for one. The directory may
// then take that move back, and so come to the very placement that the node was told before.
func TestANodeGivesUpAReplicaOfTheDirectoryThatItCreatedInVain(t *testing.T) {
	r := settledRegion(t, "....", 2)
	seats, outsider := r.leader().seats(), r.nodes[3]
	outsider.bootstrapper.place([]string{seats[0], seats[1], outsider.name})
	r.settle()
}

// Each node was given an empty replica by a controller that is gone, and no two have the same placement.
func TestEmptyReplicasThatDisagreeOnTheirPlacementFoundADirectory(t *testing.T) {
	r := settledRegion(t, "...", 2)
	r.wipe(r.nodes...)
	clear(r.formed)
	r.start(r.nodes...)
	r.world.Run(tick)
	for _, n := range r.nodes {
		n.bootstrapper.place(withFirst(n.seats(), n.name))
	}
	r.settle()
}

// Every node is at a new address. A controller greeted them, and was gone before it had recorded that.
func TestNodesWhoseClusterMapHasOnlyFormerAddressesFindEachOther(t *testing.T) {
	r := settledRegion(t, "...", 2)
	r.world.Run(2 * keepGap)
	r.kill(r.nodes...)
	for i, n := range r.nodes {
		n.peer.Address = "later-" + n.peer.Address
		r.config.Founders[i] = n.name + "=" + n.peer.Address
	}
	r.start(r.nodes...)
	for _, n := range r.nodes {
		n.agent.session, n.agent.updated = 1, n.machine.Now()
	}
	r.settle()
}

// Here every directory is in force, as two can be after a false word.
func TestANodeDoesNotLeaveADirectoryThatAnswers(t *testing.T) {
	r := settledRegion(t, "...", 2)
	members, founders := slices.Clone(r.nodes), r.config.Founders
	added := r.newNode('.')
	r.config.Founders = []string{added.name + "=" + added.peer.Address}
	r.start(added)
	r.world.Run(10 * time.Second)
	r.kill(added)
	r.config.Founders = founders
	r.start(added)
	follows := func(n *node) bool { return n.agent.leader == added.peer }
	if r.world.RunUntil(20*time.Second, func() bool { return slices.ContainsFunc(members, follows) }) {
		t.Fatal("a member follows the second directory")
	}
	if len(members[0].Alarms()) == 0 {
		t.Error("there is no alarm")
	}
}

func everyHistory(uint64) bool { return true }
