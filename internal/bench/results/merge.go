package results

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// Merge adds up all the parts of one run. It reuses the first part's Raw.
func Merge(parts []*Raw) (*Raw, error) {
	slices.SortFunc(parts, func(a, b *Raw) int { return a.Generators[0].Part - b.Generators[0].Part })
	sum := parts[0]
	for _, part := range parts[1:] {
		if !reflect.DeepEqual(part.Workload, sum.Workload) || !part.Started.Equal(sum.Started) || part.Parts != sum.Parts {
			return nil, errors.New("these are not parts of one run: their workloads, scales or start times differ")
		}
		sum.Generators = append(sum.Generators, part.Generators...)
		sum.Verdict.add(part.Verdict)
		for i := range sum.Seconds {
			sum.Seconds[i].add(&part.Seconds[i])
		}
	}
	for i := range max(sum.Parts, len(sum.Generators)) {
		if i >= len(sum.Generators) || sum.Generators[i].Part != i {
			return nil, fmt.Errorf("the run had parts 0 to %d; give each once", sum.Parts-1)
		}
	}
	return sum, nil
}

func (v *Verdict) add(other Verdict) {
	v.WrongAnswers += other.WrongAnswers
	v.LostWrites += other.LostWrites
	v.Converged = v.Converged && other.Converged
	v.Stranded += other.Stranded
	v.Unjudged += other.Unjudged
	v.Evidence = append(v.Evidence, other.Evidence...)
	v.UnexplainedAlarms = append(v.UnexplainedAlarms, other.UnexplainedAlarms...)
}

func (s *Second) add(other *Second) {
	s.Offered += other.Offered
	s.Writes += other.Writes
	s.Reads += other.Reads
	s.ConditionsFailed += other.ConditionsFailed
	s.NotFound += other.NotFound
	for series, tally := range other.Latency {
		s.AddLatency(series, tally)
	}
	for _, r := range other.Refusals {
		s.Refuse(r)
	}
}
