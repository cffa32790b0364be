package clock

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A time namespace shows a process what a suspension would: the time since boot is ahead, and the monotonic clock is not.
// The wall clock is the same on both sides, so a clock that was made from either of Go's would fail.
func TestTheClockCountsASuspension(t *testing.T) {
	const suspension, asleep = 1000 * time.Hour, "HOMEPORT_TEST_SUSPENDED"
	if os.Getenv(asleep) != "" {
		fmt.Println(int64(Now()))
		return
	}
	suspended := func(command ...string) *exec.Cmd {
		flags := []string{"--map-root-user", "--time", "--fork", "--boottime", fmt.Sprint(int(suspension.Seconds()))}
		return exec.CommandContext(t.Context(), "unshare", append(flags, command...)...)
	}
	if err := suspended("true").Run(); err != nil {
		t.Skipf("this machine has no time namespaces for its users: %v", err)
	}
	t.Setenv(asleep, "1")
	before := Now()
	output, err := suspended(os.Args[0], "-test.run", t.Name()).Output()
	after := Now()
	var woke machine.Instant
	if _, scanErr := fmt.Sscan(string(output), &woke); err != nil || scanErr != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if woke < before.Add(suspension) || woke > after.Add(suspension) {
		t.Errorf("after a suspension of %v the clock had moved by %v", suspension, woke.Sub(before))
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
