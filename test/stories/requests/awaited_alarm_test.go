package requests

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The directory has no leader, and so cannot note that a node which it has as down is back.
func TestTheNodeThatStayedUpNamesTheOneThatIsAwaited(t *testing.T) {
	t.Parallel()
	for stays := range 3 {
		t.Run(fmt.Sprint(stays), func(t *testing.T) {
			c := NewCluster(t, TwoSites) // With a witness the two would go on.
			c.Create("acme", East)
			c.Cut()
			c.Run(3 * time.Second)
			stayed, back, missing := c.Nodes[East][stays], c.Nodes[East][(stays+1)%3], c.Nodes[East][(stays+2)%3]
			back.Crash()
			missing.Crash()
			c.StartNode(East, back, back.Disk)
			c.Run(10 * time.Second)
			for _, n := range []*Node{back, stayed} {
				alarms := c.DoAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().GetAlarms()
				if !slices.ContainsFunc(alarms, func(a string) bool {
					return strings.HasPrefix(a, "voters_missing: replicas that restarted wait for "+missing.Name)
				}) {
					t.Errorf("%s stayed up, and the alarms of %s are %q", stayed.Name, n.Name, alarms)
				}
			}
		})
	}
}
