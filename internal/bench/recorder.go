package bench

import (
	"context"
	"sort"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/clock"
)

// outcome is how an operation ended.
type outcome uint8

const (
	served outcome = iota
	notFound
	conditionFailed
	refused
	// timed is a measurement, such as of lag, and not an operation.
	timed
)

type sample struct {
	series             results.Series
	code               string // of a refusal
	intended, answered time.Duration
	outcome            outcome
	bystander, batch   bool
}

const gatherGap = 20 * time.Millisecond

// recorder turns samples into a timeline. Operations only append to one of several trays; one
// goroutine empties those, and owns the histograms.
type recorder struct {
	trays [16]struct {
		sync.Mutex
		samples []sample
		_       [32]byte // a cache line each
	}
	spare []sample

	length  time.Duration
	seconds []results.Second
	starts  []time.Duration // of the seconds
	// open has the full histograms of recent seconds. They are too large to keep for all.
	open map[int]map[results.Series]results.Histogram
}

func newRecorder(w *workload.Workload) *recorder {
	rec := &recorder{length: w.Length(), seconds: results.Timeline(w), open: map[int]map[results.Series]results.Histogram{}}
	for _, s := range rec.seconds {
		rec.starts = append(rec.starts, workload.Duration(s.At))
	}
	return rec
}

// add takes a sample from any goroutine. Those with different lanes seldom wait for each other.
func (rec *recorder) add(lane int, s sample) {
	tray := &rec.trays[lane%len(rec.trays)]
	tray.Lock()
	tray.samples = append(tray.samples, s)
	tray.Unlock()
}

// gather empties the trays.
func (rec *recorder) gather() {
	for i := range rec.trays {
		tray := &rec.trays[i]
		tray.Lock()
		rec.spare, tray.samples = tray.samples, rec.spare[:0]
		tray.Unlock()
		for j := range rec.spare {
			rec.count(&rec.spare[j])
		}
	}
}

func (rec *recorder) count(s *sample) {
	second := rec.secondOf(s.intended)
	if s.outcome == timed {
		rec.time(second, s.series, s)
		return
	}
	rec.seconds[second].Offered++
	if s.outcome == refused {
		rec.seconds[second].Refuse(results.Refusals{Series: s.series, Code: s.code, Count: 1})
		return
	}
	if s.outcome == notFound {
		rec.seconds[second].NotFound++
	}
	if s.outcome == conditionFailed {
		rec.seconds[second].ConditionsFailed++
	} else {
		rec.time(second, s.series, s)
	}
	rec.timeApart(second, s)
	if s.answered < rec.length {
		countAnswer(&rec.seconds[rec.secondOf(s.answered)], s)
	}
}

// timeApart times an answered operation again, in the series that hold only a part of its own.
func (rec *recorder) timeApart(second int, s *sample) {
	if s.bystander && s.series == results.Read {
		rec.time(second, results.OthersRead, s)
	}
	if s.series != results.Write || s.outcome != served {
		return
	}
	if s.bystander {
		rec.time(second, results.OthersWrite, s)
	}
	if s.batch {
		rec.time(second, results.Batch, s)
	} else {
		rec.time(second, results.SingleWrite, s)
	}
}

func countAnswer(in *results.Second, s *sample) {
	if s.series == results.Write || s.series == results.RemoteWrite {
		in.Writes++
	} else {
		in.Reads++
	}
}

func (rec *recorder) secondOf(at time.Duration) int {
	if i := int(at / time.Second); i >= 0 && i+1 < len(rec.starts) && rec.starts[i] <= at && at < rec.starts[i+1] {
		return i // the usual case: no phase so far has ended on a fraction of a second
	}
	return max(0, sort.Search(len(rec.starts), func(i int) bool { return rec.starts[i] > at })-1)
}

func (rec *recorder) time(second int, series results.Series, s *sample) {
	histograms := rec.open[second]
	if histograms == nil {
		histograms = map[results.Series]results.Histogram{}
		rec.open[second] = histograms
	}
	h, ok := histograms[series]
	if !ok {
		h = results.NewHistogram()
		histograms[series] = h
	}
	h.Record(s.answered - s.intended)
}

// seal packs the histograms of the seconds before the given one. A later sample opens one again.
func (rec *recorder) seal(before int) {
	for second, histograms := range rec.open {
		if second < before {
			for series, h := range histograms {
				rec.seconds[second].AddLatency(series, h.Tally())
			}
			delete(rec.open, second)
		}
	}
}

func (rec *recorder) close() []results.Second {
	rec.gather()
	rec.seal(len(rec.seconds))
	return rec.seconds
}

// collect runs the recorder, and tells how the last few seconds went.
func (r *run) collect(ctx context.Context) {
	rec := r.recorder
	told := 0
	sealed := 0
	for clock.Sleep(ctx, gatherGap) {
		rec.gather()
		// A second is left open for one more, by when nearly all of its answers have come.
		if done := rec.secondOf(r.now() - time.Second); done > sealed {
			sealed = done
			rec.seal(sealed)
		}
		if sealed-told >= int(progressGap/time.Second) {
			r.tell(rec.seconds[told:sealed], rec.starts[sealed]-rec.starts[told])
			told = sealed
		}
	}
}
