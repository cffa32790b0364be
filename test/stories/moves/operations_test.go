package moves

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// newShops returns a cluster with so many tenants, all at home in East.
func newShops(t *testing.T, n int) (c *Cluster, tenants []string) {
	c = NewCluster(t, func(config *core.Config) { config.Shards = 6 })
	created := 0
	for i := range n {
		tenants = append(tenants, fmt.Sprintf("tenant-%d", i))
		create := &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenants[i], Home: East}}}
		c.Next(East).Core.Submit("test", []*pb.Request{create}, func(r *pb.Response) {
			if created++; r.GetError() != nil {
				c.Fatal(r)
			}
		})
	}
	c.Eventually("the tenants exist", func() bool { return created == n })
	c.Converge()
	return c, tenants
}

// refuses demands a refusal that is sure to have changed nothing.
func refuses(c *Cluster, code pb.Code, region pb.Region, request *pb.Request) {
	c.Helper()
	Equal(c, "an unknown outcome", c.Expect(code, region, request).GetError().GetOutcomeUnknown(), false)
}

func TestAMoveOutlivesAnyNode(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			c, tenants := newShops(t, 2100) // three documents of names
			o := c.Begin(East, Move(West, append(tenants[50:], tenants[60])...))
			c.Nodes[East][victim].Kill()
			c.Done(East, o, 2050)
			c.Owns(East, 50)
			c.Owns(West, 2050)
		})
	}
}

func TestAMoveWaitsOutACutAndARestart(t *testing.T) {
	c, tenants := newShops(t, 30)
	o := c.Begin(East, Move(West, tenants...))
	c.Sever()
	c.Run(time.Minute)
	if o := c.Must(East, GetOperation(o.GetId())).GetOperation(); o.GetState() != "running" || o.GetDetail() == "" {
		t.Fatalf("want it running, and saying what it waits for: %v", o)
	}
	c.Kill(East)
	c.StartRegion(East)
	c.Heal()
	c.Done(East, o, 30)
	c.Owns(West, 30)
}

func TestARefusalChangesNothing(t *testing.T) {
	c, tenants := newShops(t, 30)
	refuses(c, pb.Code_CODE_TENANT_NOT_FOUND, East, Move(West, append(tenants, "nobody")...))
	refuses(c, pb.Code_CODE_INVALID, East, Move(West))
	refuses(c, pb.Code_CODE_CONFLICT, West, Move(West, tenants...))
	refuses(c, pb.Code_CODE_CONFLICT, East, Failback(East))
	refuses(c, pb.Code_CODE_CONFLICT, East, Failover(East))
	refuses(c, pb.Code_CODE_INVALID, East, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "region"}}})
	for _, id := range []string{"east-1", "west-1", "east-", "1"} {
		refuses(c, pb.Code_CODE_NOT_FOUND, East, GetOperation(id))
	}
	c.Sever()
	c.Run(2 * time.Second)
	refuses(c, pb.Code_CODE_OWNER_UNREACHABLE, East, Move(West, tenants...))
	c.Heal()
	c.Witness.Kill()
	c.Run(3 * time.Second)
	refuses(c, pb.Code_CODE_CONFLICT, West, Failover(East))
	c.Run(10 * time.Second)
	c.Owns(East, 30)
	for _, r := range []pb.Region{East, West} {
		if items := c.Must(r, ListOperations()).GetListOperations().GetItems(); len(items) > 0 {
			t.Errorf("%s lists %v", r.Name(), items)
		}
	}
}

func TestTakeoverReinstatementAndFailback(t *testing.T) {
	c, tenants := newShops(t, 30)
	c.Kill(East)
	listed := c.Poll(West, ListOperations(), func(r *pb.Response) bool { return len(r.GetListOperations().GetItems()) > 0 })
	takeover := listed.GetListOperations().GetItems()[0]
	c.Done(West, takeover, 30)
	refuses(c, pb.Code_CODE_CONFLICT, West, Failback(East))
	if again := c.Begin(West, Failover(East)); again.GetId() != takeover.GetId() {
		t.Errorf("a second takeover began: %v", again)
	}
	c.Done(West, c.Begin(West, Move(West, tenants[0])), 1) // changes only its home

	c.StartRegion(East)
	c.Converge()
	c.Owns(East, 0)
	c.Done(West, c.Begin(West, Failback(East)), 29)
	c.Owns(East, 29)

	var actions []string
	audit := c.Must(West, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}})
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
			o := c.Begin(West, Failover(East))
			c.Nodes[West][victim].Kill()
			c.Done(West, o, 30)
			c.Converge()
			c.Owns(West, 30)
		})
	}
}

func TestATakeoverFailsTheMoveThatItInterrupts(t *testing.T) {
	c, tenants := newShops(t, 30)
	o := c.Begin(East, Move(West, tenants[:10]...))
	c.Sever()
	c.Done(West, c.Begin(West, Failover(East)), 30)
	c.Poll(East, GetOperation(o.Id), func(r *pb.Response) bool { return strings.Contains(r.GetOperation().GetDetail(), "taken over") })
	refuses(c, pb.Code_CODE_CONFLICT, East, Move(West, tenants...))
	c.Heal()
	if o = c.Ended(East, o, "failed"); !strings.Contains(o.GetDetail(), "taken over") || o.Done != 0 {
		t.Errorf("it does not say why, or counts tenants: %v", o)
	}
}

func TestADryRunNamesTheTenantsAndTheRisk(t *testing.T) {
	c, tenants := newShops(t, 1200)
	c.Done(East, c.Begin(East, Move(West, tenants[:100]...)), 100)
	dryRun := func() *pb.FailoverPlan {
		request := Failover(East)
		request.GetFailover().DryRun = true
		return c.Must(West, request).GetFailoverPlan()
	}
	plan := dryRun()
	stays := func(name string) bool { return slices.Contains(tenants[:100], name) }
	if names := plan.GetTenantNames(); plan.GetTenants() != 1100 || len(names) != 1000 || slices.ContainsFunc(names, stays) {
		t.Errorf("it counts %d tenants and names %d", plan.GetTenants(), len(names))
	}
	if plan.GetNeedsConfirmDown() {
		t.Error("it needs confirm_down although the witness is up")
	}
	c.Sever()
	c.Witness.Kill()
	c.Run(3 * time.Second)
	if plan = dryRun(); !plan.GetNeedsConfirmDown() || plan.GetSecondsAtRisk() < 2 {
		t.Errorf("needs confirm_down: %v; seconds at risk: %v", plan.GetNeedsConfirmDown(), plan.GetSecondsAtRisk())
	}
	c.Owns(West, 100)
}
