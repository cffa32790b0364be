package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestANodeOnItsReserveLeadsOnlyIfNoOtherCan(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	setFree := func(n *node, bytes uint64) {
		n.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 8 << 30})
	}
	restartFull := func(nodes ...*node) {
		c.kill(nodes...)
		for _, n := range nodes {
			setFree(n, 10<<10)
		}
		c.start(nodes...)
		c.Run(10 * time.Second)
	}
	expect := func(held, leads bool) {
		t.Helper()
		_, missing := a.disk.Stat("/data/" + reserveFile)
		if p := a.host.Pressure(); (missing == nil) != held || p.OnReserve == held || (c.leader(0).node == a) != leads {
			t.Fatalf("want held %v and leads %v, got %v, %+v\n%s", held, leads, missing, p, c)
		}
		c.write(1)
	}

	setFree(a, 1<<30)
	c.Run(2 * time.Second)
	setFree(a, 0)
	c.Run(10 * time.Second)
	expect(true, true) // or whatever is filling the disk would take that too
	restartFull(a)
	expect(false, false)
	restartFull(c.node("b"), c.node("c"))
	expect(false, true)
	setFree(a, 1<<30)
	c.Run(2 * time.Second)
	expect(true, true)
}
