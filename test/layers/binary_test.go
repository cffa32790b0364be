package layers

import (
	"os/exec"
	"strings"
	"testing"
)

// Tests borrow Pebble's file system. It would bring Sentry's client, and some seventy other packages, into the program.
func TestTheProgramLinksNothingOfPebble(t *testing.T) {
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-deps", module+"cmd/homeport").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range strings.Fields(string(packages)) {
		if strings.Contains(name, "/cockroachdb/") || strings.Contains(name, "/getsentry/") {
			t.Errorf("the program links %s", name)
		}
	}
}
