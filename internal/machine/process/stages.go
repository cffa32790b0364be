package process

import (
	"math"
	"strconv"
	"sync"
	"tidewell.dev/homeport/internal/lab"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/machine"
)

// stageBounds are the upper bounds of the classes of times, in seconds.
var stageBounds = [...]float64{.00025, .0005, .001, .002, .004, .008, .016, .032, .064, .25, 1, math.Inf(1)}

var (
	stagesMetric = prometheus.NewDesc("homeport_write_stage_seconds",
		"Where writes spend their time at the leaders of their shards.", []string{"stage"}, nil)
	timedMetric = prometheus.NewDesc("homeport_timed_writes_total",
		"Writes, by the least bound in seconds on their whole time at the leader.", []string{"within"}, nil)
	timelineMetric = prometheus.NewDesc("homeport_timed_write_seconds_total",
		"Where those writes spent their time.", []string{"within", "stage"}, nil)
)

// stageTimes keeps a histogram of each stage, and the stages of writes by how long they took in all. Only the second can
// say where the slowest writes wait. The library's own types would take the loop fifty atomic steps for each write.
type stageTimes struct {
	mutex  sync.Mutex
	counts stageCounts
}

type stageCounts struct {
	stages [machine.Stages]struct {
		classes [len(stageBounds)]uint64
		sum     time.Duration
	}
	byTotal [len(stageBounds)]struct {
		writes uint64
		sums   machine.Timeline
	}
}

func classOf(took time.Duration) (class int) {
	for seconds := float64(took) / float64(time.Second); seconds > stageBounds[class]; {
		class++
	}
	return class
}

func (c *stageCounts) add(stage machine.Stage, took time.Duration) {
	c.stages[stage].classes[classOf(took)]++
	c.stages[stage].sum += took
}

// ObserveWrite implements machine.Machine.
func (s *stageTimes) ObserveWrite(t machine.Timeline) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	alike := &s.counts.byTotal[classOf(t.Total())]
	alike.writes++
	lab.Most(&lab.MaxWrite, t.Total())
	if t.Total() > 11*time.Millisecond {
		lab.SlowWrites.Add(1)
	}
	for stage := range machine.Stages {
		alike.sums[stage] += t[stage]
		if stage != machine.StageSync {
			s.counts.add(stage, t[stage])
		}
	}
}

// ObserveSync implements machine.Machine.
func (s *stageTimes) ObserveSync(took time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts.add(machine.StageSync, took)
}

// stageCollector shows stageTimes to Prometheus.
type stageCollector struct{ times *stageTimes }

func (stageCollector) Describe(to chan<- *prometheus.Desc) {
	to <- stagesMetric
	to <- timedMetric
	to <- timelineMetric
}

func (c stageCollector) Collect(to chan<- prometheus.Metric) {
	c.times.mutex.Lock()
	counts := c.times.counts
	c.times.mutex.Unlock()
	for stage := range machine.Stages {
		var count uint64
		buckets := map[float64]uint64{}
		for class, bound := range stageBounds {
			count += counts.stages[stage].classes[class]
			buckets[bound] = count
		}
		delete(buckets, math.Inf(1))
		to <- prometheus.MustNewConstHistogram(stagesMetric, count, counts.stages[stage].sum.Seconds(), buckets, stage.String())
	}
	for class, alike := range counts.byTotal {
		within := strconv.FormatFloat(stageBounds[class], 'g', -1, 64)
		to <- prometheus.MustNewConstMetric(timedMetric, prometheus.CounterValue, float64(alike.writes), within)
		for stage := range machine.Stages {
			seconds := alike.sums[stage].Seconds()
			to <- prometheus.MustNewConstMetric(timelineMetric, prometheus.CounterValue, seconds, within, stage.String())
		}
	}
}
