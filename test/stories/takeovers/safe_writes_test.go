package takeovers

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func withOneTenant(t *testing.T) *Cluster {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	return c
}

// wantCutOff demands the refusal of a known cut, with or without an unknown outcome.
func wantCutOff(c *Cluster, region pb.Region, request *pb.Request, unknown bool) {
	c.Helper()
	began := c.Now()
	refusal := c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, region, request).GetError()
	Equal(c, "that the outcome is unknown", refusal.OutcomeUnknown, unknown)
	Equal(c, "that the refusal came within a second", c.Now()-began < time.Second, true)
}

// answerAndDie has East take a request while the link is down for a moment, and die as soon as it has answered.
func answerAndDie(c *Cluster, request *pb.Request) *pb.Response {
	c.Helper()
	c.Sever()
	c.After(300*time.Millisecond, c.Heal)
	answer := c.Must(East, request)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	return answer
}

func TestASafeWriteOutlastsATakeoverThatFollowsAtOnce(t *testing.T) {
	c := withOneTenant(t)
	token := answerAndDie(c, Safely(Put("acme", "a", "1", ""))).GetCommit().Token
	Equal(c, "the record", string(c.Must(West, Get("acme", "a", token)).GetGet().Value), "1")
}

func TestASafeWriteIsNotAcknowledgedInACut(t *testing.T) {
	c := withOneTenant(t)
	c.Sever()
	Equal(c, "that the outcome is unknown before the cut is known",
		c.Do(East, Safely(Put("acme", "early", "1", ""))).GetError().GetOutcomeUnknown(), true)
	c.Cut()
	wantCutOff(c, East, Safely(Put("acme", "a", "1", "key")), false)
	wantCutOff(c, West, Safely(Put("acme", "a", "1", "key")), false)
	c.Reunite()
	c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "a", ""))
}

func TestARepeatIsAnsweredOnlyOnceItsFirstAttemptIsSafe(t *testing.T) {
	c := withOneTenant(t)
	shared := c.Must(East, Safely(Put("acme", "a", "1", "shared"))).GetCommit().Token
	c.Cut()
	unsent := c.Must(East, Put("acme", "b", "2", "unsent")).GetCommit().Token
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the token", c.Must(region, Safely(Put("acme", "a", "1", "shared"))).GetCommit().Token, shared)
	}
	wantCutOff(c, East, Safely(Put("acme", "b", "2", "unsent")), true)

	c.Kill(West)
	c.Eventually("east is the survivor", func() bool { return c.Status(East).Deposed == West })
	c.Run(5 * time.Second)
	Equal(c, "the token", c.Must(East, Safely(Put("acme", "b", "2", "unsent"))).GetCommit().Token, unsent)
}

func TestASurvivorsWriteIsSafeThoughItsRegionIsAlone(t *testing.T) {
	c := withOneTenant(t)
	c.Strand("acme")
	token := c.Must(West, Safely(Put("acme", "a", "1", ""))).GetCommit().Token
	both := Safely(Put("acme", "b", "2", ""))
	both.GetCommit().Both = true
	wantCutOff(c, West, both, false)

	// East returns just as West dies, and must not take over without the write.
	c.Kill(West)
	c.Heal()
	c.StartRegion(East)
	c.Run(time.Minute)
	c.Attend()
	c.BringBack(West)
	Equal(c, "the record", string(c.Must(East, Get("acme", "a", token)).GetGet().Value), "1")
}

// withABacklog leaves East dead, and West with more for it than a narrow link carries in half a minute.
func withABacklog(t *testing.T) *Cluster {
	c := withOneTenant(t)
	c.Strand("acme")
	for i := range 10 {
		c.Must(West, LargePut("acme", i, ""))
	}
	return c
}

// beginToRejoin brings East back over a narrow link.
func beginToRejoin(c *Cluster) {
	c.Heal()
	c.NarrowLink(100 << 10)
	c.StartRegion(East)
	c.Eventually("the fork has closed", func() bool { return c.Status(West).Shards[0].StrandedComplete })
}

func TestOnceItsForkHasClosedASurvivorWaitsOnlyForItsNewWrites(t *testing.T) {
	c := withABacklog(t)
	token := c.Must(West, Safely(Put("acme", "a", "1", "alone"))).GetCommit().Token
	beginToRejoin(c)
	Equal(c, "the token", c.Must(West, Safely(Put("acme", "a", "1", "alone"))).GetCommit().Token, token)
	Equal(c, "that a new write is acknowledged", c.Do(West, Safely(Put("acme", "b", "2", ""))).GetError() == nil, false)
	c.Run(time.Minute)
	c.Converge()
	c.Must(West, Safely(Put("acme", "c", "3", "")))
}

func TestSafeWritesAwaitTheEndOfTheUpgrade(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("acme", East)
	c.RollNodes()
	c.Converge()
	for _, n := range c.EveryNode() {
		Equal(c, "the code", c.DoAt(n, Safely(Put("acme", "a", "1", ""))).GetError().GetCode(), pb.Code_CODE_CONFLICT)
	}
	c.FinishUpgrade()
	c.Must(West, Safely(Put("acme", "a", "1", "")))
}
