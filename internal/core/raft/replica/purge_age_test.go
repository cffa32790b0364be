package replica

import (
	"testing"
	"time"
)

// Nothing asks the node for a purge, and nothing writes over its log.
func TestANodeThatAGroupHasLeftGivesUpItsOldLog(t *testing.T) {
	c := running(t, 4, 1)
	c.place(0, "a", "b", "c")
	c.settle()
	n := c.node("a")
	written := n.host.logs.LastSegment()
	c.kill(n)
	c.place(0, "b", "c", "d")
	c.Run(time.Minute)
	c.start(n)
	c.Run(time.Minute)
	if gone, _ := n.host.logs.Purged(written); gone {
		t.Fatal("the log has gone by itself")
	}
	c.Run(62 * time.Minute)
	if gone, err := n.host.logs.Purged(written); !gone {
		t.Fatalf("the log's old files are still there: %v", err)
	}
}
