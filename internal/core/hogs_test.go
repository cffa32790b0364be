package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The hog sends two seconds of the link's bandwidth at once, in writes that each count as small.
func TestATenantThatFillsTheLinkFailsNoOthersFarWrite(t *testing.T) {
	c := newSteadyCluster(t)
	c.create("hog", east)
	c.narrowLink(5 << 20)
	leader, _ := c.leaderOf(west, "hog")
	var flood []*pb.Request
	for i := range 350 {
		flood = append(flood, put("hog", fmt.Sprint(i), noise(i, limits.SmallWriteBytes/2-1000), ""))
	}
	responses, await := c.sendAll(leader, flood...)
	for range 10 {
		c.Run(20 * time.Millisecond)
		c.must(west, put("east", "small", "1", ""))
	}
	await()
	saved := 0
	for _, r := range responses {
		if r.GetError() == nil {
			saved++
		} else {
			equal(c, "the hog's refusal", r.GetError().Code, pb.Code_CODE_OVERLOADED)
		}
	}
	if saved < 50 {
		t.Errorf("only %d of the hog's writes were saved", saved)
	}
}

func TestTenantsAreNotCreatedBeyondTheMemoryForThem(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.TenantBytes = 8 << 10 })
	creation := func(i int) *pb.Request {
		return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: fmt.Sprintf("%0200d", i), Home: east}}}
	}
	made := 0
	for ; made < 100 && c.do(east, creation(made)).GetError() == nil; made++ {
		c.Run(200 * time.Millisecond)
	}
	if made < 10 || made > 20 {
		t.Fatalf("%d tenants were made", made)
	}
	for _, region := range []pb.Region{east, west} {
		c.expect(pb.Code_CODE_QUOTA_EXCEEDED, region, creation(made))
		c.must(region, creation(0))
		c.must(region, put(creation(0).Tenant(), "k", "1", ""))
	}
}
