package process

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/machine"
)

func TestASlowWritesStagesAreKeptApartFromTheQuickOnes(t *testing.T) {
	var times stageTimes
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(stageCollector{&times})
	for range 3 {
		times.ObserveWrite(machine.Timeline{machine.StageReplication: time.Second / 512, machine.StageSync: time.Second / 512})
	}
	times.ObserveWrite(machine.Timeline{machine.StageRound: time.Second / 2, machine.StageReplication: time.Second / 4})

	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counted := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			var labels []string
			for _, label := range metric.GetLabel() {
				labels = append(labels, label.GetValue())
			}
			if value := metric.GetCounter().GetValue(); value > 0 {
				counted[strings.Join(labels, " ")] = value
			}
		}
	}
	want := map[string]float64{
		"0.002": 3, "replication 0.002": 3.0 / 512, "sync 0.002": 3.0 / 512,
		"1": 1, "round 1": 0.5, "replication 1": 0.25,
	}
	if !maps.Equal(counted, want) {
		t.Errorf("counted %v, want %v", counted, want)
	}
}
