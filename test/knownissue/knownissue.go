// Package knownissue marks the tests that show a bug which is still open. README.md and docs/reference/known-issues.md list those bugs.
package knownissue

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// unmarked names the variable that makes Expect do nothing, so that a marked test runs, and fails, as any other would.
// It is unset by default, since open bugs would then fail CI. Set it while you fix one, to see its failure. Gain not measured; no journal entry.
const unmarked = "HOMEPORT_SHOW_KNOWN_ISSUES"

// Expect marks a test as expected to fail because of a bug, with output that matches the pattern complaint.
// It must be the test's first statement, after t.Parallel if that is called.
//
// A failure cannot be taken back, so Expect runs the test in another process and judges that run. If it failed with the complaint, the test
// ends here and is reported as skipped. If it passed, or failed for another reason, the test fails.
func Expect(t *testing.T, bug int, complaint string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	parts := strings.Split(t.Name(), "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=20m", "-test.run="+strings.Join(parts, "/"))
	run.Env = append(os.Environ(), unmarked+"=1")
	output, err := run.CombinedOutput()
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of bug %d does not run on this machine:\n%s", bug, output)
	case err == nil:
		t.Fatalf("the test of bug %d passes. If the bug is fixed, remove this mark and its line in the known issues", bug)
	case !regexp.MustCompile(complaint).Match(output):
		t.Fatalf("the test of bug %d fails, but does not say %q:\n%s", bug, complaint, output)
	}
	t.Skipf("ran, and failed as expected: bug %d is a known issue", bug)
}

// Stands is Expect for a run that no rule can tell from a correct one. docs/reference/promises.md lists it as an exception, and the
// test shows that the exception is still needed.
func Stands(t *testing.T, bug int, complaint string) {
	t.Helper()
	Expect(t, bug, complaint)
}
