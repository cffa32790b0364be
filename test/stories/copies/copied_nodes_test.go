package copies

import (
	"slices"
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// These stories are reduced from seeds of the simulator's fault that starts copies of nodes while the originals run.

// A node is cut off, and started again elsewhere at the same address. Its copy reports that it has the revocation.
func TestARevocationWaitsOutTheOriginalOfANodeThatWasCopied(t *testing.T) {
	c := WithCredentials(t, 5)
	c.Run(10 * time.Second)
	original := slices.Clone(c.Nodes[East][4:])
	reached := slices.Clone(c.Nodes[East])
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, original, &reached)
	reached = nil
	c.Run(time.Second)
	Equal(c, "the original's verdict at first", original[0].Verdict("stolen"), "honoured")
	c.Must(East, RevokeCredential("stolen"))
	Equal(c, "the original's verdict", original[0].Verdict("stolen"), "unavailable")
}
