package faults

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// The commands, as they are used on a real cluster: the recorder is not told of the faults.
func TestRecordAndCheck(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, local.Options{})
	path := filepath.Join(cluster.Dir, "history.jsonl")

	var faults sync.WaitGroup
	faults.Go(func() {
		time.Sleep(3 * time.Second)
		isolated := cluster.Isolate("east")
		outlastLease()
		if err := errors.Join(isolated, cluster.Heal()); err != nil {
			t.Error(err)
		}
	})
	output, err := harness.Run(t, "record", path, "--cluster", cluster.LayoutPath(), "--for", "15s", "--rate", "200")
	faults.Wait()
	if err != nil || !strings.Contains(output, " 1 takeovers") {
		t.Fatalf("%v\n%s", err, output)
	}
	if output, err := harness.Run(t, "check", path); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	// Had the link been cut throughout, no remote write could have been applied.
	recorded, err := os.ReadFile(path)
	cluster.Must(err)
	cluster.Must(os.WriteFile(path, append(recorded, `{"fault":{"start":0,"kind":"cut"}}`...), 0o600))
	if output, err := harness.Run(t, "check", path); err == nil || !strings.Contains(output, "a far write crossed a link that was cut") {
		t.Fatalf("an impossible history passed: %v\n%s", err, output)
	}
}
