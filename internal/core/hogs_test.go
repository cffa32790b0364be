package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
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
	const room = 48 // tenants
	c := newCluster(t, func(config *core.Config) {
		config.HandoverBytes = room / config.Shards * shard.HandoverBytes(longName(0))
	})
	made := 0
	fill := func(credential string) int {
		for before := made; ; made++ {
			var response *pb.Response
			c.next(east).core.Submit(credential, []*pb.Request{creation(longName(made), east)}, func(r *pb.Response) { response = r.CloneVT() })
			if c.Run(time.Second); response.GetError() != nil || made > room {
				equal(c, "the refusal", response.GetError().GetCode(), pb.Code_CODE_QUOTA_EXCEEDED)
				return made - before
			}
		}
	}
	hog := fill("hog")
	for _, region := range []pb.Region{east, west} {
		c.restartInTurn(region)
		c.converge()
	}
	equal(c, "the tenants that new leaders let it add", fill("hog"), 0)
	if next := fill("shop"); hog < room/4 || next < room/8 {
		t.Errorf("the first credential made %d tenants, and the next %d", hog, next)
	}
	for i := range 20 {
		fill(fmt.Sprint(i))
	}
	for _, region := range []pb.Region{east, west} {
		c.expect(pb.Code_CODE_QUOTA_EXCEEDED, region, creation(longName(made), east))
		c.must(region, creation(longName(0), east))
		c.must(region, put(longName(0), "k", "1", ""))
	}
}

func longName(i int) string { return fmt.Sprintf("%0200d", i) }
