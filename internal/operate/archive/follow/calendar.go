package follow

import (
	"sync"
	"time"
)

// calendar has two witnesses of the date: this machine, and the node that last gave a page. Each use takes the one
// that errs on the safe side, so one wrong calendar neither deletes history nor claims any.
type calendar struct {
	mu     sync.Mutex
	nodeMs int64
	heard  time.Time
}

// hear takes a page's date, and returns the earlier and the later of the two.
func (c *calendar) hear(nodeMs int64) (earliest, latest int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodeMs, c.heard = nodeMs, time.Now()
	return min(nodeMs, c.heard.UnixMilli()), max(nodeMs, c.heard.UnixMilli())
}

// earliest returns the earlier of the two dates now. It is not known until a node has been heard.
func (c *calendar) earliest() (unixMs int64, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(time.Now().UnixMilli(), c.nodeMs+time.Since(c.heard).Milliseconds()), !c.heard.IsZero()
}
