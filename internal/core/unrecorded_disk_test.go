package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/knownissue"
)

// awaitAVotersDisk has a shard lose power while one of its nodes cannot reach the directory's leader. West is in reach throughout.
func awaitAVotersDisk(t *testing.T, apart int) (*cluster, string, *node) {
	c := newClusterOf(t, 6)
	c.useRightCalendar()
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	seats, voter := without(c.nodes[east], machines), machines[apart]
	leader := seats[slices.IndexFunc(seats, leadsDirectory)]
	c.Blocked = func(from, to machine.Peer) bool {
		return from == voter.peer && to == leader.peer || from == leader.peer && to == voter.peer
	}
	for _, n := range machines {
		n.kill()
	}
	for _, n := range machines {
		c.startNode(east, n, n.disk)
	}
	c.Run(20 * time.Second)
	return c, tenant, voter
}

func TestTheStatusNamesTheWaitForAVotersDisk(t *testing.T) {
	for _, cure := range []string{"mend", "stop"} {
		for apart := range 3 {
			t.Run(fmt.Sprint(cure, apart), func(t *testing.T) {
				c, tenant, voter := awaitAVotersDisk(t, apart)
				alarms := strings.Join(c.status(east).GetAlarms(), "\n")
				equal(c, "that the status names the wait", strings.Contains(alarms, "recorded the disks"), true)
				equal(c, "that it advises a vouch", strings.Contains(alarms, "homeport vouch"), false)

				if cure == "mend" {
					c.heal()
				} else {
					voter.kill()
				}
				c.Run(15 * time.Second)
				c.must(east, put(tenant, "x", "1", ""))
			})
		}
	}
}

func TestTheStatusStillNamesTheWaitForAVotersDiskOnceWestIsDead(t *testing.T) {
	knownissue.Expect(t, 192, "that the status names the wait")
	c, tenant, _ := awaitAVotersDisk(t, 1)
	c.kill(west)
	c.Run(20 * time.Second)
	alarms := strings.Join(c.status(east).GetAlarms(), "\n")
	c.heal()
	c.Run(15 * time.Second)
	c.must(east, put(tenant, "x", "1", "")) // so the link was the cause
	equal(c, "that the status names the wait", strings.Contains(alarms, "recorded the disks"), true)
}
