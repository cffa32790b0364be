package workload

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func parse(t *testing.T, rest string) *Workload {
	t.Helper()
	w, err := Parse([]byte(`{"name": "peak", "tenants": 40000, "records_per_tenant": 1500, ` + rest + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestThePeakShowsEveryDefault(t *testing.T) {
	peak, err := Read("../../../benchmarks/workloads/peak.json")
	if bare := parse(t, `"phases": [{"events": []}]`); err != nil || !reflect.DeepEqual(bare, peak) {
		t.Errorf("the defaults are %+v, and the peak is %+v (%v)", bare, peak, err)
	}
}

func TestEveryCommittedWorkloadParses(t *testing.T) {
	paths, _ := filepath.Glob("../../../benchmarks/workloads/*.json")
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestZeroIsNotTheDefault(t *testing.T) {
	p := parse(t, `"phases": [{"writes_per_s": 0, "tenant_zipf": 0, "read_mix": {"list": 2}}]`).Phases[0]
	if p.WritesPerS != 0 || p.TenantZipf != 0 || p.ReadMix != (ReadMix{List: 2}) || p.ReadsPerS != 300000 {
		t.Errorf("%+v", p)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const head = `{"name": "x", "tenants": 5, "records_per_tenant": 5, `
	for text, complaint := range map[string]string{
		`{"name": "x", "tenants": 5, "phases": [{}]}`:                                        "records_per_tenant is required",
		head + `"phases": []}`:                                                               "phases is required",
		head + `"phases": [{"second": 5}]}`:                                                  `unknown field "second"`,
		head + `"phases": [{"write_mix": {"upsert": 1}}]}`:                                   `unknown field "upsert"`,
		head + `"phases": [{"write_mix": {}}]}`:                                              "no kind a share",
		head + `"phases": [{}, {"retry_share": 2}]}`:                                         "phases[1]: retry_share is 2",
		head + `"phases": [{"hot_tenants": {"share": 0.3}}]}`:                                "no count",
		head + `"value_bytes": {"median": 5000}, "phases": [{}]}`:                            "value_bytes.p99 is 2000",
		head + `"phases": [{"events": [{"do": "explode"}]}]}`:                                "not an event",
		head + `"phases": [{"events": [{"do": "cut", "at_s": 601}]}]}`:                       "at_s is 601",
		head + `"phases": [{"events": [{"do": "kill_node", "region": "east"}]}]}`:            `needs "node"`,
		head + `"phases": [{"events": [{"do": "move_tenants", "count": 1, "to": "mars"}]}]}`: `needs "to"`,
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v, want %q", text, err, complaint)
		}
	}
}

func TestScale(t *testing.T) {
	w, err := parse(t, `"phases": [{"seconds": 7}, {"events": [{"at_s": 1, "do": "move_tenants", "count": 20000, "to": "west"}]}]`).Scaled(0.1)
	if err != nil {
		t.Fatal(err)
	}
	if move := w.Schedule()[0]; w.Tenants != 4000 || w.RecordsPerTenant != 1500 || w.Phases[1].ReadsPerS != 30000 || move.Count != 2000 || move.AtS != 8 {
		t.Errorf("%+v", w)
	}
}

func TestPartsShareTheTenantsAndTheLoad(t *testing.T) {
	w := parse(t, `"phases": [{}]`)
	shares, _ := w.Shares(0)
	var all []int
	for part := range 8 {
		ranks, load := w.Split(part, 8), 0.0
		for _, rank := range ranks {
			load += shares[rank]
		}
		all = append(all, ranks...)
		if math.Abs(load-1.0/8) > 0.001 || len(ranks) < 4500 {
			t.Errorf("part %d has %d tenants and %.3f of the load", part, len(ranks), load)
		}
	}
	slices.Sort(all)
	if len(all) != w.Tenants || len(slices.Compact(all)) != w.Tenants {
		t.Error("the parts do not have each tenant once")
	}
}

func TestDrawsFollowTheWorkload(t *testing.T) {
	const draws = 1_000_000
	w := parse(t, `"phases": [{"hot_tenants": {"count": 2, "share": 0.3}}]`)
	shares, hot := w.Shares(0)
	random, table := rand.New(rand.NewPCG(1, 1)), NewTable(shares)
	var first, ofHot float64
	sizes := make([]int, draws)
	for i := range sizes {
		sizes[i] = w.ValueBytes.Draw(random)
		if rank := table.Draw(random); hot[rank] {
			ofHot++
		} else if rank == 0 {
			first++
		}
	}
	slices.Sort(sizes)
	for name, ratio := range map[string]float64{
		"the hot tenants": ofHot / draws / 0.3, "the first tenant": first / draws / (0.7 * 0.0850),
		"the median": float64(sizes[draws/2]) / 400, "the p99": float64(sizes[draws/100*99]) / 2000,
	} {
		if math.Abs(ratio-1) > 0.02 {
			t.Errorf("%s is %.3f times what it should be", name, ratio)
		}
	}
}
