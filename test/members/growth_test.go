package members

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// BenchmarkIdle reports what an idle node pays for the size of its cluster: the median over all
// nodes, and the most, which is the directory's leader. Every node has the same number of replicas.
//
//	go test ./test/members -run NONE -bench Idle -benchtime 1x -v -timeout 30m
func BenchmarkIdle(b *testing.B) {
	for _, nodes := range []int{3, 12, 51, 150} {
		b.Run(fmt.Sprint(2*nodes, " nodes"), func(b *testing.B) {
			c := harness.Start(b, local.Options{Nodes: nodes, Shards: 4 * nodes, Memory: "256MiB"})
			time.Sleep(130 * time.Second) // for the connections of the start to be closed as idle
			for b.Loop() {
				before := scrape(c)
				time.Sleep(20 * time.Second)
				report(b, before, scrape(c))
			}
		})
	}
}

type sample struct {
	at     time.Time
	values map[string]float64
}

func scrape(c *harness.Cluster) (samples []sample) {
	layout, err := c.Layout()
	c.Must(err)
	for _, n := range layout.Nodes() {
		answer := c.Do(n.Name, "GET", "/metrics", "")
		c.Must(answer.OK())
		s := sample{at: time.Now(), values: map[string]float64{}}
		for line := range strings.Lines(answer.Body) {
			if fields := strings.Fields(line); len(fields) == 2 {
				s.values[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
			}
		}
		samples = append(samples, s)
	}
	return samples
}

func report(b *testing.B, before, after []sample) {
	figures := map[string][]float64{}
	for i, s := range after {
		add := func(name string, value float64) { figures[name] = append(figures[name], value) }
		rate := func(metric string) float64 {
			return (s.values[metric] - before[i].values[metric]) / s.at.Sub(before[i].at).Seconds()
		}
		add("connections", s.values["homeport_peer_connections"])
		add("resident MiB", s.values["process_resident_memory_bytes"]/(1<<20))
		add("% of a core", 100*rate("process_cpu_seconds_total"))
		add("socket writes/s", rate("homeport_peer_writes_total"))
		for metric := range s.values {
			if topic, ok := strings.CutPrefix(metric, `homeport_peer_messages_total{direction="sent",topic="`); ok {
				add("sent/s: "+strings.TrimSuffix(topic, `"}`), rate(metric))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		if values := slices.Sorted(slices.Values(figures[name])); values[len(values)-1] > 0 {
			b.Logf("%-22s median %7.1f   most %7.1f", name, values[len(values)/2], values[len(values)-1])
		}
	}
}
