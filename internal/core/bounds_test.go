package core_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ledgerComplete demands that a region's takeovers, ledger and status all say the same of their counts.
func (c *cluster) ledgerComplete(region pb.Region, want bool) {
	c.Helper()
	equal(c, "that the takeover is complete", c.takeovers(region)[0].Complete, want)
	equal(c, "that the status's count is complete", c.status(region).StrandedComplete, want)
	for _, tenant := range []string{"", "acme"} {
		page := c.must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: tenant}}})
		equal(c, "that the ledger is complete", page.GetListStranded().Complete, want)
	}
}

func TestAnAnsweredRequestLeavesNothingBehind(t *testing.T) {
	c := startCluster(t, 3) // and not beside other tests, since the heap is theirs too
	c.create("acme", east)
	live := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const batches, requests, mostBytesEach = 100, 1000, 20
	n, before, answered := c.next(east), live(), 0
	for i := range batches {
		ask := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme", WaitMs: 30_000}}}
		n.core.Submit("test", slices.Repeat([]*pb.Request{ask}, requests), func(*pb.Response) { answered++ })
		c.RunUntil(time.Second, func() bool { return answered == (i+1)*requests })
	}
	if kept := live() - before; answered != batches*requests || kept > mostBytesEach*answered {
		t.Errorf("%d requests were answered, and %d bytes are still held", answered, kept)
	}
	runtime.KeepAlive(c)
}

func TestCountsAreLowerBoundsUntilEveryStrandedWriteIsFiled(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.cut()
	for i := range 50 {
		c.must(east, put("acme", fmt.Sprint(i), "1", ""))
	}
	c.kill(east)
	c.owns(west, 1)
	c.Run(time.Second)
	c.ledgerComplete(west, false)

	c.heal()
	c.start(east)
	for complete := false; !complete; c.Run(5 * time.Millisecond) {
		takeover := c.takeovers(west)[0]
		if complete = takeover.Complete; complete {
			equal(c, "the count that is called complete", takeover.StrandedWrites, 50)
		}
		if c.Now() > 5*time.Minute {
			t.Fatal("the takeover is never complete")
		}
	}
	c.converge()
	c.ledgerComplete(east, true)
	c.ledgerComplete(west, true)
}

func TestADryRunSaysWhenTheOtherRegionIsAlive(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	dryRun := func() string {
		request := failover(east)
		request.GetFailover().DryRun = true
		plan := c.must(west, request).GetFailoverPlan()
		return fmt.Sprintf("alive %v, counted %v, %d events", plan.FromAlive, plan.EventsCounted, plan.EventsAtRisk)
	}
	equal(c, "the plan with the link up", dryRun(), "alive true, counted true, 0 events")
	c.cut()
	for i := range 40 {
		c.must(east, put("acme", fmt.Sprint(i), "1", ""))
	}
	c.Run(3 * time.Second)
	equal(c, "the plan in a cut", dryRun(), "alive true, counted true, 40 events")
	c.kill(east)
	c.Run(2 * time.Second)
	equal(c, "the plan once East is dead", dryRun(), "alive false, counted false, 0 events")
}

func TestADryRunOutlivesTheLeaderThatItWasPassedTo(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	leader := c.leader(west, replica.DirectoryGroup)
	request := failover(east)
	request.GetFailover().DryRun = true
	leader.machine.Pause()
	other := c.nodes[west][(slices.Index(c.nodes[west], leader)+1)%3]
	if response := c.doAt(other, request); response.GetFailoverPlan() == nil {
		t.Errorf("it was answered %v", response)
	}
}
