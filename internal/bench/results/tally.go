package results

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Series names a kind of wait.
type Series string

// Each operation is timed in one of these.
const (
	Write           Series = "write"     // sent to the owner
	RemoteWrite     Series = "far_write" // sent to the other region
	Read            Series = "read"      // a get without a token, in either region
	TokenRead       Series = "token_read"
	RemoteTokenRead Series = "far_token_read"
	List            Series = "list"
)

// These are timed besides.
const (
	// Lag is from a write's acknowledgement until a read in the other region shows it.
	Lag Series = "lag"
	// OthersWrite and OthersRead leave out a phase's hot tenants.
	OthersWrite Series = "others_write"
	OthersRead  Series = "others_read"
	// SingleWrite and Batch divide Write into the commits of one record and those of several.
	SingleWrite Series = "single_write"
	Batch       Series = "batch"
	// Lateness is how long after its intended time the generator sent an operation.
	Lateness Series = "lateness"
)

// Histogram counts waits to within 1%.
type Histogram struct{ hdr *hdrhistogram.Histogram }

const longestWait = 24 * time.Hour

// NewHistogram returns an empty histogram.
func NewHistogram() Histogram { return Histogram{hdrhistogram.New(1, longestWait.Microseconds(), 2)} }

// Record counts a wait.
func (h Histogram) Record(wait time.Duration) {
	_ = h.hdr.RecordValue(min(max(wait, 0), longestWait).Microseconds()) // always in range
}

// Add counts all of a tally. It stops at any damage.
func (h Histogram) Add(t Tally) {
	for micros := uint64(0); len(t) > 0; {
		step, a := binary.Uvarint(t)
		count, b := binary.Uvarint(t[max(a, 0):])
		micros += step
		if a <= 0 || b <= 0 || h.hdr.RecordValues(int64(micros), int64(count)) != nil {
			return
		}
		t = t[a+b:]
	}
}

// Milliseconds returns a percentile, from 0 to 100. It is 0 for an empty histogram.
func (h Histogram) Milliseconds(percentile float64) float64 {
	if h.hdr.TotalCount() == 0 {
		return 0
	}
	return float64(h.hdr.ValueAtPercentile(percentile)) / 1000
}

// Tally returns the histogram in its small form.
func (h Histogram) Tally() Tally {
	var t Tally
	var micros int64
	for _, bar := range h.hdr.Distribution() {
		if bar.Count > 0 {
			t = binary.AppendUvarint(binary.AppendUvarint(t, uint64(bar.From-micros)), uint64(bar.Count))
			micros = bar.From
		}
	}
	return t
}

// Tally is the occupied buckets of a histogram: for each, the step in microseconds from the one
// before and its count, as varints. A second's worth takes about a kilobyte.
type Tally []byte

func (t Tally) plus(other Tally) Tally {
	if len(t) == 0 {
		return other
	}
	h := NewHistogram()
	h.Add(t)
	h.Add(other)
	return h.Tally()
}

// Percentiles sums up a series, in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	// Worst10sP99 is the highest p99 of any ten seconds in a row.
	Worst10sP99 float64 `json:"worst_10s_p99"`
	Max         float64 `json:"max"`
	Count       int64   `json:"count"`
}

// percentiles sums up the given series together over some seconds.
func percentiles(seconds []Second, series ...Series) Percentiles {
	const window = 10
	h := NewHistogram()
	fill := func(seconds []Second) {
		h.hdr.Reset()
		for i := range seconds {
			for _, s := range series {
				h.Add(seconds[i].Latency[s])
			}
		}
	}
	fill(seconds)
	p := h.percentiles()
	if p.Count > 0 && len(seconds) > window {
		p.Worst10sP99 = 0
		for first := 0; first+window <= len(seconds); first++ {
			fill(seconds[first : first+window])
			p.Worst10sP99 = math.Max(p.Worst10sP99, h.Milliseconds(99))
		}
	}
	return p
}

func (h Histogram) percentiles() Percentiles {
	return Percentiles{
		P50: h.Milliseconds(50), P99: h.Milliseconds(99), P999: h.Milliseconds(99.9), Worst10sP99: h.Milliseconds(99),
		Max: h.Milliseconds(100), Count: h.hdr.TotalCount(),
	}
}
