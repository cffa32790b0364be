package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// No operator does anything. A survivor comes back on old disks and reaches the witness, which still holds its vote.
// Only then does the witness get the ask in which the survivor had given that vote up.
func TestALateAskFromASurvivorThatIsBackOnOldDisksGivesNoSecondWriter(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "1", ""))
	old := c.Disks(West)

	var ask *leasepb.Ask
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		var e leasepb.Envelope
		if ask = nil; topic == machine.TopicGrant && e.UnmarshalVT(body) == nil {
			ask = e.GetAsk()
		}
	}
	late, usual := false, c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == machine.West && to.Site == machine.Witness && ask.GetLeaseRecord().GetFailoverTerm().GetReinstated() {
			late = true
			return 4 * time.Second
		}
		return usual(from, to)
	}
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.Witness }
	c.StartRegion(East)
	Equal(c, "that West reinstates East", c.RunUntil(time.Minute, func() bool { return late }), true)
	c.Run(300 * time.Millisecond)

	// The link is cut. West reaches the witness only while it waits, and East reaches it a little later.
	restarted := c.Now()
	c.Blocked = func(from, to machine.Peer) bool {
		switch {
		case from.Site == to.Site || from.Site == machine.Witness:
			return false
		case to.Site != machine.Witness:
			return true
		case from.Site == machine.West:
			return !ask.GetWaiting()
		default:
			return c.Now() < restarted+5*time.Second
		}
	}
	c.RestartWith(West, old)
	c.Run(30 * time.Second)
	write := func(r pb.Region) uint64 { return c.Do(r, Put("acme", "a", "1", "")).GetCommit().GetEpoch() }
	if first, second, third := write(East), write(West), write(East); first != 0 && second != 0 {
		t.Fatalf("East acknowledged under epoch %d, then West under %d, then East under %d", first, second, third)
	}
}
