package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// earlier is a release before this tree's.
type earlier struct{ name, commit string }

var (
	first  = earlier{"0.1.0", "59cbc9ed3738f69bafd8e5649c5775566acdbc15"}
	second = earlier{"0.2.0", "25bedfddff108500f5d8200deb08e096a0fdde27"}
	third  = earlier{"0.3.0", "af4c072f7c4a04eaa78977a7595b86c98e9c7bf2"}

	// earlierReleases are all of them, in order. Add one whenever release.Name changes.
	earlierReleases = []earlier{first, second, third}
)

// checkOut returns a folder with the release, from the repository's history.
func (e earlier) checkOut(t *testing.T) string {
	t.Helper()
	facts, err := exec.Command("git", "rev-parse", "--show-toplevel", "--is-shallow-repository").CombinedOutput()
	root, shallow, _ := strings.Cut(strings.TrimSpace(string(facts)), "\n")
	if err != nil {
		t.Skipf("an earlier release is built from git's history, and there is none here: %v: %s", err, facts)
	}
	if shallow == "true" && exec.Command("git", "cat-file", "-e", e.commit).Run() != nil {
		t.Skip("an earlier release is built from git's history, and this clone is shallow: run git fetch --unshallow")
	}
	clone := t.TempDir()
	runIn(t, clone, "git", "clone", "--quiet", "--shared", "--no-checkout", root, ".")
	runIn(t, clone, "git", "checkout", "--quiet", e.commit)
	return clone
}

func runIn(t *testing.T, dir string, words ...string) string {
	t.Helper()
	command := exec.Command(words[0], words[1:]...)
	command.Dir = dir
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", words, err, output[max(0, len(output)-4000):])
	}
	return string(output)
}

func (e earlier) build(t *testing.T) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "homeport")
	runIn(t, e.checkOut(t), "go", "build", "-trimpath", "-buildvcs=true", "-o", binary, "./cmd/homeport")
	return binary
}

// overlay returns a flag that has go read one of this tree's files from elsewhere.
func overlay(t *testing.T, file, from string) string {
	file, _ = filepath.Abs("../../" + file)
	from, _ = filepath.Abs(from)
	path := filepath.Join(t.TempDir(), "overlay.json")
	if err := os.WriteFile(path, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, file, from), 0o600); err != nil {
		t.Fatal(err)
	}
	return "-overlay=" + path
}

// rewrite copies a file, with each match of a pattern replaced.
func rewrite(t *testing.T, from, to, pattern, replacement string) {
	text, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(to, regexp.MustCompile("(?m)"+pattern).ReplaceAll(text, []byte(replacement)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}
