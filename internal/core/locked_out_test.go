package core_test

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The steps of "East lost power, and West is dead". West had taken over, so a vouch for the region would be false.
func TestATakeoverOnVouchedDisksLetsApplicationsIn(t *testing.T) {
	c := withCredentials(t, 3)
	c.create("acme", east)
	c.create("bolt", west)
	c.loseTheSurvivorTooAfterAPowerLoss()
	c.witness.Kill()
	c.must(east, vouch("disks"))
	c.Run(5 * time.Second)
	c.expectVerdict(c.nodes[east], "good", "unavailable")

	order := c.must(east, confirmWitnessStoppedToo(west)).GetOperation()
	c.Run(10 * time.Second)
	ask := &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: order.Id}}}
	namesTheWord := func() bool {
		return strings.Contains(c.must(east, ask).GetOperation().Detail, "`homeport recover`")
	}
	if !namesTheWord() {
		t.Error("the failover does not say what it waits for")
	}
	c.must(east, vouch("disks"))
	c.Run(10 * time.Second)
	c.expectVerdict(c.nodes[east], "good", "honoured")
	equal(c, "that the finished failover asks for a word", namesTheWord(), false)
}

// West confirms East's lease record, and dies before it has sent its list of credentials. No word is needed for the takeover, and
// none that was given before East went back to old disks speaks for those.
func TestOnlyAWordSinceItsRestartLetsASurvivorJudgeSecrets(t *testing.T) {
	c := withCredentials(t, 3)
	c.kill(west)
	c.eventually("east takes over", func() bool { return c.status(east).Deposed == west })
	c.must(east, vouch("disks"))
	c.Run(time.Second)
	old := c.disks(east)
	c.start(west)
	c.converge()
	c.must(east, revokeCredential("stolen"))
	c.Run(3 * time.Second)

	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicTopology })
	c.restartWith(east, old)
	c.watchCredentials(c.nodes[east], 20*time.Second)
	c.kill(west)
	c.watchCredentials(c.nodes[east], 40*time.Second)
	equal(c, "the deposed region", c.status(east).Deposed, west)
	equal(c, "that East has its lease", c.nodes[east][0].core.Vitals().HoldsLease, true)

	c.must(east, vouch("disks"))
	c.Run(5 * time.Second)
	c.expectVerdict(c.nodes[east], "good", "honoured")
}
