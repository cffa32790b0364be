package credentials

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/operate/recovery"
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
	c.Must(East, Vouch("credentials"))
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
	c.Must(East, Vouch("credentials"))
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

	c.Must(East, Vouch("credentials"))
	c.Run(5 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
}

// Bug 792. Every word here is true.
func TestATakeoverOnOldDisksRevivesNoSecret(t *testing.T) {
	c := WithCredentials(t, 3)
	old := c.Disks(East)
	c.Must(East, RevokeCredential("stolen"))
	c.Kill(West)
	c.Witness.Kill()
	c.RestartWith(East, old)
	c.WatchCredentials(c.Nodes[East], 20*time.Second)
	allThatIsLeft := Vouch("disks")
	allThatIsLeft.GetVouch().FormerMachinesOff = true
	for _, order := range []*pb.Request{allThatIsLeft, ConfirmWitnessStoppedToo(West), Vouch("disks")} {
		c.Must(East, order)
		c.WatchCredentials(c.Nodes[East], 10*time.Second)
	}
	Equal(c, "East's state", c.Status(East).State, "serving")

	c.Must(East, RevokeCredential("stolen"))
	assumed, err := c.RunRecover(0)
	Equal(c, "the error", err, nil)
	known := recovery.Assumption{Fact: recovery.RevocationsKnown, Region: East}
	Equal(c, "that the operator is asked about revocations", slices.Contains(assumed, known), true)
	c.WatchCredentials(c.Nodes[East], 5*time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
}
