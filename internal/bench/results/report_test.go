package results

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/bench/workload"
)

// minute is a run in which the link is cut from 10 s to 30 s and has drained by 40 s.
func minute(t *testing.T, part int) *Raw {
	w, err := workload.Parse([]byte(`{"name": "a <cut>", "tenants": 1, "records_per_tenant": 1, "phases": [{"seconds": 60}]}`))
	if err != nil {
		t.Fatal(err)
	}
	r := &Raw{Workload: w, Parts: 2, Seconds: Timeline(w), Generators: []Generator{{Part: part, Cores: 4, CoresBusy: []float64{1}}}}
	r.Events = []Event{{Event: workload.Event{AtS: 10, Do: workload.Cut}}, {Event: workload.Event{AtS: 30, Do: workload.Heal}}}
	r.Usage = []Usage{{At: -1}, {At: 61, CPUSeconds: 124}}
	for at := 0.0; at < 60; at += 0.5 {
		for _, region := range []string{"east", "west"} {
			s := Status{At: at, Region: region, State: "serving", LinkUp: at < 11 || at > 30}
			if at > 10 && at < 40 {
				s.LagSeconds, s.Backlog = at-10, 500
			}
			r.Statuses = append(r.Statuses, s)
		}
	}
	return r
}

func tally(wait time.Duration, count int) Tally {
	h := NewHistogram()
	for range count {
		h.Record(wait)
	}
	return h.Tally()
}

func near(got, want float64) bool { return math.Abs(got-want) <= want/100 }

func TestPartsMergeIntoOneReport(t *testing.T) {
	fast, slow := minute(t, 0), minute(t, 1)
	for i := range fast.Seconds {
		fast.Seconds[i].AddLatency(Write, tally(2*time.Millisecond, 100))
		fast.Seconds[i].Writes, slow.Seconds[i].Reads = 100, 900
	}
	// Too few for the whole run's p99, and for that of any ten seconds that start on a multiple of ten.
	slow.Seconds[19].AddLatency(Write, tally(time.Second, 8))
	slow.Seconds[20].AddLatency(Write, tally(time.Second, 8))
	if _, err := Merge([]*Raw{slow}); err == nil {
		t.Error("merged without part 0")
	}
	merged, err := Merge([]*Raw{slow, fast})
	if err != nil {
		t.Fatal(err)
	}
	report := merged.Report()
	p := report.Phases[0]
	if !near(p.WriteMs.P99, 2) || !near(p.WriteMs.P999, 1000) || !near(p.WriteMs.Worst10sP99, 1000) || !near(p.ServerMicrosPerOp, 2000) {
		t.Errorf("%+v", p)
	}
	if len(report.Drains) != 1 || report.Drains[0].Seconds != 10 || report.Drains[0].EventsPerS != 100 {
		t.Errorf("%+v", report.Drains)
	}
}

func TestADrainThatOutlastsTheLoadSaysSo(t *testing.T) {
	r := minute(t, 0)
	r.Workload.Phases[0].Seconds = 36
	if d := r.drains(); len(d) != 1 || d[0].Seconds != 10 || d[0].UnloadedSeconds != 4 {
		t.Errorf("%+v", d)
	}
}

// Someone else cuts the link at 10 s, and West has taken over by 46 s.
func TestADeathIsTimedFromStatusesAlone(t *testing.T) {
	for name, c := range map[string]struct {
		servesUntil, answersUntil float64 // in between it is fenced
		died                      float64
		linkedUntil               float64
	}{
		"killed":                                 {10, 10, 10, 11.5},
		"killed in a cut":                        {40, 40, 40, 11.5},
		"killed in a cut, and fenced as it died": {40, 40.5, 40, 11.5},
		"killed in a drain":                      {40, 40, 40, 41.5},
		"isolated and alive":                     {15, 60, 10, 11.5},
		"isolated, and killed later":             {15, 30, 10, 11.5},
	} {
		r := minute(t, 0)
		r.Events, r.Statuses = nil, nil
		for at := 0.0; at < 60; at += 0.5 {
			east := Status{At: at, Region: "east", State: "serving"}
			west := Status{At: at, Region: "west", State: "serving", LinkUp: at < c.linkedUntil, LagSeconds: max(0, at-10)}
			if at > c.answersUntil {
				east.State = ""
			} else if at > c.servesUntil {
				east.State = "fenced"
			}
			east.LinkUp = west.LinkUp && east.State != ""
			if west.Alone = at >= 46; west.Alone {
				west.Deposed = "east"
			}
			r.Statuses = append(r.Statuses, east, west)
		}
		if got := r.takeovers(); len(got) != 1 || got[0].DiedAtS != c.died || got[0].WritableAfterS != 46-c.died {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestOnlyAFaultExcusesARefusal(t *testing.T) {
	r := minute(t, 0)
	remoteWrite, remoteRead := Refusals{Series: RemoteWrite, Code: "owner_unreachable"}, Refusals{Series: RemoteTokenRead, Code: "not_caught_up"}
	for _, c := range []struct {
		Refusals
		at       float64
		expected bool
	}{
		{remoteWrite, 2, false}, {remoteWrite, 10, true}, {remoteWrite, 29, true}, {remoteWrite, 35, false},
		{remoteRead, 35, true}, {remoteRead, 45, false},
		{Refusals{Series: TokenRead, Code: "not_caught_up"}, 20, false},
		{Refusals{Series: Write, Code: "fenced"}, 20, false},
		{Refusals{Series: Write, Code: "unavailable"}, 20, false},
		{Refusals{Series: RemoteWrite, Code: "overloaded"}, 20, false},
	} {
		if r.expected(c.Refusals, c.at) != c.expected {
			t.Errorf("%+v", c)
		}
	}
	r.Events = nil
	if r.expected(remoteWrite, 20) {
		t.Error("a cluster that cut itself off was excused")
	}
}

func TestPlotIsWellFormed(t *testing.T) {
	r := minute(t, 0)
	r.Seconds[3].AddLatency(Read, tally(time.Millisecond, 1))
	svg := r.Plot()
	var err error
	for decoder := xml.NewDecoder(bytes.NewReader(svg)); err == nil; {
		_, err = decoder.Token()
	}
	if !errors.Is(err, io.EOF) || bytes.Contains(svg, []byte("NaN")) || bytes.Contains(svg, []byte("Inf")) {
		t.Errorf("%v in %s", err, svg)
	}
}
