package upgrade

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// previousRelease is the commit of the release before this tree's. Change it whenever release.Name changes.
const previousRelease = "bd60bc1bd898eccabb7c96f3dadb91116daafdf3"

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
