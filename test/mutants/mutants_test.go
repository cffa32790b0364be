package mutants

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// Planting shows that the tests catch each bug. Off, since each mutant is a build of its own. Turn it on, with `make mutants`, after a change
// to a safety rule or its test. See journal/findings/planted-bugs.md for what it has found.
var plant = flag.Bool("plant", false, "build each mutant and run the test that must catch it")

const root = "../.."

type mutant struct {
	name  string
	edits []edit
	catcher
}

// edit replaces text that occurs exactly once in a file under internal/core.
type edit struct{ file, old, new string }

// catcher is a test, by its package's folder and its name.
type catcher struct{ folder, test string }

// A mutant rots silently when the code moves, so this much runs with every other test.
func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			m.files(t)
			names, _ := filepath.Glob(filepath.Join(root, m.folder, "*_test.go"))
			for _, name := range names {
				if strings.Contains(read(t, name), "func "+m.test+"(") {
					return
				}
			}
			t.Errorf("%s has no %s", m.folder, m.test)
		})
	}
}

func TestEveryMutantIsCaught(t *testing.T) {
	if !*plant {
		t.Skip("this builds the tree once for each mutant: run `make mutants`")
	}
	healthy := map[catcher]func() (string, error){}
	for _, m := range mutants {
		healthy[m.catcher] = sync.OnceValues(func() (string, error) { return m.run("") })
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			switch output, err := healthy[m.catcher](); {
			case err != nil:
				t.Fatalf("%s fails without the bug, and so shows nothing:\n%s", m.test, output)
			case !strings.Contains(output, "--- PASS: "+m.test):
				t.Skipf("%s does not run on this machine:\n%s", m.test, output)
			}
			output, err := m.run(m.overlay(t))
			switch {
			case err == nil:
				t.Fatalf("the bug survived %s", m.test)
			case !strings.Contains(output, "--- FAIL: "+m.test):
				t.Fatalf("%s did not run to a verdict:\n%s", m.test, output)
			}
			t.Logf("%s: %.400s", m.test, complaint.FindString(output))
		})
	}
}

// complaint matches the first lines that a failed test prints.
var complaint = regexp.MustCompile(`(\w+\.go:\d+|panic): .*(\n.*){0,3}`)

// run passes the overlay in the environment, where the harness's build of the binary sees it too.
func (c catcher) run(overlay string) (string, error) {
	command := exec.Command("go", "test", "-count=1", "-vet=off", "-v", "-run", "^"+c.test+"$", "./"+c.folder)
	command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay)
	command.Dir = root
	output, err := command.CombinedOutput()
	return string(output), err
}

// files returns the text of each file that the mutant changes.
func (m mutant) files(t *testing.T) map[string]string {
	files := map[string]string{}
	for _, e := range m.edits {
		name := filepath.Join("internal/core", e.file)
		if files[name] == "" {
			files[name] = read(t, filepath.Join(root, name))
		}
		if n := strings.Count(files[name], e.old); n != 1 {
			t.Fatalf("%s has this %d times, want once; plant the same bug in the new code, in test/mutants/table_test.go:\n%s", name, n, e.old)
		}
		files[name] = strings.Replace(files[name], e.old, e.new, 1)
	}
	return files
}

// overlay returns the name of a file for `go test -overlay`.
func (m mutant) overlay(t *testing.T) string {
	replace := map[string]string{}
	for name, text := range m.files(t) {
		replace[name] = write(t, filepath.Base(name), []byte(text))
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	return write(t, "overlay.json", text)
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func write(t *testing.T, base string, text []byte) string {
	name := filepath.Join(t.TempDir(), base)
	if err := os.WriteFile(name, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}
