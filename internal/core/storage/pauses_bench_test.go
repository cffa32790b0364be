package storage

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/system/pace"
	"tidewell.dev/homeport/internal/system/quiet"
)

// BenchmarkPauses says how long paced checkpoints and compactions keep other work waiting, on a node that runs Go on
// one thread. That work arrives every 100 µs while one of them is under way. Run it with -benchtime 1x.
func BenchmarkPauses(b *testing.B) {
	n := startNode(b)
	n.paced = true
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var waits []time.Duration
	for _, s := range n.shards {
		s.around = func(checkpoint func()) { waits = append(waits, waitsDuring(b, checkpoint)...) }
	}
	n.repeat(n.churnBatches(), func(s *shardTraffic) { s.overwrite(even) })
	slices.Sort(waits)
	for name, share := range map[string]float64{"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1e3, name+"-ms")
	}
}

func (n *node) newJob() (rest func()) {
	if !n.paced {
		return func() {}
	}
	return pace.Debt(func() int { return 0 }).NewJob()
}

func waitsDuring(b *testing.B, work func()) (waits []time.Duration) {
	const gap = 100 * time.Microsecond
	sleeper, err := quiet.NewSleeper()
	must(b, err)
	defer sleeper.Close()
	var ended atomic.Bool
	go func() {
		work()
		ended.Store(true)
	}()
	for due := time.Now(); !ended.Load() || time.Since(due) > 0; due = due.Add(gap) {
		if time.Until(due) > 0 {
			sleeper.Sleep(time.Until(due))
		}
		waits = append(waits, time.Since(due))
	}
	return waits
}
