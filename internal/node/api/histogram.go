package api

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const latencyBuckets = 37

// latencyBounds run from 100 µs to 26 s, each √2 times the last.
var latencyBounds = prometheus.ExponentialBucketsRange(100e-6, 100e-6*(1<<18), latencyBuckets)

// histogram counts how long requests took. Unlike Prometheus's own, it can take many at once.
type histogram struct {
	counts       [latencyBuckets + 1]atomic.Uint64 // the last has no bound
	microseconds atomic.Uint64
}

func (h *histogram) add(took time.Duration, count uint64) {
	bucket, _ := slices.BinarySearch(latencyBounds, took.Seconds())
	h.counts[bucket].Add(count)
	h.microseconds.Add(uint64((took*time.Duration(count) + time.Microsecond/2).Microseconds()))
}

// latencies is a histogram at one time.
type latencies struct {
	upTo    [latencyBuckets + 1]uint64
	seconds float64
}

func (h *histogram) read() (l latencies) {
	var sum uint64
	for i := range h.counts {
		sum += h.counts[i].Load()
		l.upTo[i] = sum
	}
	l.seconds = float64(h.microseconds.Load()) / 1e6
	return l
}

func (l *latencies) count() uint64 { return l.upTo[latencyBuckets] }

func (l *latencies) metric(of *prometheus.Desc, labels ...string) prometheus.Metric {
	buckets := make(map[float64]uint64, latencyBuckets)
	for i, bound := range latencyBounds {
		buckets[bound] = l.upTo[i]
	}
	return prometheus.MustNewConstHistogram(of, l.count(), l.seconds, buckets, labels...)
}
