// Package local tests `homeport local`, `node`, `witness` and `certs` from their command lines.
package local

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/system/shm"
	"tidewell.dev/homeport/test/harness"
)

func succeeds(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := harness.Run(t, arguments...); err != nil {
		t.Fatalf("homeport %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

func fails(t *testing.T, saying string, arguments ...string) {
	t.Helper()
	if output, err := harness.Run(t, arguments...); err == nil || !strings.Contains(output, saying) {
		t.Errorf("homeport %s: got %v and %q, want a failure that says %q", strings.Join(arguments, " "), err, output, saying)
	}
}

func upArguments(t *testing.T, dir string, more ...string) []string {
	return append([]string{"local", "up", "--dir", dir, "--base-port", strconv.Itoa(harness.Ports(t)), "--shards", "8", "--memory", "512MiB"}, more...)
}

func everyProcess(c *harness.Cluster) []clusterfile.Node {
	layout, err := c.Layout()
	c.Must(err)
	return append(layout.Servers(), *layout.Link)
}

// state returns a process's state as ps has it, or "" if it has ended.
func state(pid int) string {
	output, _ := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
	if state := strings.TrimSpace(string(output)); state != "" && state[0] != 'Z' {
		return state[:1]
	}
	return ""
}

func allEnd(t *testing.T, processes []clusterfile.Node) {
	t.Helper()
	harness.Eventually(t, "every process ends", func() error {
		if i := slices.IndexFunc(processes, func(p clusterfile.Node) bool { return state(p.PID) != "" }); i >= 0 {
			return fmt.Errorf("%s lives", processes[i].Name)
		}
		return nil
	})
}

const order = "/v1/tenants/acme/records/order-1"

func save(t *testing.T, c *harness.Cluster, document string) {
	t.Helper()
	harness.Eventually(t, "a tenant is created", func() error { return c.Do("east-0", http.MethodPut, "/v1/tenants/acme", `{"home":"east"}`).OK() })
	harness.Eventually(t, "an order is saved", func() error { return c.Do("east-1", http.MethodPut, order, document).OK() })
}

func shows(t *testing.T, c *harness.Cluster, node, document string) {
	t.Helper()
	harness.Eventually(t, node+" shows the order", func() error {
		if answer := c.Do(node, http.MethodGet, order, ""); answer.Body != document {
			return fmt.Errorf("got %+v", answer)
		}
		return nil
	})
}

func statusBecomes(t *testing.T, c *harness.Cluster, node, wantState string, wantLink bool) {
	t.Helper()
	harness.Eventually(t, fmt.Sprintf("%s is %s with link.up %v", node, wantState, wantLink), func() error {
		var status struct {
			State string
			Link  struct{ Up bool }
		}
		if answer := c.Do(node, http.MethodGet, "/v1/status", ""); answer.JSON(&status) != nil || status.State != wantState || status.Link.Up != wantLink {
			return fmt.Errorf("got %+v", answer)
		}
		return nil
	})
}

func TestUpAndDownKeepTheData(t *testing.T) {
	t.Parallel()
	dir := harness.Dir(t)
	up := upArguments(t, dir, "--detach")
	succeeds(t, up...)
	c := harness.Attach(t, dir)
	c.Must(c.Do("west-2", http.MethodPut, "/v1/tenants/acme", `{"home":"east"}`).OK()) // at once, since both regions serve
	save(t, c, `{"quantity":1}`)
	shows(t, c, "west-0", `{"quantity":1}`)
	fails(t, "already up", up...)

	first := everyProcess(c)
	succeeds(t, "local", "pause", "west", "--dir", dir)
	succeeds(t, "local", "down", "--dir", dir)
	allEnd(t, first)
	succeeds(t, "local", "down", "--dir", dir)
	fails(t, "is down", "local", "start", "east", "--dir", dir)
	fails(t, "is down", "local", "cut", "--dir", dir)
	fails(t, "was created with --nodes 3", "local", "up", "--dir", dir, "--nodes", "4")

	succeeds(t, "local", "up", "--dir", dir, "--detach", "--tls", "--memory", "512MiB")
	again := harness.Attach(t, dir)
	if again.Token != c.Token || !strings.HasPrefix(again.Node("west-1").HTTP, "https://") {
		t.Errorf("the token changed, or %s is not TLS", again.Node("west-1").HTTP)
	}
	shows(t, again, "west-1", `{"quantity":1}`)
	again.Must(again.Do("witness", http.MethodGet, "/metrics", "").OK())

	// The machine reboots. Up says what to run, and leaves the cluster up for it.
	succeeds(t, "local", "down", "--dir", dir)
	layout, err := again.Layout()
	again.Must(err)
	for _, node := range layout.Nodes() {
		again.Must(shm.Forget(node.Data))
	}
	fails(t, "homeport recover --cluster "+again.LayoutPath(),
		"local", "up", "--dir", dir, "--detach", "--tls", "--memory", "512MiB")
	succeeds(t, "recover", "--yes", "--cluster", again.LayoutPath())
	shows(t, again, "west-1", `{"quantity":1}`)
}

func TestCutIsolateAndHeal(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{ManualFailover: true})
	save(t, c, `{"quantity":1}`)
	shows(t, c, "west-0", `{"quantity":1}`)

	succeeds(t, "local", "cut", "--dir", c.Dir)
	save(t, c, `{"quantity":2}`)
	statusBecomes(t, c, "east-0", "serving", false)
	statusBecomes(t, c, "west-0", "serving", false)
	shows(t, c, "west-0", `{"quantity":1}`)

	succeeds(t, "local", "isolate", "east", "--dir", c.Dir)
	statusBecomes(t, c, "east-0", "fenced", false)
	statusBecomes(t, c, "west-0", "serving", false)

	succeeds(t, "local", "heal", "--dir", c.Dir)
	statusBecomes(t, c, "east-0", "serving", true)
	shows(t, c, "west-0", `{"quantity":2}`)
}

func TestKillPauseAndWipe(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{NoWitness: true})
	do := func(verb, target string) { t.Helper(); succeeds(t, "local", verb, target, "--dir", c.Dir) }
	save(t, c, `{"quantity":1}`)

	before, bystander := c.Node("east-2"), c.Node("east-0")
	do("kill", "east-2")
	allEnd(t, []clusterfile.Node{before})
	do("start", "east")
	if after := c.Node("east-2"); after.PID == before.PID || state(after.PID) == "" || c.Node("east-0").PID != bystander.PID {
		t.Errorf("east-2 went from pid %d to %d, and east-0 from %d to %d", before.PID, after.PID, bystander.PID, c.Node("east-0").PID)
	}
	shows(t, c, "east-2", `{"quantity":1}`)

	do("pause", "west-1")
	if state(c.Node("west-1").PID) != "T" {
		t.Error("west-1 is not stopped")
	}
	do("resume", "west-1")
	shows(t, c, "west-1", `{"quantity":1}`)

	c.Must(c.WaitServing(t.Context()))
	do("wipe", "east-2")
	if files, err := os.ReadDir(before.Data); err != nil || len(files) > 0 || c.Running("east-2") {
		t.Errorf("after a wipe the folder has %v, %v", files, err)
	}
	do("start", "east-2")
	c.Must(c.WaitServing(t.Context()))
	shows(t, c, "east-2", `{"quantity":1}`)

	fails(t, "has no witness", "local", "kill", "witness", "--dir", c.Dir)
	fails(t, "not in this cluster", "local", "kill", "east-3", "--dir", c.Dir)
	fails(t, "name one node", "local", "wipe", "east", "--dir", c.Dir)
	fails(t, "neither east nor west", "local", "isolate", "north", "--dir", c.Dir)
	fails(t, "there is no cluster", "local", "cut", "--dir", t.TempDir())
}
