package main

import (
	"context"
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/system/clock"
)

const (
	// settlingTime lets the work that a load leaves behind end.
	settlingTime = 3 * time.Second
	// nightShare is the share of the peak at which most shards are idle at any moment.
	nightShare = 1.0 / 20
)

// idle measures what shards cost by being there: with no requests at all, and then with few.
func idle(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		clock.Sleep(ctx, settlingTime)
		nodes, err := c.watchNodes(ctx, "idle", time.Duration(*seconds)*time.Second)
		if err != nil {
			return err
		}
		var cores float64
		for _, u := range nodes {
			cores += u.rise("process_cpu_seconds_total") / float64(*seconds)
		}
		p, err := c.measure(ctx, peak, nightShare*peakRate)
		finding = fmt.Sprintf("%.2f cores; at a twentieth of the peak, %s", cores, describeWaits(p))
		return err
	})
	return finding, err
}
