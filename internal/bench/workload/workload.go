// Package workload reads, checks and scales the files that describe a benchmark's traffic.
//
// A Workload that Parse returns has every default filled in and can be run as it stands.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"tidewell.dev/homeport/internal/system/userfile"
)

// Workload is a data set and the phases of traffic to run against it.
type Workload struct {
	Name             string        `json:"name"`
	Description      string        `json:"description,omitempty"`
	Seed             int64         `json:"seed"`
	Tenants          int           `json:"tenants"`
	RecordsPerTenant int           `json:"records_per_tenant"`
	EastHomeShare    float64       `json:"east_home_share"`
	KeyBytes         int           `json:"key_bytes,omitempty"`
	ValueBytes       Sizes         `json:"value_bytes"`
	Shapes           []string      `json:"shapes,omitempty"`
	LargeTenants     []LargeTenant `json:"large_tenants,omitempty"`
	Phases           []Phase       `json:"phases"`
}

// Phase is a stretch of traffic of one shape. Rates are totals over both regions.
type Phase struct {
	Name             string     `json:"name"`
	Seconds          float64    `json:"seconds"`
	WritesPerS       float64    `json:"writes_per_s"`
	ReadsPerS        float64    `json:"reads_per_s"`
	TenantZipf       float64    `json:"tenant_zipf"`
	KeyZipf          float64    `json:"key_zipf"`
	HotTenants       HotTenants `json:"hot_tenants"`
	WriteMix         WriteMix   `json:"write_mix"`
	BatchSize        int        `json:"batch_size"`
	ReadMix          ReadMix    `json:"read_mix"`
	ListLimit        int        `json:"list_limit"`
	RemoteReadShare  float64    `json:"remote_read_share"`
	RemoteWriteShare float64    `json:"remote_write_share"`
	RetryShare       float64    `json:"retry_share"`
	Events           []Event    `json:"events"`
}

// HotTenants take Share of the traffic between them. All tenants share the rest by the Zipf draw.
type HotTenants struct {
	Count int     `json:"count"`
	Share float64 `json:"share"`
}

// WriteMix weighs the kinds of write. A mix that is given replaces the default whole.
type WriteMix struct {
	Update            float64 `json:"update"`
	ConditionalUpdate float64 `json:"conditional_update"`
	Insert            float64 `json:"insert"`
	Delete            float64 `json:"delete"`
	Batch             float64 `json:"batch"`
}

// ReadMix weighs the kinds of read. A mix that is given replaces the default whole.
type ReadMix struct {
	Get          float64 `json:"get"`
	GetWithToken float64 `json:"get_with_token"`
	List         float64 `json:"list"`
}

// Sizes is a log-normal distribution of document sizes, cut off at Max.
type Sizes struct {
	Median int `json:"median"`
	P99    int `json:"p99"`
	Max    int `json:"max"`
}

// Read parses the file at path.
func Read(path string) (*Workload, error) {
	data, err := userfile.ReadJSON(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload, refusing unknown fields: a misspelt one would silently run the default.
func Parse(data []byte) (*Workload, error) {
	w := &Workload{Seed: 1, RecordsPerTenant: -1, EastHomeShare: 0.5, ValueBytes: Sizes{Median: 400, P99: 2000, Max: 65536}}
	if err := decode(data, w); err != nil {
		return nil, err
	}
	// encoding/json would keep only the last of two fields of one name, and not look beyond the closing brace.
	if err := jsonv2.Unmarshal(data, new(any)); err != nil {
		return nil, err
	}
	return w, w.check()
}

func decode(data []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	if err := d.Decode(into); err != nil {
		return err
	}
	if d.More() {
		return errors.New("there is more after the workload's closing brace")
	}
	return nil
}

// UnmarshalJSON fills in the defaults.
func (p *Phase) UnmarshalJSON(data []byte) error {
	type plain Phase
	*p = Phase{
		Name: "peak", Seconds: 600, WritesPerS: 25000, ReadsPerS: 300000, TenantZipf: 0.99, KeyZipf: 0.99,
		WriteMix: WriteMix{Update: 0.65, ConditionalUpdate: 0.1, Insert: 0.1, Delete: 0.1, Batch: 0.05}, BatchSize: 5,
		ReadMix: ReadMix{Get: 0.9, GetWithToken: 0.08, List: 0.02}, ListLimit: 20,
		RemoteReadShare: 0.5, RemoteWriteShare: 0.1, RetryShare: 0.001,
	}
	return decode(data, (*plain)(p))
}

// UnmarshalJSON gives the kinds that are not named no weight.
func (m *WriteMix) UnmarshalJSON(data []byte) error {
	type plain WriteMix
	*m = WriteMix{}
	return decode(data, (*plain)(m))
}

// UnmarshalJSON gives the kinds that are not named no weight.
func (m *ReadMix) UnmarshalJSON(data []byte) error {
	type plain ReadMix
	*m = ReadMix{}
	return decode(data, (*plain)(m))
}

// Weights returns the mix in the order of its fields.
func (m WriteMix) Weights() []float64 {
	return []float64{m.Update, m.ConditionalUpdate, m.Insert, m.Delete, m.Batch}
}

// Weights returns the mix in the order of its fields.
func (m ReadMix) Weights() []float64 { return []float64{m.Get, m.GetWithToken, m.List} }

// Scaled returns a copy with tenants, rates, move counts and large tenants' records multiplied. No count falls to zero.
func (w *Workload) Scaled(by float64) (*Workload, error) {
	if !(by > 0 && by <= 1e6) {
		return nil, fmt.Errorf("the scale is %v, but must be above 0", by)
	}
	count := func(n int) int { return max(min(n, 1), int(math.Round(float64(n)*by))) }
	s := *w
	s.Tenants = count(w.Tenants)
	s.LargeTenants = slices.Clone(w.LargeTenants)
	for i, t := range s.LargeTenants {
		s.LargeTenants[i].Records = count(t.Records)
	}
	s.Phases = slices.Clone(w.Phases)
	for i := range s.Phases {
		p := &s.Phases[i]
		p.WritesPerS *= by
		p.ReadsPerS *= by
		p.HotTenants.Count = min(p.HotTenants.Count, s.Tenants)
		p.Events = slices.Clone(p.Events)
		for j := range p.Events {
			p.Events[j].Count = count(p.Events[j].Count)
		}
	}
	return &s, s.check()
}

// Length returns when the last phase ends.
func (w *Workload) Length() time.Duration { return w.Start(len(w.Phases)) }

// Start returns when a phase begins, which is when the one before it ends.
func (w *Workload) Start(phase int) time.Duration {
	var at time.Duration
	for _, p := range w.Phases[:phase] {
		at += Duration(p.Seconds)
	}
	return at
}

// Duration converts the seconds of a workload file.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
