package core_test

import (
	"slices"
	"testing"
	"time"
)

// These stories are reduced from seeds of the simulator's fault that starts copies of nodes while the originals run.

// A node is cut off, and started again elsewhere at the same address. Its copy reports that it has the revocation.
func TestARevocationWaitsOutTheOriginalOfANodeThatWasCopied(t *testing.T) {
	c := withCredentials(t, 5)
	c.Run(10 * time.Second)
	original := slices.Clone(c.nodes[east][4:])
	reached := slices.Clone(c.nodes[east])
	c.replaceAtTheSameAddressesOn((*node).synced, original, &reached)
	reached = nil
	c.Run(time.Second)
	equal(c, "the original's verdict at first", original[0].verdict("stolen"), "honoured")
	c.must(east, revokeCredential("stolen"))
	equal(c, "the original's verdict", original[0].verdict("stolen"), "unavailable")
}
