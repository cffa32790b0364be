package results

import (
	"html"
	"math"
)

// Colours that readers who are colour-blind can tell apart (Okabe and Ito).
const (
	blue   = "#0072b2"
	orange = "#d55e00"
	green  = "#009e73"
	pink   = "#cc79a7"
)

type panel struct {
	title       string
	logarithmic bool
	lines       []line
}

type line struct {
	name, colour string
	// values has one for each second, and NaN where there is none.
	values []float64
}

// Plot draws the run as SVG.
func (r *Raw) Plot() []byte {
	backlog := func(s Status) float64 { return float64(s.Backlog) }
	panels := []panel{
		{"Latency, p99 of each second (ms)", true, []line{
			{"far write", pink, r.p99s(RemoteWrite)}, {"read", green, r.p99s(Read)}, {"write", blue, r.p99s(Write)}}},
		{"Lag (ms)", true, []line{
			{"east reports", pink, r.reported("east", Status.lagMs)},
			{"west reports", orange, r.reported("west", Status.lagMs)},
			{"measured p99, by time of the write", blue, r.p99s(Lag)}}},
		{
			"Backlog (events)", false,
			[]line{{"east", pink, r.reported("east", backlog)}, {"west", orange, r.reported("west", backlog)}},
		},
		{"Operations a second", false, []line{
			{"refused", orange, r.rates(Second.Refused)},
			{"reads", green, r.rates(func(s Second) uint64 { return s.Reads })},
			{"writes", blue, r.rates(func(s Second) uint64 { return s.Writes })}}},
	}
	c := &canvas{raw: r, length: r.Workload.Length().Seconds()}
	bottom := plotTop + (len(panels)-1)*panelStep + panelHeight
	c.add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="system-ui,sans-serif" font-size="12" fill="#444">`, plotWidth, bottom+44)
	c.add(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	c.add(`<text x="%d" y="26" font-size="16" font-weight="600" fill="#111">%s, %d tenants</text>`, plotLeft,
		html.EscapeString(r.Workload.Name), r.Workload.AllTenants())
	c.markEvents(bottom)
	for i, p := range panels {
		c.drawPanel(p, plotTop+i*panelStep)
	}
	c.add(`<text x="%d" y="%d" text-anchor="middle">seconds</text></svg>`, (plotLeft+plotRight)/2, bottom+36)
	return c.Bytes()
}

func (s Status) lagMs() float64 {
	if s.LagUnknown {
		return math.NaN()
	}
	return 1000 * s.LagSeconds
}

func (r *Raw) p99s(series Series) []float64 {
	h := NewHistogram()
	return r.eachSecond(func(s Second, _ float64) float64 {
		if len(s.Latency[series]) == 0 {
			return math.NaN()
		}
		h.hdr.Reset()
		h.Add(s.Latency[series])
		return h.Milliseconds(99)
	})
}

func (r *Raw) rates(count func(Second) uint64) []float64 {
	return r.eachSecond(func(s Second, length float64) float64 { return float64(count(s)) / length })
}

// reported returns the highest of some figure in a region's statuses.
func (r *Raw) reported(region string, figure func(Status) float64) []float64 {
	return r.eachSecond(func(s Second, length float64) float64 {
		highest := math.NaN()
		for _, status := range r.statusesBetween(s.At, s.At+length) {
			if status.Region == region && status.State != "" {
				highest = higher(highest, figure(status))
			}
		}
		return highest
	})
}

func (r *Raw) eachSecond(value func(s Second, length float64) float64) []float64 {
	values := make([]float64, len(r.Seconds))
	for i, s := range r.Seconds {
		values[i] = value(s, min(1, r.Workload.Start(s.Phase+1).Seconds()-s.At))
	}
	return values
}

// higher is max, but takes NaN for nothing.
func higher(a, b float64) float64 {
	if math.IsNaN(a) || b > a {
		return b
	}
	return a
}
