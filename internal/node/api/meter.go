package api

import (
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// meter counts requests by kind and by answer. Counting takes no lock and looks up no label.
type meter struct {
	tallies       map[reflect.Type]*tally // by the type of a request's body
	unknown       *tally                  // of requests that were not understood, or not authenticated
	writes, reads recent
	streams       prometheus.Gauge
	polled        atomic.Uint64 // requests of HTTP that a poller has taken
	requests      *prometheus.Desc
	durations     *prometheus.Desc
}

// tally is the count of one kind of request.
type tally struct {
	operation string
	byCode    []atomic.Uint64 // CODE_UNSPECIFIED counts successes
	latency   [len(journeyNames)]histogram
}

// journey parts latencies that mean different things. One write in a hundred that crosses the link would
// otherwise make the p99 a round trip, and hide what the region itself is doing.
type journey int

const (
	near    journey = iota
	distant         // a write or a get that may have had to wait for the other region
	refused         // any error, which does not say how far it went
)

var journeyNames = [...]string{near: "near", distant: "far", refused: "refused"}

// journeyOf judges an answered request in the given region.
func journeyOf(p *pass, response *pb.Response, here pb.Region) journey {
	elsewhere := func(epoch uint64) bool { return ownership.OwnerOf(epoch) != here }
	switch body := response.Body.(type) {
	case *pb.Response_Error:
		return refused
	case *pb.Response_Commit:
		if p.both || elsewhere(body.Commit.Epoch) {
			return distant
		}
	case *pb.Response_Get:
		if p.hasToken && elsewhere(body.Get.Epoch) {
			return distant
		}
	}
	return near
}

func newMeter(registry *prometheus.Registry) *meter {
	newTally := func(operation string) *tally {
		return &tally{operation: operation, byCode: make([]atomic.Uint64, len(pb.Code_name))}
	}
	m := &meter{
		tallies: map[reflect.Type]*tally{}, unknown: newTally("unknown"),
		streams:  prometheus.NewGauge(prometheus.GaugeOpts{Name: "homeport_streams_open", Help: "Open Exchange streams."}),
		requests: prometheus.NewDesc("homeport_requests_total", "Requests that entered at this node.", []string{"operation", "code"}, nil),
		durations: prometheus.NewDesc("homeport_request_duration_seconds",
			"From an admitted request's arrival to its answer. The path is near, far (a write or get that may wait for the other region) or refused.",
			[]string{"operation", "path"}, nil),
	}
	for _, field := range requestKinds() {
		request := &pb.Request{}
		request.ProtoReflect().Mutable(field)
		m.tallies[reflect.TypeOf(request.Body)] = newTally(string(field.Name()))
	}
	m.writes.tally = m.tallies[reflect.TypeFor[*pb.Request_Commit]()]
	m.reads.tally = m.tallies[reflect.TypeFor[*pb.Request_Get]()]
	registry.MustRegister(m, m.streams, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "homeport_http_polled_requests_total", Help: "Requests of HTTP that took the cheapest path."},
		func() float64 { return float64(m.polled.Load()) }))
	return m
}

// registerQuotas shows how much of the node its callers hold.
func (s *Server) registerQuotas(registry *prometheus.Registry) {
	gauges := func(name, help, label string, values map[string]func() int) {
		for which, value := range values {
			options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{label: which}}
			registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(value()) }))
		}
	}
	gauges("homeport_callers_memory_bytes", "Memory that callers are charged for.", "pool", map[string]func() int{
		"requests": s.memory.Held, "operators": s.operatorMemory.Held, "consumers": s.followerMemory.Held,
		"connections": func() int { return int(s.connections.Known.Held()) },
		"strangers":   func() int { return int(s.connections.Strangers.Held()) },
	})
	for name, kind := range map[string]gate.Kind{"serving": gate.Serving, "reading": gate.Reading, "stranger": gate.Stranger} {
		gauges("homeport_turns_running", "Work for callers that has a slot at the gate.", "kind", map[string]func() int{
			name: func() int { return s.gate.Holding(kind) },
		})
		gauges("homeport_turns_waiting", "Work for callers that waits for a slot at the gate.", "kind", map[string]func() int{
			name: func() int { return s.gate.Waiting(kind) },
		})
	}
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "homeport_connections_evicted_total", Help: "Callers' connections that were closed for the memory that they held."},
		func() float64 { return float64(s.connections.Evicted()) }))
}

func (m *meter) tallyOf(request *pb.Request) *tally {
	if request.GetGet() != nil { // which is nine requests in ten
		return m.reads.tally
	}
	if t := m.tallies[reflect.TypeOf(request.Body)]; t != nil {
		return t
	}
	return m.unknown
}

func (t *tally) count(code pb.Code) {
	if int(code) < len(t.byCode) {
		t.byCode[code].Add(1)
	}
}

func (t *tally) observe(code pb.Code, by journey, took time.Duration) {
	t.count(code)
	t.latency[by].add(took, 1)
}

// counts are those of reads that are answered together, and so share one time. Nearly all are alike.
type counts struct {
	kinds [4]alike
	used  int
}

// alike is some requests of one kind that had the same code and journey.
type alike struct {
	tally *tally
	code  pb.Code
	by    journey
	count uint64
}

// add reports false, and counts nothing, if it has no room for another kind.
func (c *counts) add(t *tally, code pb.Code, by journey) bool {
	for i := range c.kinds[:c.used] {
		if k := &c.kinds[i]; k.tally == t && k.code == code && k.by == by {
			k.count++
			return true
		}
	}
	if c.used == len(c.kinds) {
		return false
	}
	c.kinds[c.used] = alike{t, code, by, 1}
	c.used++
	return true
}

// flush moves the counts to their tallies.
func (c *counts) flush(took time.Duration) {
	for _, k := range c.kinds[:c.used] {
		k.tally.byCode[k.code].Add(k.count)
		k.tally.latency[k.by].add(took, k.count)
	}
	c.used = 0
}

// Describe is part of prometheus.Collector.
func (m *meter) Describe(out chan<- *prometheus.Desc) {
	out <- m.requests
	out <- m.durations
}

// Collect is part of prometheus.Collector.
func (m *meter) Collect(out chan<- prometheus.Metric) {
	m.each(func(t *tally, code pb.Code, count uint64) {
		name := "ok"
		if code != 0 {
			name = code.Name()
		}
		// A rate misses the first rise of a series that appears only with it. The rarer operations would fill the page.
		if count > 0 || code == 0 || t == m.writes.tally || t == m.reads.tally {
			out <- prometheus.MustNewConstMetric(m.requests, prometheus.CounterValue, float64(count), t.operation, name)
		}
	})
	for _, t := range m.tallies {
		for by, name := range journeyNames {
			if seen := t.latency[by].read(); seen.count() > 0 {
				out <- seen.metric(m.durations, t.operation, name)
			}
		}
	}
}

func (m *meter) each(visit func(t *tally, code pb.Code, count uint64)) {
	codes := func(t *tally) {
		for code := range t.byCode {
			visit(t, pb.Code(code), t.byCode[code].Load())
		}
	}
	codes(m.unknown)
	for _, t := range m.tallies {
		codes(t)
	}
}

func (m *meter) traffic() *pb.NodeTraffic {
	now := time.Now()
	traffic := &pb.NodeTraffic{WriteP99Ms: 1000 * m.writes.p99(now), ReadP99Ms: 1000 * m.reads.p99(now)}
	m.each(func(t *tally, code pb.Code, count uint64) {
		switch {
		case code != 0 && code != pb.Code_CODE_NOT_FOUND:
			traffic.Refused += count
		case t.operation == "commit":
			traffic.Writes += count
		case t.operation == "get" || t.operation == "list":
			traffic.Reads += count
		}
	})
	return traffic
}

const recentTime = 3 * time.Second

// recent reads recent latency out of a histogram, by comparing it with an earlier copy of itself.
type recent struct {
	tally *tally

	mu           sync.Mutex
	older, newer latencies
	turned       time.Time
}

// p99 is of near requests, in seconds, over the last recentTime to twice that if it is asked so often.
func (r *recent) p99(now time.Time) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	seen := r.tally.latency[near].read()
	if now.Sub(r.turned) >= recentTime {
		r.older, r.newer, r.turned = r.newer, seen, now
	}
	rank := 0.99 * float64(seen.count()-r.older.count())
	var lower, below float64
	for i, bound := range latencyBounds {
		upTo := float64(seen.upTo[i] - r.older.upTo[i])
		if upTo >= rank {
			return lower + (bound-lower)*(rank-below)/max(upTo-below, 1)
		}
		lower, below = bound, upTo
	}
	return lower
}
