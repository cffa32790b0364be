package harness

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// SelfChecks is the flag of go build that turns on the checks which a test's own process always makes.
const SelfChecks = "-tags=selfcheck"

// Binary returns the path of homeport, built from this tree with SelfChecks.
func Binary(t testing.TB) string {
	t.Helper()
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return built(t, withRace)
	}
	return PlainBinary(t)
}

// PlainBinary never has the race detector, which multiplies a node's memory. It is for tests that measure that.
func PlainBinary(t testing.TB) string {
	t.Helper()
	return built(t, withoutRace)
}

var (
	withRace    = sync.OnceValues(func() (string, error) { return build("test-race", "-race") })
	withoutRace = sync.OnceValues(func() (string, error) { return build("test") })
)

func built(t testing.TB, once func() (string, error)) string {
	t.Helper()
	path, err := once()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Run runs homeport to its end, on the test's cores if it has any, and returns all that it printed.
func Run(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, Binary(t), arguments...)
	if booked(t) != nil {
		return Output(t, command)
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

// Output runs a command to its end on the test's cores, and returns all that it printed.
func Output(t testing.TB, command *exec.Cmd) (string, error) {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	if err := OnCores(t, command.Start); err != nil {
		return "", err
	}
	err := command.Wait()
	return output.String(), err
}

// build leaves the binary in a folder under bin, where go build finds it up to date for the next package.
func build(under string, flags ...string) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(string(bytes.TrimSpace(module)))
	dir := filepath.Join(root, "bin", under)
	// Planted bugs are tried side by side, and in one folder each would run whichever binary was built last.
	if _, overlay, planted := strings.Cut(os.Getenv("GOFLAGS"), "-overlay="); planted && overlay != "" {
		dir = filepath.Join(filepath.Dir(overlay), under)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}

	path := filepath.Join(dir, "homeport")
	arguments := []string{"build", "-buildvcs=false", SelfChecks, "-o", path}
	command := exec.Command("go", slices.Concat(arguments, flags, []string{"./cmd/homeport"})...)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build homeport: %w\n%s", err, output)
	}
	return path, dependOnSources(root)
}

// dependOnSources looks at each source of the binary. That is how go test learns that a result it
// has cached depends on them, since the test does not import them.
func dependOnSources(root string) error {
	for _, folder := range []string{"client", "cmd", "internal", "proto", "test/history"} {
		err := filepath.WalkDir(filepath.Join(root, folder), func(path string, _ fs.DirEntry, err error) error {
			if err == nil && !strings.HasSuffix(path, "_test.go") {
				_, err = os.Stat(path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
