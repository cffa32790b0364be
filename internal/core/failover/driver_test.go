package failover_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAMoveOutlivesAnyNode(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 2100) // three documents of names
			o := c.begin(pb.East, move(pb.West, append(c.tenants[50:], c.tenants[60])...))
			c.kill(c.region(pb.East)[victim])
			c.done(pb.East, o, 2050)
			c.owns(pb.East, 50)
			c.owns(pb.West, 2050)
		})
	}
}

func TestAMoveWaitsOutACutAndARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 30)
	o := c.begin(pb.East, move(pb.West, c.tenants...))
	c.cut = true
	c.world.Run(time.Minute)
	if o := c.ok(c.do(pb.East, getOperation(o.GetId()))).GetOperation(); o.GetState() != "running" || o.GetDetail() == "" {
		t.Fatalf("want it running, and saying what it waits for: %v", o)
	}
	c.kill(c.region(pb.East)...)
	c.start(c.region(pb.East)...)
	c.cut = false
	c.done(pb.East, o, 30)
	c.owns(pb.West, 30)
}

func TestARefusalChangesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 30)
	c.refused(c.do(pb.East, move(pb.West, append(c.tenants, "nobody")...)), pb.Code_CODE_TENANT_NOT_FOUND)
	c.refused(c.do(pb.East, move(pb.West)), pb.Code_CODE_INVALID)
	c.refused(c.do(pb.West, move(pb.West, c.tenants...)), pb.Code_CODE_CONFLICT)
	c.refused(c.do(pb.East, failback(pb.East)), pb.Code_CODE_CONFLICT)
	c.refused(c.do(pb.East, failover(&pb.FailoverRequest{From: pb.East})), pb.Code_CODE_CONFLICT)
	c.refused(c.do(pb.East, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "region"}}}), pb.Code_CODE_INVALID)
	for _, id := range []string{"east-1", "west-1", "east-", "1"} {
		c.refused(c.do(pb.East, getOperation(id)), pb.Code_CODE_NOT_FOUND)
	}
	c.cut = true
	c.world.Run(2 * time.Second)
	c.refused(c.do(pb.East, move(pb.West, c.tenants...)), pb.Code_CODE_OWNER_UNREACHABLE)
	c.cut = false
	c.witness.Kill()
	c.world.Run(3 * time.Second)
	c.refused(c.do(pb.West, failover(&pb.FailoverRequest{From: pb.East})), pb.Code_CODE_CONFLICT)
	c.world.Run(10 * time.Second)
	c.owns(pb.East, 30)
	for _, r := range []pb.Region{pb.East, pb.West} {
		if items := c.ok(c.do(r, listOperations())).GetListOperations().GetItems(); len(items) > 0 {
			t.Errorf("%s lists %v", r.Name(), items)
		}
	}
}

func TestTakeoverReinstatementAndFailback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 30)
	c.kill(c.region(pb.East)...)
	listed := c.poll(pb.West, listOperations(), func(r *pb.Response) bool { return len(r.GetListOperations().GetItems()) > 0 })
	takeover := listed.GetListOperations().GetItems()[0]
	c.done(pb.West, takeover, 30)
	c.refused(c.do(pb.West, failback(pb.East)), pb.Code_CODE_CONFLICT)
	if again := c.begin(pb.West, failover(&pb.FailoverRequest{From: pb.East})); again.GetId() != takeover.GetId() {
		t.Errorf("a second takeover began: %v", again)
	}
	c.done(pb.West, c.begin(pb.West, move(pb.West, c.tenants[0])), 1) // changes only its home

	c.start(c.region(pb.East)...)
	c.awaitServing()
	c.owns(pb.East, 0)
	c.done(pb.West, c.begin(pb.West, failback(pb.East)), 29)
	c.owns(pb.East, 29)

	var actions []string
	audit := c.ok(c.do(pb.West, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}}))
	for _, record := range slices.Backward(audit.GetListAudit().GetItems()) {
		actions = append(actions, record.GetActor()+" "+record.GetAction())
	}
	want := []string{"homeport takeover", "ada failover", "ada move", "homeport reinstatement", "ada failback"}
	if !slices.Equal(actions, want) {
		t.Errorf("the audit trail has %q, want %q", actions, want)
	}
}

func TestAnOrderedTakeoverOutlivesAnyNode(t *testing.T) {
	t.Parallel()
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 30)
			o := c.begin(pb.West, failover(&pb.FailoverRequest{From: pb.East}))
			c.kill(c.region(pb.West)[victim])
			c.done(pb.West, o, 30)
			c.awaitServing()
			c.owns(pb.West, 30)
		})
	}
}

func TestATakeoverFailsTheMoveThatItInterrupts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 30)
	o := c.begin(pb.East, move(pb.West, c.tenants[:10]...))
	c.cut = true
	c.done(pb.West, c.begin(pb.West, failover(&pb.FailoverRequest{From: pb.East})), 30)
	if o = c.ended(pb.East, o, "failed"); !strings.Contains(o.GetDetail(), "taken over") {
		t.Errorf("it does not say why: %v", o)
	}
	c.refused(c.do(pb.East, move(pb.West, c.tenants...)), pb.Code_CODE_CONFLICT)
}

func TestADryRunNamesTheTenantsAndTheRisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1200)
	c.done(pb.East, c.begin(pb.East, move(pb.West, c.tenants[:100]...)), 100)
	dryRun := func() *pb.FailoverPlan {
		return c.ok(c.do(pb.West, failover(&pb.FailoverRequest{From: pb.East, DryRun: true}))).GetFailoverPlan()
	}
	plan := dryRun()
	stays := func(name string) bool { return slices.Contains(c.tenants[:100], name) }
	if names := plan.GetTenantNames(); plan.GetTenants() != 1100 || len(names) != 1000 || slices.ContainsFunc(names, stays) {
		t.Errorf("it counts %d tenants and names %d", plan.GetTenants(), len(names))
	}
	if plan.GetNeedsConfirmDown() {
		t.Error("it needs confirm_down although the witness is up")
	}
	c.cut = true
	c.witness.Kill()
	c.world.Run(3 * time.Second)
	if plan = dryRun(); !plan.GetNeedsConfirmDown() || plan.GetSecondsAtRisk() < 2 {
		t.Errorf("needs confirm_down: %v; seconds at risk: %v", plan.GetNeedsConfirmDown(), plan.GetSecondsAtRisk())
	}
	c.owns(pb.West, 100)
}
