package requests

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// ledgerComplete demands that a region's takeovers, ledger and status all say the same of their counts.
func ledgerComplete(c *Cluster, region pb.Region, want bool) {
	c.Helper()
	Equal(c, "that the takeover is complete", c.Takeovers(region)[0].Complete, want)
	Equal(c, "that the status's count is complete", c.Status(region).StrandedComplete, want)
	for _, tenant := range []string{"", "acme"} {
		page := c.Must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
			Tenant: pb.NilIfEmpty(tenant),
		}}})
		Equal(c, "that the ledger is complete", page.GetListStranded().Complete, want)
	}
}

func TestAnAnsweredRequestLeavesNothingBehind(t *testing.T) {
	c := StartCluster(t, 3) // and not beside other tests, since the heap is theirs too
	c.Create("acme", East)
	live := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const batches, requests, mostBytesEach = 100, 1000, 20
	n, before, answered := c.Next(East), live(), 0
	for i := range batches {
		ask := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme", WaitMs: 30_000}}}
		n.Core.Submit("test", slices.Repeat([]*pb.Request{ask}, requests), func(*pb.Response) { answered++ })
		c.RunUntil(time.Second, func() bool { return answered == (i+1)*requests })
	}
	if kept := live() - before; answered != batches*requests || kept > mostBytesEach*answered {
		t.Errorf("%d requests were answered, and %d bytes are still held", answered, kept)
	}
	runtime.KeepAlive(c)
}

func TestCountsAreLowerBoundsUntilEveryStrandedWriteIsFiled(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	for i := range 50 {
		c.Must(East, Put("acme", fmt.Sprint(i), "1", ""))
	}
	c.Kill(East)
	c.Owns(West, 1)
	c.Run(time.Second)
	ledgerComplete(c, West, false)

	c.Heal()
	c.StartRegion(East)
	for complete := false; !complete; c.Run(5 * time.Millisecond) {
		takeover := c.Takeovers(West)[0]
		if complete = takeover.Complete; complete {
			Equal(c, "the count that is called complete", takeover.StrandedWrites, 50)
		}
		if c.Now() > 5*time.Minute {
			t.Fatal("the takeover is never complete")
		}
	}
	c.Converge()
	ledgerComplete(c, East, true)
	ledgerComplete(c, West, true)
}

func TestADryRunSaysWhenTheOtherRegionIsAlive(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	dryRun := func() string {
		request := Failover(East)
		request.GetFailover().DryRun = true
		plan := c.Must(West, request).GetFailoverPlan()
		return fmt.Sprintf("alive %v, counted %v, %d events", plan.FromAlive, plan.EventsCounted, plan.EventsAtRisk)
	}
	Equal(c, "the plan with the link up", dryRun(), "alive true, counted true, 0 events")
	c.Cut()
	for i := range 40 {
		c.Must(East, Put("acme", fmt.Sprint(i), "1", ""))
	}
	c.Run(3 * time.Second)
	Equal(c, "the plan in a cut", dryRun(), "alive true, counted true, 40 events")
	c.Kill(East)
	c.Run(2 * time.Second)
	Equal(c, "the plan once East is dead", dryRun(), "alive false, counted false, 0 events")
}

func TestADryRunOutlivesTheLeaderThatItWasPassedTo(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	leader := c.Leader(West, replica.DirectoryGroup)
	request := Failover(East)
	request.GetFailover().DryRun = true
	leader.Machine.Pause()
	other := c.Nodes[West][(slices.Index(c.Nodes[West], leader)+1)%3]
	if response := c.DoAt(other, request); response.GetFailoverPlan() == nil {
		t.Errorf("it was answered %v", response)
	}
}
