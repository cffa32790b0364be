package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
)

// The name is made in West during a cut, and its secret leaks. An operator rotates it in East, which has not heard of it.
func TestARotationOfANameThatTheRegionLacksIsProvisional(t *testing.T) {
	knownissue.Expect(t, 100, "the rotation was not called provisional")
	c := withCredentials(t, 3)
	c.sever()
	c.must(west, putCredential("shop", "leaked"))
	rotation := c.do(east, putCredential("shop", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && !rotation.GetDone().GetProvisional() && c.nodes[west][0].verdict("leaked") == "honoured" {
		t.Fatal("the rotation was not called provisional, and the old secret is still honoured")
	}
}
