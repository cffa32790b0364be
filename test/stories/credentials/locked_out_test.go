package credentials

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The steps of "East lost power, and West is dead". West had taken over, so a vouch for the region would be false.
func TestATakeoverOnVouchedDisksLetsApplicationsIn(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.LoseTheSurvivorTooAfterAPowerLoss()
	c.Witness.Kill()
	c.Must(East, Vouch("disks"))
	c.Run(5 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "unavailable")

	order := c.Must(East, ConfirmWitnessStoppedToo(West)).GetOperation()
	c.Run(10 * time.Second)
	ask := &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: order.Id}}}
	namesTheWord := func() bool {
		return strings.Contains(c.Must(East, ask).GetOperation().Detail, "`homeport recover`")
	}
	if !namesTheWord() {
		t.Error("the failover does not say what it waits for")
	}
	c.Must(East, Vouch("disks"))
	c.Run(10 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
	Equal(c, "that the finished failover asks for a word", namesTheWord(), false)
}

// West confirms East's lease record, and dies before it has sent its list of credentials. No word is needed for the takeover, and
// none that was given before East went back to old disks speaks for those.
func TestOnlyAWordSinceItsRestartLetsASurvivorJudgeSecrets(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Kill(West)
	c.Eventually("east takes over", func() bool { return c.Status(East).Deposed == West })
	c.Must(East, Vouch("disks"))
	c.Run(time.Second)
	old := c.Disks(East)
	c.StartRegion(West)
	c.Converge()
	c.Must(East, RevokeCredential("stolen"))
	c.Run(3 * time.Second)

	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicTopology })
	c.RestartWith(East, old)
	c.WatchCredentials(c.Nodes[East], 20*time.Second)
	c.Kill(West)
	c.WatchCredentials(c.Nodes[East], 40*time.Second)
	Equal(c, "the deposed region", c.Status(East).Deposed, West)
	Equal(c, "that East has its lease", c.Nodes[East][0].Core.Vitals().HoldsLease, true)

	c.Must(East, Vouch("disks"))
	c.Run(5 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
}
