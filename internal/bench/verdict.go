package bench

import (
	"fmt"

	"tidewell.dev/homeport/internal/bench/results"
)

// note changes the verdict.
func (r *run) note(change func(*results.Verdict)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.raw.Verdict)
}

// wrong counts a wrong answer about a tenant.
func (r *run) wrong(t *tenant, format string, args ...any) {
	r.noteViolation(&r.raw.Verdict.WrongAnswers, t, format, args...)
}

// lost counts a lost write of a tenant.
func (r *run) lost(t *tenant, format string, args ...any) {
	r.noteViolation(&r.raw.Verdict.LostWrites, t, format, args...)
}

func (r *run) noteViolation(count *uint64, t *tenant, format string, args ...any) {
	const mostEvidence = 20
	r.note(func(v *results.Verdict) {
		*count++
		if *count <= mostEvidence {
			line := fmt.Sprintf("at %.2f s, tenant %s: %s", r.now().Seconds(), t.name, fmt.Sprintf(format, args...))
			v.Evidence = append(v.Evidence, line)
			fmt.Fprintln(r.Progress, "WRONG:", line)
		}
	})
}
