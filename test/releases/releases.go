// Package releases builds the earlier releases from the repository's history, for tests that run them beside this tree.
package releases

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/release"
)

// Release is one before this tree's.
type Release struct {
	Name, Commit string
	Level        release.Level // its newest
}

// The releases.
var (
	First  = Release{"0.1.0", "59cbc9ed3738f69bafd8e5649c5775566acdbc15", release.First}
	Second = Release{"0.2.0", "25bedfddff108500f5d8200deb08e096a0fdde27", release.Histories}
	Third  = Release{"0.3.0", "af4c072f7c4a04eaa78977a7595b86c98e9c7bf2", release.Identities}
	Fourth = Release{"0.4.0", "a0370cc68995b118820a6df699e10536ea62635f", release.Rolling}

	// All has them in order. Add one whenever release.Name changes.
	All = []Release{First, Second, Third, Fourth}
	// Previous is the one from which an upgrade must roll.
	Previous = All[len(All)-1]
)

// CheckOut returns a folder with the release's source.
func (r Release) CheckOut(t testing.TB) string {
	t.Helper()
	facts, err := exec.Command("git", "rev-parse", "--show-toplevel", "--is-shallow-repository").CombinedOutput()
	root, shallow, _ := strings.Cut(strings.TrimSpace(string(facts)), "\n")
	if err != nil {
		t.Skipf("an earlier release is built from git's history, and there is none here: %v: %s", err, facts)
	}
	if shallow == "true" && exec.Command("git", "cat-file", "-e", r.Commit).Run() != nil {
		t.Skip("an earlier release is built from git's history, and this clone is shallow: run git fetch --unshallow")
	}
	clone := t.TempDir()
	RunIn(t, clone, "git", "clone", "--quiet", "--shared", "--no-checkout", root, ".")
	RunIn(t, clone, "git", "checkout", "--quiet", r.Commit)
	return clone
}

// Build returns the path of the release's binary.
func (r Release) Build(t testing.TB) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "homeport")
	RunIn(t, r.CheckOut(t), "go", "build", "-trimpath", "-buildvcs=true", "-o", binary, "./cmd/homeport")
	return binary
}

// RunIn runs a command in a folder, and returns all that it printed. It must succeed.
func RunIn(t testing.TB, dir string, words ...string) string {
	t.Helper()
	command := exec.Command(words[0], words[1:]...)
	command.Dir = dir
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", words, err, output[max(0, len(output)-4000):])
	}
	return string(output)
}

// Link is the path through which a local cluster's processes are started. Each runs what it led to at its start.
type Link string

// NewLink returns one that leads to a binary.
func NewLink(t testing.TB, binary string) Link {
	link := Link(filepath.Join(t.TempDir(), "homeport"))
	link.Install(t, binary)
	return link
}

// Install has the link lead to another binary.
func (l Link) Install(t testing.TB, binary string) {
	t.Helper()
	_ = os.Remove(string(l))
	if err := os.Symlink(binary, string(l)); err != nil {
		t.Fatal(err)
	}
}
