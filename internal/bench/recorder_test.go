package bench

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
)

func TestAPhasesSharesCountItsOperationsThatWereAnsweredLate(t *testing.T) {
	w, err := workload.Parse([]byte(`{"name": "late", "tenants": 1, "records_per_tenant": 1,
		"phases": [{"seconds": 1}, {"seconds": 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	rec := newRecorder(w)
	for _, s := range []sample{
		{series: results.Read, outcome: served},
		{series: results.Read, outcome: notFound, answered: 1500 * time.Millisecond},
		{series: results.Write, outcome: served},
		{series: results.Write, outcome: conditionFailed, answered: 1500 * time.Millisecond},
	} {
		rec.add(0, s)
	}
	phases := (&results.Raw{Workload: w, Seconds: rec.close()}).Report().Phases
	if p := phases[0]; p.NotFoundShare != 0.5 || p.ConditionFailedShare != 0.5 || phases[1].NotFoundShare != 0 {
		t.Errorf("the phases are %+v", phases)
	}
}
