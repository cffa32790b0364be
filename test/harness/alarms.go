package harness

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/system/clock"
)

// WatchAlarms asks the nodes for their status in turn until the test ends, and fails it on any alarm that these faults
// do not explain.
func (c *Cluster) WatchAlarms(faults cause.Faults) {
	const gap = 250 * time.Millisecond
	var watch cause.Watch
	watch.Allow(faults)
	began := time.Now()
	ctx, stop := context.WithCancel(c.t.Context())
	var asking sync.WaitGroup
	asking.Go(func() {
		for turn := 0; clock.Sleep(ctx, gap); turn++ {
			layout, err := c.Layout()
			if err != nil {
				continue
			}
			nodes := layout.Nodes()
			node := nodes[turn%len(nodes)].Name
			asking.Go(func() {
				var status struct{ Alarms []string }
				_ = c.do(ctx, node, http.MethodGet, "/v1/status", "").JSON(&status) // The node may be down.
				watch.See(fmt.Sprintf("%s at %.2f s", node, time.Since(began).Seconds()), status.Alarms)
			})
		}
	})
	c.t.Cleanup(func() {
		stop()
		asking.Wait()
		if err := watch.Err(); err != nil {
			c.t.Error(err)
		}
	})
}
