package requests

import (
	"slices"
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// Bug 779.
func TestAnOrderDoesNotWaitForALeaderThatIsReplaced(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	leader := c.Nodes[East][slices.IndexFunc(c.Nodes[East], LeadsDirectory)]
	other := Without(c.Nodes[East], []*Node{leader})[0]
	leader.Machine.Pause()
	sent := c.Now()
	Equal(c, "that the outcome is unknown", c.DoAt(other, Move(West, "acme")).GetError().GetOutcomeUnknown(), true)
	Equal(c, "that it was said promptly", c.Now()-sent < 6*time.Second, true)

	leader.Machine.Resume()
	c.Converge()
	Equal(c, "the owner", c.Tenant(East, "acme").Owner, East)
}
