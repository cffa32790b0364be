package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
)

// East has moved, and its founders found it again beside West's old disks. An operator rotates a secret at the second founding,
// which has no lease. The first still serves, and reaches only the witness.
func TestASecondFoundingAcknowledgesNoRotationThatTheFirstIgnores(t *testing.T) {
	knownissue.Expect(t, 107, "East acknowledged the rotation, and still honours the old secret")
	c := withCredentials(t, 6)
	old := c.disks(west)
	founders, later := c.foundAgain()
	c.kill(west)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	c.Run(20 * time.Second)

	rotation := c.doAt(founders[0], putCredential("stolen", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && later[0].verdict("stolen") == "honoured" {
		t.Fatalf("East acknowledged the rotation, and still honours the old secret: %v", rotation)
	}
}
