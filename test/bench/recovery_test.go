package bench

import (
	"flag"
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// A rate turns the test on, which shows that a region rejoins under load. Off, since the rate must suit the machine. `make torture` sets it.
// Gain not measured. See journal/decisions/a-region-comes-back.md.
var recoveryRate = flag.Int("recovery.writes", 0, "writes a second for TestRecoveryUnderLoad, with ten times as many reads; one region must be able to hold them")

// mostMissed is the share of requests that may fail once an outage is over.
const mostMissed = 0.0001

// This belongs to `make torture`. It needs a load that is heavy for the machine, and counts misses, so it is
// not among the ordinary tests. The simulator's test of the same name is.
func TestRecoveryUnderLoad(t *testing.T) {
	if *recoveryRate == 0 {
		t.Skip("run it with `make torture`")
	}
	for _, outage := range [][2]string{{"kill_region", "start_region"}, {"pause_region", "resume_region"}} {
		t.Run(outage[0], func(t *testing.T) {
			rates := fmt.Sprintf(`"writes_per_s": %d, "reads_per_s": %d, "tenant_zipf": 0.5`, *recoveryRate, 10**recoveryRate)
			report := passes(t, connect(t, harness.Start(t, local.Options{}), fmt.Sprintf(`{
				"name": "recovery", "tenants": 500, "records_per_tenant": 100, "phases": [
				{"name": "outage", "seconds": 45, %[1]s, "events": [{"at_s": 3, "do": %[2]q, "region": "east"}]},
				{"name": "return", "seconds": 30, %[1]s, "events": [{"at_s": 0, "do": %[3]q, "region": "east"}]}]}`,
				rates, outage[0], outage[1])))
			back := report.Phases[1]
			if len(report.Takeovers) != 1 || report.Takeovers[0].CaughtUpAfterS < 0 || report.Takeovers[0].CaughtUpAfterS > back.Seconds {
				t.Errorf("East did not catch up while the load lasted: %+v", report.Takeovers)
			}
			if back.FailedShare > mostMissed {
				t.Errorf("requests were missed after its return: %v", back.Misses)
			}
		})
	}
}
