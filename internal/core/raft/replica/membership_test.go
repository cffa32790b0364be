package replica

import (
	"testing"
	"time"
)

func TestAGroupMovesToOtherNodes(t *testing.T) {
	c := running(t, 6, 1)
	for _, placement := range [][]string{{"d", "b", "c"}, {"d", "e", "c"}, {"d", "e", "f"}} {
		c.place(0, placement...)
		c.write(50)
		c.settle()
	}
	if spaces, err := c.node("a").host.store.Engine().Spaces(); err != nil || len(spaces) > 0 {
		t.Fatalf("the node that it left still has keys of %v (%v)", spaces, err)
	}
}

func TestADeadNodeIsReplacedAndLaterDropsItsReplica(t *testing.T) {
	c := running(t, 4, 1)
	c.kill(c.node("c"))
	c.place(0, "a", "b", "d")
	c.settle()

	// Nobody waits for the dead one, even if the stores had not flushed the change.
	rest := []*node{c.node("a"), c.node("b"), c.node("d")}
	c.kill(rest...)
	c.start(rest...)
	c.settle()

	c.start(c.node("c"))
	c.settle()
}

func TestAMoveCanBeCalledOff(t *testing.T) {
	c := running(t, 4, 1)
	c.kill(c.node("d"))
	c.place(0, "a", "b", "d")
	c.Run(time.Second)
	c.place(0, "a", "b", "c")
	c.settle()
}
