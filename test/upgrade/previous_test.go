package upgrade

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/test/harness"
)

// previousRelease is the commit of the release before this tree's. Change it whenever release.Name changes.
const previousRelease = "59cbc9ed3738f69bafd8e5649c5775566acdbc15"

// buildPrevious builds the previous release from the repository's history.
func buildPrevious(t *testing.T) string {
	t.Helper()
	facts, err := exec.Command("git", "rev-parse", "--show-toplevel", "--is-shallow-repository").CombinedOutput()
	root, shallow, _ := strings.Cut(strings.TrimSpace(string(facts)), "\n")
	if err != nil {
		t.Skipf("the previous release is built from git's history, and there is none here: %v: %s", err, facts)
	}
	if shallow == "true" && exec.Command("git", "cat-file", "-e", previousRelease).Run() != nil {
		t.Skip("the previous release is built from git's history, and this clone is shallow: run git fetch --unshallow")
	}
	clone, binary := t.TempDir(), filepath.Join(t.TempDir(), "homeport")
	for _, words := range [][]string{
		{"git", "clone", "--quiet", "--shared", "--no-checkout", root, "."},
		{"git", "checkout", "--quiet", previousRelease},
		{"go", "build", "-buildvcs=true", "-o", binary, "./cmd/homeport"},
	} {
		command := exec.Command(words[0], words[1:]...)
		command.Dir = clone
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", words, err, output)
		}
	}
	return binary
}

// buildNext builds this tree as the release after it would be, with one more feature level.
func buildNext(t *testing.T) string {
	t.Helper()
	source, _ := filepath.Abs("../../internal/release/release.go")
	text, err := os.ReadFile(source)
	if err != nil {
		t.Fatal(err)
	}
	text = regexp.MustCompile(`(?m)^const Name = ".*"$`).ReplaceAll(text, []byte(`$0 + "-next"`))
	text = regexp.MustCompile(`(?m)^\tNewest = \w+$`).ReplaceAll(text, []byte(`$0 + 1`))
	dir := t.TempDir()
	overlay := fmt.Appendf(nil, `{"Replace": {%q: %q}}`, source, dir+"/release.go")
	err = errors.Join(os.WriteFile(dir+"/release.go", text, 0o600), os.WriteFile(dir+"/overlay", overlay, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", dir+"/overlay", "-o", dir, "../../cmd/homeport")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", build, err, output)
	}
	return dir + "/homeport"
}

// rollingPair returns the previous release and this tree. If those share no level, it returns this tree and the next.
func rollingPair(t *testing.T) (older, newer binary) {
	current := describe(t, harness.PlainBinary(t))
	if release.OldestStored == release.Oldest {
		return describe(t, buildPrevious(t)), current
	}
	next := describe(t, buildNext(t))
	if next.FeatureLevels[1] != release.Newest+1 {
		t.Fatalf("the next release has the levels %v", next.FeatureLevels)
	}
	return current, next
}
