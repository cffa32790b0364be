package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The directory has no leader, and so cannot note that a node which it has as down is back.
func TestTheNodeThatStayedUpNamesTheOneThatIsAwaited(t *testing.T) {
	t.Parallel()
	for stays := range 3 {
		t.Run(fmt.Sprint(stays), func(t *testing.T) {
			c := newCluster(t, twoSites) // With a witness the two would go on.
			c.create("acme", east)
			c.cut()
			c.Run(3 * time.Second)
			stayed, back, missing := c.nodes[east][stays], c.nodes[east][(stays+1)%3], c.nodes[east][(stays+2)%3]
			back.crash()
			missing.crash()
			c.startNode(east, back, back.disk)
			c.Run(10 * time.Second)
			for _, n := range []*node{back, stayed} {
				alarms := c.doAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().GetAlarms()
				if !slices.ContainsFunc(alarms, func(a string) bool {
					return strings.HasPrefix(a, "voters_missing: replicas that restarted wait for "+missing.name)
				}) {
					t.Errorf("%s stayed up, and the alarms of %s are %q", stayed.name, n.name, alarms)
				}
			}
		})
	}
}
