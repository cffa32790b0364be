package directory

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// next is the level of a release that has yet to be written.
const next = release.Newest + 1

var finishUpgrade = &pb.Request{Body: &pb.Request_FinishUpgrade{FinishUpgrade: &pb.FinishUpgradeRequest{}}}

// run restarts nodes, one at a time, on a binary that knows a level.
func (r *region) run(level release.Level, nodes ...*node) {
	r.config.NewestLevel = level
	for _, n := range nodes {
		r.kill(n)
		r.start(n)
		r.settle()
	}
	r.world.Run(2 * time.Second)
}

func (r *region) expectLevel(want release.Level) {
	r.t.Helper()
	r.world.Run(5 * time.Second)
	for _, n := range r.running() {
		if n.Allows(want, "this") != nil || n.Allows(want+1, "that") == nil || n.host.Level() != want {
			r.t.Fatalf("%s has recorded level %d and sees %v; want level %d", n.name, n.host.Level(), n.Versions(), want)
		}
	}
}

func expectRefusal(t *testing.T, refusal *pb.Error, words string) {
	t.Helper()
	if !strings.Contains(refusal.GetDetail(), words) {
		t.Fatalf("got %v, want a refusal with %q", refusal, words)
	}
}

func TestTheLevelRisesOnlyOnAnOrderAndWhenEveryMemberKnowsIt(t *testing.T) {
	east, west := twoRegions(t, "....")
	last := west.nodes[3]
	east.run(next, east.nodes...)
	west.run(next, west.nodes[:3]...)
	expectRefusal(t, east.do(finishUpgrade).GetError(), "west-3 runs")

	west.run(next, last)
	west.kill(last) // It may come back on either binary.
	west.awaitState(last, "down")
	east.expectLevel(release.Newest)
	expectRefusal(t, east.do(finishUpgrade).GetError(), "west-3 is down")

	west.start(last)
	east.expectLevel(release.Newest)
	expectRefusal(t, east.nodes[0].Allows(next, "this"), "finish the upgrade first")
	east.must(finishUpgrade)
	east.expectLevel(next)
	west.expectLevel(next)

	west.kill(last)
	_, err := replica.Open(west.world.Start(last.name, last.peer, 0), replica.Config{FS: last.disk, Dir: "data", Cluster: "test"})
	if err == nil || !strings.Contains(err.Error(), "too new") {
		t.Errorf("the previous release opened the folder, or was not told why not: %v", err)
	}
	east.kill(east.nodes...)
	west.kill(west.nodes...)
	east.start(east.nodes...)
	east.expectLevel(next)
}

func TestALevelIsNotUsedUntilEveryMemberHasRecordedIt(t *testing.T) {
	east, west := twoRegions(t, "....")
	east.run(next, east.nodes...)
	west.run(next, west.nodes...)
	last := west.nodes[3]
	west.kill(last) // Nobody has noticed yet, and its folder still opens under the previous release.
	east.must(finishUpgrade)
	east.world.Run(10 * time.Second)
	for _, n := range append(east.running(), west.running()...) {
		expectRefusal(t, n.Allows(next, "this"), "not every node has recorded")
	}
	west.start(last)
	east.expectLevel(next)
	west.expectLevel(next)
}

func TestAnUpgradeWithNoNewLevelNeedsEveryMemberToo(t *testing.T) {
	east, west := twoRegions(t, "....")
	last := west.nodes[3]
	east.config.Version, west.config.Version = "9.9.9", "9.9.9"
	east.run(release.Newest, east.nodes...)
	west.run(release.Newest, west.nodes[:3]...)
	expectRefusal(t, east.do(finishUpgrade).GetError(), "west-3 runs")

	west.kill(last)
	west.awaitState(last, "down")
	east.expectLevel(release.Newest)
	expectRefusal(t, east.do(finishUpgrade).GetError(), "west-3 is down")

	west.start(last)
	east.expectLevel(release.Newest)
	east.must(finishUpgrade)
}

func TestAnUpgradeIsNotFinishedWithoutTheOtherRegion(t *testing.T) {
	east, west := twoRegions(t, "...")
	east.run(next, east.nodes...)
	west.run(next, west.nodes...)
	west.kill(west.nodes...)
	east.world.Run(5 * time.Second)
	expectRefusal(t, east.do(finishUpgrade).GetError(), "west cannot be reached")
}

func TestANewClusterStartsAtTheLevelOfItsBinaries(t *testing.T) {
	t.Parallel()
	for _, westKnows := range []release.Level{next, release.Newest} {
		w := newWorld(1)
		east, west := newRegion(t, w, machine.East, "...", 2), newRegion(t, w, machine.West, "...", 2)
		east.refound(next)
		west.refound(westKnows)
		east.settle()
		west.settle()
		east.expectLevel(westKnows)
		west.expectLevel(westKnows)

		// A region that loses its disks is founded again, but its cluster is not new.
		west.refound(next)
		west.settle()
		east.expectLevel(westKnows)
		west.expectLevel(westKnows)
	}
}

func (r *region) refound(level release.Level) {
	r.config.NewestLevel = level
	r.kill(r.nodes...)
	r.wipe(r.nodes...)
	clear(r.formed)
	r.start(r.nodes...)
}
