package credentials

import (
	"slices"
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

func TestARegionWithoutItsLeaseCallsOnlyARevokedSecretBad(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Create("acme", East)
	c.Must(East, PutCredential("stolen", "rotated"))
	c.Run(time.Second)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Must(West, PutCredential("new", "new"))
	c.ExpectVerdict(c.Nodes[East], "new", "unavailable")
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
	c.ExpectVerdict(c.Nodes[East], "stolen", "unauthenticated")
	c.ExpectVerdict(c.Nodes[West], "a guess", "unauthenticated")

	c.Heal()
	calledBad := c.RunUntil(20*time.Second, func() bool {
		return slices.ContainsFunc(c.Nodes[East], func(n *Node) bool { return n.Verdict("new") == "unauthenticated" })
	})
	Equal(c, "that the new secret was called bad in the rejoin", calledBad, false)
	c.ExpectVerdict(c.Nodes[East], "new", "honoured")
	c.ExpectVerdict(c.Nodes[East], "a guess", "unauthenticated")
}
