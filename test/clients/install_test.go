package clients

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/test/harness"
)

// root is the checkout, and outside the folder in which the clients are installed.
var root, outside string

func TestMain(m *testing.M) {
	var err error
	if root, err = filepath.Abs("../.."); err != nil {
		log.Fatal(err)
	}
	if outside, err = os.MkdirTemp("", "homeport-clients-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(outside)
	if err := install(); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// install needs the network only if `make sdk-packages` has yet to run.
func install() error {
	if err := run(root, "make", "--silent", "sdk-packages"); err != nil {
		return err
	}
	var each errgroup.Group
	each.Go(installGo)
	each.Go(installPython)
	each.Go(installTypeScript)
	return each.Wait()
}

// installGo does as docs/reference/api.md says. The sums are copied, so that no server is asked for them.
func installGo() error {
	dir := filepath.Join(outside, "go")
	if err := os.CopyFS(dir, os.DirFS("driver")); err != nil {
		return err
	}
	return run(dir, "sh", "-ec", `cp "$0/go.sum" . && go mod init example.com/driver
		go mod edit -require tidewell.dev/homeport@v0.0.0 -replace "tidewell.dev/homeport=$0"
		go build -mod=mod -buildvcs=false -o driver .`, root)
}

func installPython() error {
	dir := filepath.Join(outside, "python")
	if err := os.CopyFS(filepath.Join(dir, "tests"), os.DirFS(filepath.Join(root, "sdk/python/tests"))); err != nil {
		return err
	}
	return run(dir, "sh", "-ec", `python3 -m venv venv
		venv/bin/pip install --quiet --no-index --find-links "$0/bin/sdk/python" homeport pytest`, root)
}

func installTypeScript() error {
	dir := filepath.Join(outside, "typescript")
	if err := os.CopyFS(dir, os.DirFS(filepath.Join(root, "sdk/typescript/build"))); err != nil {
		return err
	}
	return run(dir, "sh", "-ec", `echo '{"type": "module"}' > package.json
		npm install --offline --no-audit --no-fund "$0"/bin/sdk/typescript/*.tgz`, root)
}

func run(dir, program string, arguments ...string) error {
	command := exec.Command(program, arguments...) //nolint:noctx // No test has begun.
	command.Dir, command.Env = dir, append(os.Environ(), "MAKEFLAGS=")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}

// dependOnClients looks at their sources. That is how go test learns that a result it has cached depends on them.
func dependOnClients() {
	for _, pattern := range []string{"sdk/*/*.*", "sdk/*/test*/*.*", "sdk/*/src/*.*", "sdk/*/src/*/*.*", "test/clients/driver/*"} {
		sources, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, source := range sources {
			_, _ = os.Stat(source)
		}
	}
}

// installed returns a command that runs in the folder of one language.
func installed(t *testing.T, language string, words ...string) *exec.Cmd {
	dependOnClients()
	command := exec.CommandContext(t.Context(), words[0], words[1:]...)
	command.Dir = filepath.Join(outside, language)
	return command
}

func TestEachPackagesOwnTests(t *testing.T) {
	t.Parallel()
	for language, words := range map[string][]string{
		"python":     {"venv/bin/pytest", "--quiet", "-Werror", "tests"},
		"typescript": {"node", "--test", "calls.test.js", "testing.test.js", "waits.test.js"},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			command := installed(t, language, words...)
			command.Env = slices.Concat(os.Environ(), []string{"HOMEPORT_BIN=" + harness.PlainBinary(t)})
			if output, err := harness.Output(t, command); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}
