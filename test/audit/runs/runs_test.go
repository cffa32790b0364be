// Package runs gives each of the audit's clusters cores and ports of its own, so that the audit can run beside the
// other tests on real processes. The stories are in test/audit/run.
package runs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

// The stories mostly wait, so three clusters share them.
func TestAudit(t *testing.T) {
	auditor := filepath.Join(t.TempDir(), "audit")
	if output, err := exec.Command("go", "build", "-o", auditor, "..").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	programs := []string{"HOMEPORT=" + harness.PlainBinary(t), "AUDIT=" + auditor}
	for name, c := range map[string]struct {
		mode    string
		stories []string
	}{
		"witness":   {"witness", nil},
		"two-sites": {"two-sites", []string{"plain_stories"}},
		"rivals":    {"two-sites", []string{"rival_stories"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.BookAhead(t, 3) // one for the load, and two for nodes that have no race detector
			run := exec.Command("../run", append([]string{c.mode, fmt.Sprint(harness.Ports(t))}, c.stories...)...)
			run.Env = append(os.Environ(), programs...)
			output, err := harness.Output(t, run)
			t.Log(output)
			if err != nil {
				t.Error(err)
			}
		})
	}
}
