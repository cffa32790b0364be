package router

import (
	"testing"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

func TestANodeThatHasGivenNoticeIsShunnedUntilTheOthersHaveDeclinedTwice(t *testing.T) {
	const replicas = 3
	m := sim.NewWorld(1).Start("east-0", machine.Peer{Site: machine.East}, 0)
	stopping := machine.Peer{Site: machine.East, Address: "east-4"}
	w := &leaderWatch{m: m, stoppingUntil: map[machine.Peer]machine.Instant{stopping: m.Now().Add(stoppingFor)}}
	for hops, want := range map[int]bool{0: true, 2*replicas - 1: true, 2 * replicas: false} {
		j := &job{}
		j.hops = hops
		if shunned := w.shuns(stopping, j, replicas); shunned != want {
			t.Errorf("after %d attempts, that it is shunned is %v", hops, shunned)
		}
	}
}
