package harness

import (
	"context"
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
				var status struct {
					Region string
					Alarms []string
				}
				if answer := c.do(ctx, node, http.MethodGet, "/v1/status", ""); answer.OK() == nil && answer.JSON(&status) == nil {
					watch.See(status.Region, time.Since(began), status.Alarms)
				}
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
