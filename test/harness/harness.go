// Package harness gives tests a cluster of real processes.
//
// The binary is built from the tree under test, with the race detector if the tests have it. Tests
// in any number of packages may run in parallel: they queue for cores of their own, and never share
// a port. No process outlives its test, even one that times out.
package harness

import (
	"cmp"
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local"
)

var shards = flag.Int("harness.shards", 8, "how many shards a cluster has, unless its test says")

// Cluster is a cluster that ends with its test.
type Cluster struct {
	*local.Cluster
	Dir   string
	Token string

	t      testing.TB
	client *http.Client
}

// Start returns a cluster that serves. Unless the options say otherwise it has 3 nodes a region, 8
// shards, a witness and a round trip of 70 ms. It waits its turn, so call t.Parallel before it.
func Start(t testing.TB, o local.Options) *Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	own := coresOf(t, weightOf(o))
	o.BasePort, o.Dir, o.Tethered = Ports(t), Dir(t), true
	o.Shards, o.Memory = cmp.Or(o.Shards, *shards), cmp.Or(o.Memory, "512MiB")
	var cluster *local.Cluster
	err := own.Run(func() (err error) {
		cluster, err = local.Up(t.Context(), o)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	c := Attach(t, o.Dir)
	c.Cluster = cluster
	t.Cleanup(func() { runtime.KeepAlive(cluster) }) // It holds the tether, which the collector would close.
	return c
}

// Attach returns the cluster that is up in dir.
func Attach(t testing.TB, dir string) *Cluster {
	t.Helper()
	c := &Cluster{Dir: dir, t: t}
	var err error
	c.Cluster, err = local.Open(dir)
	c.Must(err)
	layout, err := c.Layout()
	c.Must(err)
	c.Token = layout.Token
	c.client, err = layout.HTTPClient()
	c.Must(err)
	t.Cleanup(c.client.CloseIdleConnections)
	return c
}

// Dir returns a folder for a cluster. When the test ends, whatever runs there is stopped, and a race
// or a panic in its logs fails the test. The logs of a test that failed are shown and kept.
func Dir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "homeport-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if cluster, err := local.Open(dir); err == nil {
			if err := cluster.Down(); err != nil {
				t.Error(err)
			}
			review(t, cluster, dir)
		}
		doomed := []string{dir}
		if t.Failed() {
			doomed = []string{filepath.Join(dir, "data"), filepath.Join(dir, "saved")}
			t.Logf("the whole logs are in %s", filepath.Join(dir, "logs"))
		}
		for _, path := range doomed {
			if err := os.RemoveAll(path); err != nil {
				t.Error(err)
			}
		}
	})
	return dir
}

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|panic serving`)

// DemandNoCrash fails the test if a process's log shows a race or a panic.
func DemandNoCrash(t testing.TB, logPath string) {
	content, _ := os.ReadFile(logPath)
	if at := crash.FindIndex(content); at != nil {
		t.Errorf("%s:\n%s", filepath.Base(logPath), content[at[0]:min(at[0]+6000, len(content))])
	}
}

func review(t testing.TB, cluster *local.Cluster, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	for _, path := range logs {
		DemandNoCrash(t, path)
	}
	for _, path := range logs {
		if name := strings.TrimSuffix(filepath.Base(path), ".log"); t.Failed() {
			t.Logf("the end of %s's log:\n%s", name, cluster.LogTail(name, 15))
		}
	}
}

// Must ends the test on an error.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Node returns a node, the witness or a gateway, as cluster.json has it now.
func (c *Cluster) Node(name string) clusterfile.Node {
	c.t.Helper()
	n, err := c.find(name)
	c.Must(err)
	return n
}

// Client returns a Go client that is told of only the first node of each region, and closes it with the test.
func (c *Cluster) Client() *client.Client {
	c.t.Helper()
	cl, err := client.New(client.Config{East: []string{c.Node("east-0").GRPC}, West: []string{c.Node("west-0").GRPC}, Token: c.Token})
	c.Must(err)
	c.t.Cleanup(func() { _ = cl.Close() })
	return cl
}

// Timeout is how long Eventually waits. It is long because it bounds a hang, and measures nothing.
const Timeout = 90 * time.Second

// Eventually calls try until it returns nil, and ends the test with its last error if it never does.
func Eventually(t testing.TB, what string, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s: not within %v: %v", what, Timeout, err)
		}
	}
}
