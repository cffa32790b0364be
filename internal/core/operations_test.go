package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// newShops returns a cluster with so many tenants, all at home in East.
func newShops(t *testing.T, n int) (c *cluster, tenants []string) {
	c = newCluster(t, func(config *core.Config) { config.Shards = 6 })
	created := 0
	for i := range n {
		tenants = append(tenants, fmt.Sprintf("tenant-%d", i))
		create := &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenants[i], Home: east}}}
		c.next(east).core.Submit("test", []*pb.Request{create}, func(r *pb.Response) {
			if created++; r.GetError() != nil {
				c.Fatal(r)
			}
		})
	}
	c.eventually("the tenants exist", func() bool { return created == n })
	c.converge()
	return c, tenants
}

// refuses demands a refusal that is sure to have changed nothing.
func (c *cluster) refuses(code pb.Code, region pb.Region, request *pb.Request) {
	c.Helper()
	equal(c, "an unknown outcome", c.expect(code, region, request).GetError().GetOutcomeUnknown(), false)
}

// poll repeats a request until its answer passes a test.
func (c *cluster) poll(region pb.Region, request *pb.Request, test func(*pb.Response) bool) (response *pb.Response) {
	c.Helper()
	for end := c.Now() + time.Minute; ; c.Run(100 * time.Millisecond) {
		if response = c.do(region, request.CloneVT()); test(response) {
			return response
		}
		if c.Now() > end {
			c.Fatalf("%s still answers %v with %v", region.Name(), request, response)
		}
	}
}

func (c *cluster) owns(region pb.Region, tenants uint64) {
	c.Helper()
	c.poll(region, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}, func(r *pb.Response) bool {
		s := r.GetStatus()
		return s != nil && s.ShardsSilent == 0 && s.TenantsOwned == tenants
	})
}

func (c *cluster) begin(region pb.Region, request *pb.Request) *pb.Operation {
	c.Helper()
	return c.must(region, request).GetOperation()
}

// ended waits for an operation to end, and checks how.
func (c *cluster) ended(region pb.Region, o *pb.Operation, state string) *pb.Operation {
	c.Helper()
	o = c.poll(region, getOperation(o.GetId()), func(r *pb.Response) bool {
		return r.GetOperation() != nil && r.GetOperation().GetState() != "running"
	}).GetOperation()
	if o.GetState() != state {
		c.Fatalf("want %s, got %v", state, o)
	}
	return o
}

func (c *cluster) done(region pb.Region, o *pb.Operation, tenants uint64) {
	c.Helper()
	if o = c.ended(region, o, "done"); o.GetDone() != tenants || o.GetTotal() != tenants {
		c.Fatalf("want %d tenants, got %v", tenants, o)
	}
}

func TestAMoveOutlivesAnyNode(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			c, tenants := newShops(t, 2100) // three documents of names
			o := c.begin(east, move(west, append(tenants[50:], tenants[60])...))
			c.nodes[east][victim].kill()
			c.done(east, o, 2050)
			c.owns(east, 50)
			c.owns(west, 2050)
		})
	}
}

func TestAMoveWaitsOutACutAndARestart(t *testing.T) {
	c, tenants := newShops(t, 30)
	o := c.begin(east, move(west, tenants...))
	c.sever()
	c.Run(time.Minute)
	if o := c.must(east, getOperation(o.GetId())).GetOperation(); o.GetState() != "running" || o.GetDetail() == "" {
		t.Fatalf("want it running, and saying what it waits for: %v", o)
	}
	c.kill(east)
	c.start(east)
	c.heal()
	c.done(east, o, 30)
	c.owns(west, 30)
}

func TestARefusalChangesNothing(t *testing.T) {
	c, tenants := newShops(t, 30)
	c.refuses(pb.Code_CODE_TENANT_NOT_FOUND, east, move(west, append(tenants, "nobody")...))
	c.refuses(pb.Code_CODE_INVALID, east, move(west))
	c.refuses(pb.Code_CODE_CONFLICT, west, move(west, tenants...))
	c.refuses(pb.Code_CODE_CONFLICT, east, failback(east))
	c.refuses(pb.Code_CODE_CONFLICT, east, failover(east))
	c.refuses(pb.Code_CODE_INVALID, east, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "region"}}})
	for _, id := range []string{"east-1", "west-1", "east-", "1"} {
		c.refuses(pb.Code_CODE_NOT_FOUND, east, getOperation(id))
	}
	c.sever()
	c.Run(2 * time.Second)
	c.refuses(pb.Code_CODE_OWNER_UNREACHABLE, east, move(west, tenants...))
	c.heal()
	c.witness.Kill()
	c.Run(3 * time.Second)
	c.refuses(pb.Code_CODE_CONFLICT, west, failover(east))
	c.Run(10 * time.Second)
	c.owns(east, 30)
	for _, r := range []pb.Region{east, west} {
		if items := c.must(r, listOperations()).GetListOperations().GetItems(); len(items) > 0 {
			t.Errorf("%s lists %v", r.Name(), items)
		}
	}
}

func TestTakeoverReinstatementAndFailback(t *testing.T) {
	c, tenants := newShops(t, 30)
	c.kill(east)
	listed := c.poll(west, listOperations(), func(r *pb.Response) bool { return len(r.GetListOperations().GetItems()) > 0 })
	takeover := listed.GetListOperations().GetItems()[0]
	c.done(west, takeover, 30)
	c.refuses(pb.Code_CODE_CONFLICT, west, failback(east))
	if again := c.begin(west, failover(east)); again.GetId() != takeover.GetId() {
		t.Errorf("a second takeover began: %v", again)
	}
	c.done(west, c.begin(west, move(west, tenants[0])), 1) // changes only its home

	c.start(east)
	c.converge()
	c.owns(east, 0)
	c.done(west, c.begin(west, failback(east)), 29)
	c.owns(east, 29)

	var actions []string
	audit := c.must(west, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}})
	for _, record := range slices.Backward(audit.GetListAudit().GetItems()) {
		actions = append(actions, record.GetActor()+" "+record.GetAction())
	}
	want := []string{"test init", "homeport takeover", "test failover", "test move", "homeport reinstatement", "test failback"}
	if !slices.Equal(actions, want) {
		t.Errorf("the audit trail has %q, want %q", actions, want)
	}
}

func TestAnOrderedTakeoverOutlivesAnyNode(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			c, _ := newShops(t, 30)
			o := c.begin(west, failover(east))
			c.nodes[west][victim].kill()
			c.done(west, o, 30)
			c.converge()
			c.owns(west, 30)
		})
	}
}

func TestATakeoverFailsTheMoveThatItInterrupts(t *testing.T) {
	c, tenants := newShops(t, 30)
	o := c.begin(east, move(west, tenants[:10]...))
	c.sever()
	c.done(west, c.begin(west, failover(east)), 30)
	c.poll(east, getOperation(o.Id), func(r *pb.Response) bool { return strings.Contains(r.GetOperation().GetDetail(), "taken over") })
	c.refuses(pb.Code_CODE_CONFLICT, east, move(west, tenants...))
	c.heal()
	if o = c.ended(east, o, "failed"); !strings.Contains(o.GetDetail(), "taken over") || o.Done != 0 {
		t.Errorf("it does not say why, or counts tenants: %v", o)
	}
}

func TestADryRunNamesTheTenantsAndTheRisk(t *testing.T) {
	c, tenants := newShops(t, 1200)
	c.done(east, c.begin(east, move(west, tenants[:100]...)), 100)
	dryRun := func() *pb.FailoverPlan {
		request := failover(east)
		request.GetFailover().DryRun = true
		return c.must(west, request).GetFailoverPlan()
	}
	plan := dryRun()
	stays := func(name string) bool { return slices.Contains(tenants[:100], name) }
	if names := plan.GetTenantNames(); plan.GetTenants() != 1100 || len(names) != 1000 || slices.ContainsFunc(names, stays) {
		t.Errorf("it counts %d tenants and names %d", plan.GetTenants(), len(names))
	}
	if plan.GetNeedsConfirmDown() {
		t.Error("it needs confirm_down although the witness is up")
	}
	c.sever()
	c.witness.Kill()
	c.Run(3 * time.Second)
	if plan = dryRun(); !plan.GetNeedsConfirmDown() || plan.GetSecondsAtRisk() < 2 {
		t.Errorf("needs confirm_down: %v; seconds at risk: %v", plan.GetNeedsConfirmDown(), plan.GetSecondsAtRisk())
	}
	c.owns(west, 100)
}
