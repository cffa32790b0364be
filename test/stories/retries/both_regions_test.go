package retries

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func forBoth(tenant, key string) *pb.Request {
	request := InBoth(tenant, key)
	request.GetCommit().IdempotencyKey = pb.NilIfEmpty(key)
	return request
}

func wantInDoubt(c *Cluster, region pb.Region, request *pb.Request) {
	c.Helper()
	if answer := c.Do(region, request); !answer.GetError().GetOutcomeUnknown() {
		c.Fatalf("%s answered %v, want an unknown outcome", region.Name(), answer)
	}
}

func TestInACutARepeatGetsItsFirstAnswerUnlessItAsksForBothRegions(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	first := c.Must(East, forBoth("acme", "delivered")).GetCommit().GetToken()
	c.Converge()
	c.Cut()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the repeat's token", c.Must(region, Put("acme", "delivered", "1", "delivered")).GetCommit().Token, first)
		wantInDoubt(c, region, forBoth("acme", "delivered"))
	}

	c.Must(East, Put("acme", "undelivered", "1", "undelivered"))
	wantInDoubt(c, East, forBoth("acme", "undelivered"))
	refusal := c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, forBoth("acme", "new")).GetError()
	Equal(c, "whether a new write is in doubt", refusal.OutcomeUnknown, false)

	c.Reunite()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the repeat's token", c.Must(region, forBoth("acme", "delivered")).GetCommit().Token, first)
	}
	Equal(c, "the writes", c.Tenant(East, "acme").Seq, 2)
}

func TestARepeatForBothRegionsWaitsUntilAnEmptiedRegionHasTheWriteAgain(t *testing.T) {
	for _, home := range []pb.Region{East, West} {
		t.Run("made in "+home.Name(), func(t *testing.T) {
			c := NewCluster(t)
			c.Attend()
			c.Create("acme", home)
			first := c.Must(home, Put("acme", "a", "1", "a")).GetCommit().Token
			c.Converge()
			c.Kill(East)
			wantInDoubt(c, West, forBoth("acme", "a"))
			c.AwaitOwner("acme", West)
			wantInDoubt(c, West, forBoth("acme", "a"))

			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
			c.RestartWith(East, nil)
			c.Run(20 * time.Second)
			wantInDoubt(c, West, forBoth("acme", "a"))
			c.Reunite()
			Equal(c, "the repeat's token", c.Must(West, forBoth("acme", "a")).GetCommit().Token, first)
		})
	}
}

func TestAPlannedHandoverLeavesNoWriteForBothRegionsInDoubt(t *testing.T) {
	c := NewSteadyCluster(t)
	c.Create("acme", East)
	leader, others := c.LeaderOf(East, "acme")
	before := c.Tenant(East, "acme").Seq
	requests := []*pb.Request{KeyedQuota("q", 1<<30), Creation("new", West)}
	for i := range 5 {
		requests = append(requests, InBoth("acme", fmt.Sprint(i)))
	}
	answers, await := c.SendAll(others[0], requests...)
	c.Run(20 * time.Millisecond)
	leader.Core.Drain(leader.Crash)
	await()
	for _, answer := range answers {
		Equal(c, "the refusal", answer.GetError().GetDetail(), "")
	}
	c.Run(time.Second)
	Equal(c, "the writes", c.Tenant(East, "acme").Seq, before+5)
}
