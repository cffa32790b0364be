package knownissue

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	const outcome = "HOMEPORT_MARKED_TEST_SAYS"
	if says, marked := os.LookupEnv(outcome); marked {
		Expect(t, 0, "the write is lost")
		if says != "" {
			t.Fatal(says)
		}
		return
	}
	for says, want := range map[string]string{
		"the write is lost": "--- SKIP",
		"no leader":         "fails, but does not say",
		"":                  "passes. If the bug is fixed",
	} {
		run := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		run.Env = append(os.Environ(), outcome+"="+says, unmarked+"=")
		output, err := run.CombinedOutput()
		if !strings.Contains(string(output), want) || (err == nil) != (want == "--- SKIP") {
			t.Errorf("a marked test that says %q: %v; want %q in\n%s", says, err, want, output)
		}
	}
}
