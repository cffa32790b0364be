// Package results holds what a benchmark measured, and makes reports and plots of it.
//
// A Raw is only observations, second by second. Those of several generators add up, and every
// figure of a Report is worked out from them afterwards, so a report can always be made again.
// All times in it are seconds from the start of the first phase.
package results

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/userfile"
)

// Raw is the record of one run, by one generator or several.
type Raw struct {
	Workload       *workload.Workload `json:"workload"` // as scaled
	Started        time.Time          `json:"started"`
	ExternalFaults bool               `json:"external_faults"`
	Parts          int                `json:"parts"`
	Generators     []Generator        `json:"generators"`
	Verdict        Verdict            `json:"verdict"`
	Seconds        []Second           `json:"seconds"`

	// Part 0 alone records these.
	Statuses []Status `json:"statuses"`
	Usage    []Usage  `json:"usage"`
	Events   []Event  `json:"events"`
}

// Generator is what one part cost its own machine.
type Generator struct {
	Part  int `json:"part"`
	Cores int `json:"cores"`
	// CoresBusy is by phase.
	CoresBusy       []float64 `json:"cores_busy"`
	PeakMemoryBytes uint64    `json:"peak_memory_bytes"`
	// Gateways has the cores that each of its gateways kept busy, by name and then by phase. Parts may share a gateway.
	Gateways map[string][]float64 `json:"gateways,omitempty"`
}

// Verdict is whether the answers were right.
type Verdict struct {
	WrongAnswers uint64 `json:"wrong_answers"`
	LostWrites   uint64 `json:"lost_writes"`
	Converged    bool   `json:"converged"`
	Stranded     uint64 `json:"stranded"`
	// Unjudged counts records that were checked only by their checksum, because the prefix that
	// showed them held stranded writes that were never acknowledged.
	Unjudged uint64 `json:"unjudged_records"`
	// Evidence describes the first few wrong answers and lost writes.
	Evidence []string `json:"evidence,omitempty"`
	// UnexplainedAlarms has the first alarm of each kind that no fault of the run explains.
	UnexplainedAlarms []string `json:"unexplained_alarms,omitempty"`
}

// Second is one second of a phase, or the fraction that ends it.
type Second struct {
	Phase int     `json:"phase"`
	At    float64 `json:"at"`
	// Latency, Offered and Refusals are of the operations that were meant to be sent in it.
	Latency  map[Series]Tally `json:"latency,omitempty"`
	Offered  uint64           `json:"offered"`
	Refusals []Refusals       `json:"refusals,omitempty"`
	// ConditionsFailed and NotFound are of those operations too. Latency has the reads, and not the writes.
	ConditionsFailed uint64 `json:"conditions_failed"`
	NotFound         uint64 `json:"not_found"`
	// Writes and Reads count the answers that came in it.
	Writes uint64 `json:"writes"`
	Reads  uint64 `json:"reads"`
}

// Refusals counts the operations of one series that ended with one error code.
type Refusals struct {
	Series Series `json:"series"`
	Code   string `json:"code"`
	Count  uint64 `json:"count"`
}

// Status is one region's answer to a request for its status.
type Status struct {
	At     float64 `json:"at"`
	Region string  `json:"region"`
	// State is empty if there was no answer.
	State      string  `json:"state,omitempty"`
	LinkUp     bool    `json:"link_up,omitempty"`
	LagSeconds float64 `json:"lag_seconds,omitempty"`
	// LagUnknown means that the region gave only a bound, which LagSeconds leaves out.
	LagUnknown bool   `json:"lag_unknown,omitempty"`
	Backlog    uint64 `json:"backlog,omitempty"`
	Deposed    string `json:"deposed,omitempty"`
	// Alone means that the region has taken over, and owns every tenant.
	Alone bool `json:"alone,omitempty"`
}

// Usage is what the servers had used by some time.
type Usage struct {
	At         float64 `json:"at"`
	CPUSeconds float64 `json:"cpu_seconds"` // of all of them, since the first sample
	// MemoryBytes is that of the largest.
	MemoryBytes uint64 `json:"memory_bytes"`
}

// Event is an event of the workload, timed as it happened.
type Event struct {
	workload.Event
	// Of an order: when it ended and how many tenants it moved.
	DoneAtS float64 `json:"done_at_s,omitempty"`
	Tenants uint64  `json:"tenants,omitempty"`
	// Pauses has, for a sample of those tenants, the time from the last write that the old owner
	// acknowledged to the first that the new one did.
	Pauses Tally  `json:"pauses,omitempty"`
	Error  string `json:"error,omitempty"`
}

// Timeline returns the empty seconds of a workload.
func Timeline(w *workload.Workload) []Second {
	var seconds []Second
	for i, p := range w.Phases {
		for s := range int(math.Ceil(p.Seconds)) {
			seconds = append(seconds, Second{Phase: i, At: w.Start(i).Seconds() + float64(s)})
		}
	}
	return seconds
}

// Refuse adds to the second's refusals.
func (s *Second) Refuse(r Refusals) {
	for i := range s.Refusals {
		if known := &s.Refusals[i]; known.Series == r.Series && known.Code == r.Code {
			known.Count += r.Count
			return
		}
	}
	s.Refusals = append(s.Refusals, r)
}

// Refused counts the second's refusals.
func (s Second) Refused() (n uint64) {
	for _, refusals := range s.Refusals {
		n += refusals.Count
	}
	return n
}

// AddLatency adds to one of the second's series.
func (s *Second) AddLatency(series Series, t Tally) {
	if s.Latency == nil {
		s.Latency = map[Series]Tally{}
	}
	s.Latency[series] = s.Latency[series].plus(t)
}

// errorEvidence is how many lines of the evidence an error repeats. It is printed last, which may be all that is kept.
const errorEvidence = 5

// Err says why a run does not count, if it does not.
func (v Verdict) Err() error {
	switch {
	case v.WrongAnswers+v.LostWrites > 0:
		first := strings.Join(v.Evidence[:min(len(v.Evidence), errorEvidence)], "\n  ")
		return fmt.Errorf("%d answers were wrong and %d writes were lost, beginning with:\n  %s", v.WrongAnswers, v.LostWrites, first)
	case !v.Converged:
		return errors.New("the regions did not converge")
	case len(v.UnexplainedAlarms) > 0:
		return fmt.Errorf("no fault of the run explains an alarm of %s", v.UnexplainedAlarms[0])
	}
	return nil
}

// Save writes the record as JSON, compressed if the path ends in ".gz".
func (r *Raw) Save(path string) error {
	return userfile.Write(path, 0o644, func(file io.Writer) error {
		if !strings.HasSuffix(path, ".gz") {
			return json.NewEncoder(file).Encode(r)
		}
		compressor := gzip.NewWriter(file)
		return errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close())
	})
}

// Load reads what Save wrote.
func Load(path string) (*Raw, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var from io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		from, err = gzip.NewReader(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	var r Raw
	if err := json.NewDecoder(from).Decode(&r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Workload == nil || len(r.Generators) == 0 || len(r.Seconds) != len(Timeline(r.Workload)) {
		return nil, fmt.Errorf("%s does not hold raw results; the benchmark writes those with --raw", path)
	}
	return &r, nil
}
