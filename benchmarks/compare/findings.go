package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"tidewell.dev/homeport/internal/bench/results"
)

// row is a figure that one trial gives.
type row struct {
	trial, title, format string
	figure               func(*results.Report) float64
	// target marks the rows that are also shown as Homeport's figure over each other's.
	target bool
}

func last(r *results.Report) results.Phase { return r.Phases[len(r.Phases)-1] }

// steadyRows describe a trial of steady traffic. Its CPU means little if the system missed much of that traffic.
func steadyRows(trial, traffic string) []row {
	return []row{
		{trial, "Server CPU for " + traffic + ", us an operation", "%.1f", func(r *results.Report) float64 { return last(r).ServerMicrosPerOp }, true},
		{trial, "  write p99, ms", "%.1f", func(r *results.Report) float64 { return last(r).WriteMs.P99 }, false},
		{trial, "  read p99, ms", "%.1f", func(r *results.Report) float64 { return last(r).ReadMs.P99 }, false},
		{trial, "  missed, %", "%.3f", func(r *results.Report) float64 { return 100 * last(r).FailedShare }, false},
	}
}

var rows = slices.Concat(steadyRows("traffic", "a tenth of the peak"), steadyRows("heavy", "40% of the peak"), []row{
	{"one-tenant", "One tenant's writes a second", "%.0f", func(r *results.Report) (best float64) {
		for _, p := range r.Phases {
			best = max(best, p.WritesPerS)
		}
		return best
	}, true},
	{"drain", "Backlog drained a second", "%.0f", func(r *results.Report) (rate float64) {
		for _, d := range r.Drains {
			rate = d.EventsPerS
		}
		return rate
	}, true},
})

// findings has a figure for each round.
type findings map[cell][]float64

type cell struct{ trial, row, system string }

func (f findings) add(s system, report *results.Report) {
	for _, r := range rows {
		if at := (cell{r.trial, r.title, s.name}); r.trial == report.Workload {
			f[at] = append(f[at], r.figure(report))
			slices.Sort(f[at])
		}
	}
}

func (f findings) median(r row, s system) float64 {
	figures := f[cell{r.trial, r.title, s.name}]
	return figures[len(figures)/2]
}

// print shows each median, with its range if there were several rounds.
func (f findings) print(w io.Writer, systems []system) {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	defer table.Flush()
	line := func(title string, text func(system) string) {
		for _, s := range systems {
			title += "\t" + text(s)
		}
		fmt.Fprintln(table, title)
	}
	line("", func(s system) string { return s.name })
	for _, r := range rows {
		if f[cell{r.trial, r.title, systems[0].name}] == nil {
			continue
		}
		line(r.title, func(s system) string {
			if figures := f[cell{r.trial, r.title, s.name}]; len(figures) > 1 {
				return fmt.Sprintf(r.format+" ("+r.format+"-"+r.format+")", f.median(r, s), figures[0], figures[len(figures)-1])
			}
			return fmt.Sprintf(r.format, f.median(r, s))
		})
		if r.target {
			line("  Homeport's figure over this", func(s system) string { return fmt.Sprintf("%.2f", f.median(r, systems[0])/f.median(r, s)) })
		}
	}
}
