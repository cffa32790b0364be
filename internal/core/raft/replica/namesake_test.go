package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// A process ends if it is told that another runs under its name. A node that has just woken cannot know that (bug 396).
func TestOnlyANodeThatHasJustBeenHeardHasTakenAnothersPlace(t *testing.T) {
	for pause, want := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
		c := running(t, 3, 1)
		c.settle()
		b := c.node("b")
		b.m.Pause()
		c.Run(pause)

		var refusal replicapb.NodeHeartbeat
		c.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) { _ = refusal.UnmarshalVT(body) }
		another := c.node("c").m.Self()
		another.BootID++
		b.host.peer("c").admits(another, &replicapb.NodeHeartbeat{Disk: &replicapb.Disk{Generation: 1, Name: 1}})
		if heard := slices.ContainsFunc(refusal.PeerDisks, (*replicapb.Disk).GetHeard); !refusal.Refusal || heard != want {
			t.Errorf("after a pause of %v it answers %v", pause, &refusal)
		}
	}
}
