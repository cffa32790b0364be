package commands

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

type testKey struct{}

// TestScripts runs testdata/*.txtar. Beside testscript's own commands they have:
//
//	cluster [two-sites] [manual] [tls] [short-logs] [before-upgrade]
//	                                     start one; $DIR is its folder, and commands find it
//	capture NAME REGEXP                  set $NAME to the first group's match in the last output
//	until REGEXP PROGRAM ARGS...         run it until it succeeds with such output
func TestScripts(t *testing.T) {
	t.Parallel()
	bin := filepath.Dir(harness.Binary(t))
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Values[testKey{}] = env.T()
			env.Setenv("PATH", bin+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"cluster": cluster, "capture": capture, "until": until},
	})
}

func cluster(ts *testscript.TestScript, _ bool, args []string) {
	var settings []string
	if slices.Contains(args, "short-logs") {
		settings = []string{"log-retention=1s"}
	}
	start := harness.Start
	if slices.Contains(args, "before-upgrade") {
		start = releases.StartBeforeUpgrade
	}
	c := start(ts.Value(testKey{}).(testing.TB), local.Options{
		NoWitness: slices.Contains(args, "two-sites"), ManualFailover: slices.Contains(args, "manual"), TLS: slices.Contains(args, "tls"),
		Settings: settings,
	})
	ts.Setenv("DIR", c.Dir)
	ts.Setenv("HOMEPORT_CLUSTER", c.LayoutPath())
}

func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile("(?m)" + args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("the output has no %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

func until(ts *testscript.TestScript, _ bool, args []string) {
	wanted := regexp.MustCompile("(?m)" + args[0])
	for deadline := time.Now().Add(harness.Timeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if ts.Exec(args[1], args[2:]...) == nil && wanted.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("the output never had %s", args[0])
}
