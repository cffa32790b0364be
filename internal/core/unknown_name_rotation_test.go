package core_test

import (
	"slices"
	"testing"
	"time"
)

// The name is made in West during a cut, and its secret leaks. An operator rotates it in East, which has not heard of it.
func TestARotationOfANameThatTheRegionLacksIsProvisional(t *testing.T) {
	c := withCredentials(t, 3)
	c.sever()
	c.must(west, putCredential("shop", "leaked"))
	rotation := c.do(east, putCredential("shop", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && !rotation.GetDone().GetProvisional() && c.nodes[west][0].verdict("leaked") == "honoured" {
		t.Fatal("the rotation was not called provisional, and the old secret is still honoured")
	}
}

// Each region makes the name in a cut. Only one secret survives, and only its maker may be told that it is final.
func TestOfTwoPutsInACutOnlyTheOneThatPrevailsBecomesFinal(t *testing.T) {
	c := withCredentials(t, 3)
	for _, n := range slices.Concat(c.nodes[east], c.nodes[west]) { // Calendars decide which is later, and each machine starts with a wrong one.
		n.machine.WallError += c.nodes[east][0].machine.Wall().Sub(n.machine.Wall())
	}
	equal(c, "that a new name over the link is provisional", c.must(east, putCredential("other", "new")).GetDone().GetProvisional(), false)
	c.sever()
	c.must(west, putCredential("shop", "first"))
	c.Run(time.Second)
	c.must(east, putCredential("shop", "second"))
	c.heal()
	c.Run(5 * time.Second)
	equal(c, "that the repeat of the later is provisional", c.must(east, putCredential("shop", "second")).GetDone().GetProvisional(), false)
	equal(c, "that the repeat of the earlier is refused", c.do(west, putCredential("shop", "first")).GetError() != nil, true)
}
