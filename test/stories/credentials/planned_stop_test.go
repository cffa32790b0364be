package credentials

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAPlannedStopOfTheDirectorysLeaderFailsNoRotation(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Run(10 * time.Second)
	leader, stopped := c.Leader(East, replica.DirectoryGroup), false
	var answers [][]*pb.Response
	for step := range 60 {
		if step == 10 {
			leader.Core.Drain(func() {
				stopped = true
				leader.Crash()
			})
		}
		for _, n := range c.Nodes[East] {
			if n != leader || step < 10 {
				answer, _ := c.SendAll(n, PutCredential(n.Name, fmt.Sprint(n.Name, " ", step)))
				answers = append(answers, answer)
			}
		}
		c.Run(7 * time.Millisecond)
	}
	Equal(c, "that the stop is given longer", leader.Core.MayStopSlowly(), true)
	c.Run(20 * time.Second)
	for _, answer := range answers {
		Equal(c, "the refusal", answer[0].GetError().GetDetail(), "")
		Equal(c, "that it is done", answer[0].GetDone() != nil, true)
	}
	Equal(c, "that the node has stopped", stopped, true)
}
