package results

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Summarize prints the report for a person. Its last two lines are the last phase's write p99 and
// server CPU for each operation.
func (r *Report) Summarize(w io.Writer) {
	for _, p := range r.Phases {
		p.summarize(w)
	}
	fmt.Fprintln(w)
	for _, d := range r.Drains {
		fmt.Fprintf(w, "At %.0f s the link healed. Time to drain %d events: %s%s (%.0f a second), with write p99 %.1f ms and read p99 %.1f ms.\n",
			d.HealedAtS, d.Backlog, seconds(d.Seconds), unloaded(d.UnloadedSeconds), d.EventsPerS, d.WriteMs.P99,
			d.ReadMs.P99)
	}
	for _, t := range r.Takeovers {
		fmt.Fprintf(w, "At %.0f s %s was lost. Time until all its tenants were writable: %s; from its return until the ledger was complete: %s%s; until lag was normal: %s.\n",
			t.DiedAtS, t.From, seconds(t.WritableAfterS), seconds(t.LedgerAfterS), unloaded(t.UnloadedSeconds),
			seconds(t.CaughtUpAfterS))
	}
	for _, o := range r.Orders {
		o.summarize(w)
	}
	for _, line := range r.Evidence {
		fmt.Fprintln(w, "WRONG:", line)
	}
	for _, line := range r.UnexplainedAlarms {
		fmt.Fprintln(w, "UNEXPLAINED ALARM:", line)
	}
	fmt.Fprintf(w, "Wrong answers %d, lost writes %d, stranded %d, converged %v.\n", r.WrongAnswers, r.LostWrites,
		r.Stranded, r.Converged)
	if r.Unjudged > 0 {
		fmt.Fprintf(w, "%d records were checked only by their checksums.\n", r.Unjudged)
	}
	fmt.Fprintf(w, "Peak memory: %d MiB a node, %d MiB a generator.\n\n", r.PeakNodeMemoryBytes>>20,
		r.PeakGeneratorMemoryBytes>>20)
	last := r.Phases[len(r.Phases)-1]
	fmt.Fprintf(w, "write p99: %.2f ms\nserver CPU: %.1f us an operation\n", last.WriteMs.P99, last.ServerMicrosPerOp)
}

func (p *Phase) summarize(w io.Writer) {
	fmt.Fprintf(w, "\n%s, %g s: %.0f writes and %.0f reads a second, of %.0f and %.0f offered, on %.2f server cores\n",
		p.Name, p.Seconds, p.WritesPerS, p.ReadsPerS, p.OfferedWritesPerS, p.OfferedReadsPerS, p.ServerCoresBusy)
	fmt.Fprintf(w, "  %-18s %10s %9s %9s %9s %10s %9s\n", "ms", "count", "p50", "p99", "p99.9", "worst 10 s", "max")
	for _, row := range []struct {
		name string
		Percentiles
	}{
		{"write", p.WriteMs}, {"  of one record", p.SingleWriteMs}, {"  of several", p.BatchMs},
		{"far write", p.RemoteWriteMs}, {"read", p.ReadMs}, {"list", p.ListMs},
		{"token read", p.TokenReadMs}, {"  of those, far", p.RemoteTokenReadMs}, {"lag", p.LagMs},
		{"others' write", p.OthersWriteMs}, {"others' read", p.OthersReadMs}, {"generator's delay", p.GeneratorLateMs},
	} {
		if row.Count > 0 {
			fmt.Fprintf(w, "  %-18s %10d %9.2f %9.2f %9.2f %10.2f %9.1f\n", row.name, row.Count, row.P50, row.P99,
				row.P999, row.Worst10sP99, row.Max)
		}
	}
	fmt.Fprintf(w, "  Missed %.4f%%%s; refused as promised %.2f%%%s.\n", 100*p.FailedShare, counts(p.Misses),
		100*p.RefusedShare, counts(p.Refusals))
	fmt.Fprintf(w, "  %.1f%% of writes failed their condition, and %.1f%% of reads found nothing. The generator used %.2f cores.\n",
		100*p.ConditionFailedShare, 100*p.NotFoundShare, p.GeneratorCoresBusy)
	if p.GatewayCoresBusy > 0 {
		fmt.Fprintf(w, "  The gateways used %.2f cores.\n", p.GatewayCoresBusy)
	}
	if p.GeneratorBottleneck != "" {
		fmt.Fprintf(w, "  THE GENERATOR WAS A BOTTLENECK: %s. Give it more cores, or more machines with --part.\n",
			p.GeneratorBottleneck)
	}
}

func (o Order) summarize(w io.Writer) {
	fmt.Fprintf(w, "At %.0f s, %s: %d tenants in %.1f s", o.AtS, o.Do, o.Tenants, o.Seconds)
	if o.PauseMs.Count > 0 {
		fmt.Fprintf(w, "; %d of them were watched, and paused %.0f ms at p50 and %.0f ms at p99", o.PauseMs.Count,
			o.PauseMs.P50, o.PauseMs.P99)
	}
	if o.Error != "" {
		fmt.Fprintf(w, "; FAILED: %s", o.Error)
	}
	fmt.Fprintln(w, ".")
}

func seconds(s float64) string {
	if s == never {
		return "never"
	}
	return fmt.Sprintf("%.1f s", s)
}

func unloaded(s float64) string {
	if s == 0 {
		return ""
	}
	return ", the last " + seconds(s) + " without load"
}

func counts(byName map[string]uint64) string {
	if len(byName) == 0 {
		return ""
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		parts = append(parts, fmt.Sprintf("%d %s", byName[name], name))
	}
	return " (" + strings.Join(parts, ", ") + ")"
}
