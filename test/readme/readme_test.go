package readme

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

const root = "../.."

type checkout struct {
	*testing.T
	dir  string
	port int
}

// fresh copies the sources, so that the developer's own demo is left alone.
func fresh(t *testing.T) checkout {
	c := checkout{t, t.TempDir(), harness.Ports(t)}
	for _, folder := range []string{"client", "cmd", "internal", "proto", "scripts", "test/history", "benchmarks/workloads"} {
		c.must(os.CopyFS(filepath.Join(c.dir, folder), os.DirFS(filepath.Join(root, folder))))
	}
	for _, name := range []string{"Makefile", "go.mod", "go.sum", "sdk/python/requirements-dev.txt", "sdk/typescript/package-lock.json"} {
		c.must(os.MkdirAll(filepath.Dir(filepath.Join(c.dir, name)), 0o755))
		c.must(os.WriteFile(filepath.Join(c.dir, name), []byte(read(t, name)), 0o644))
	}
	c.must(os.Symlink(harness.Dir(t), filepath.Join(c.dir, ".homeport")))
	return c
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(root, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func (c checkout) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c checkout) try(script, saying string) (string, error) {
	command := exec.Command("bash", "-ec", script)
	command.Dir = c.dir
	// With -trimpath the copy's packages are compiled once, and not once for every folder that they are copied to.
	command.Env = append(os.Environ(), fmt.Sprint("BASE_PORT=", c.port), "GOFLAGS=-trimpath", "MAKEFLAGS=", "HOMEPORT_CLUSTER=", "no_proxy=127.0.0.1")
	output, err := harness.Output(c.T, command)
	if err != nil || !regexp.MustCompile(saying).MatchString(output) {
		return "", fmt.Errorf("$ %s\n%s\nerror: %w; want %s", script, output, err, saying)
	}
	return output, nil
}

func (c checkout) run(script, saying string) string {
	c.Helper()
	output, err := c.try(script, saying)
	c.must(err)
	return output
}

// told returns the README's command that starts so.
func told(t *testing.T, start string) string {
	command := regexp.MustCompile("[\n`](" + start + "[^\n`]*)").FindStringSubmatch(read(t, "README.md"))
	if command == nil {
		t.Fatalf("the README no longer has %s", start)
	}
	return command[1]
}

func TestTheDemo(t *testing.T) {
	t.Parallel()
	c := fresh(t)
	output := c.run(told(t, "make demo"), `(?s)--region west --after \S+\s+\{"item": "oysters".*Both regions serve`)
	printed := func(pattern string) string {
		return strings.Join(regexp.MustCompile("(?m)^  "+pattern+".*$").FindAllString(output, -1), "\n")
	}
	c.run("curl -f "+printed("http"), "<html")
	c.run(printed("(auth=|curl)"), `\{"item": "mussels"`)
	harness.Eventually(t, "there is traffic", func() error {
		_, err := c.try("bin/homeport log tail --last 1", `shop-\S+ epoch \d seq ([5-9]|\d\d+):`)
		return err
	})
	c.run("bin/homeport verify", "identical: 201 tenants")

	c.run(told(t, "bin/homeport local down"), "")
	harness.Eventually(t, "the traffic ends with the cluster", func() error {
		_, err := c.try("! ps -ww -A -o args | grep -F "+c.dir+" | grep -v grep", "")
		return err
	})
	c.run("make -n "+strings.TrimPrefix(told(t, "make test"), "make "), "go test") // this test is part of it
}

func TestTheDrill(t *testing.T) {
	t.Parallel()
	fresh(t).run(told(t, "make drill"), `(?s)west has taken over.*1 replayed.*home to east.*Wrong answers 0, lost writes 0.*The regions are identical`)
}
