package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

type request struct {
	method, path, body string
	headers            []string
}

// gated has a request for each feature of this tree's newest level, which must be refused until the upgrade is finished,
// and then succeed. The tenant "spare" is there for them to use.
var gated []request

// kept has one for each feature of the previous release's level, which must work all through the upgrade.
var kept = []request{
	{"PUT", "/v1/tenants/spare/records/safe", "{}", []string{"Homeport-Durability", "safe"}},
	{"PUT", "/v1/tenants/spare/records/USER%2317", "{}", nil},
	{"GET", "/v1/tenants/spare/records/USER%2317?latest=true", "", nil},
	{"GET", "/v1/tenants/spare/records?snapshot=true", "", nil},
	{"POST", "/v1/tenants/spare/commits", `{"ops": [{"next": "order-no"}]}`, nil},
	{"GET", "/v1/changes?from=now", "", nil},
	{"GET", "/v1/changes?gap=fail", "", nil},
	{"PUT", "/v1/tenants/spare/indexes/by-no", `{"fields": ["/no"]}`, nil},
	{"PUT", "/v1/tenants/spare/indexes/carts", `{"fields": ["/until"], "expire": true}`, nil},
	{"GET", "/v1/tenants/spare/indexes/by-no/records?latest=true", "", nil},
	{"DELETE", "/v1/tenants/spare/indexes/by-no", "", nil},
}

var nodes = []string{"east-0", "west-0", "east-1", "west-1", "east-2", "west-2"}

// binary is a build of homeport, and what it says of itself.
type binary struct {
	path            string
	Release, Commit string
	FeatureLevels   [2]release.Level `json:"feature_levels"`
}

func describe(t *testing.T, path string) binary {
	b := binary{path: path}
	output, err := exec.Command(path, "version", "--json").Output()
	if err != nil || json.Unmarshal(output, &b) != nil {
		t.Fatalf("%s version: %v: %s", path, err, output)
	}
	return b
}

func (b binary) version() string { return b.Release + "+" + b.Commit }

type cluster struct {
	*harness.Cluster
	t         *testing.T
	installed releases.Link
	// gatewaysInService is locked while a gateway restarts, as a machine's programs are stopped before its gateway is.
	gatewaysInService sync.RWMutex
}

func (c *cluster) install(b binary) { c.installed.Install(c.t, b.path) }

// roll restarts processes on a binary, one at a time, as docs/operations/deploy.md says to.
func (c *cluster) roll(l *load, b binary, names ...string) {
	c.t.Helper()
	c.install(b)
	for _, name := range names {
		c.Must(c.WaitServing(c.t.Context()))
		c.restart(name, func() {})
		if metrics := c.Do(name, "GET", "/metrics", "").Body; !strings.Contains(metrics, `version="`+b.version()+`"`) {
			c.t.Fatalf("the metrics of %s do not say that it runs %s", name, b.version())
		}
		l.awaitProgress()
	}
}

func (c *cluster) restart(name string, meanwhile func()) {
	if strings.HasPrefix(name, "gateway") {
		c.gatewaysInService.Lock()
		defer c.gatewaysInService.Unlock()
	}
	c.Must(c.Stop(name))
	meanwhile()
	c.Must(c.Start(name))
	harness.Eventually(c.t, name+" is ready", func() error { return c.Do(name, "GET", "/readyz", "").OK() })
}

// expect waits until every node sees these binaries running, at this level.
func (c *cluster) expect(level release.Level, running ...binary) {
	c.t.Helper()
	for _, node := range nodes {
		harness.Eventually(c.t, node+" shows the versions", func() error {
			var status struct {
				Versions struct {
					Running      []string
					FeatureLevel release.Level `json:"feature_level"`
				}
			}
			answer := c.Do(node, "GET", "/v1/status", "")
			right := answer.JSON(&status) == nil && status.Versions.FeatureLevel == level && len(status.Versions.Running) == len(running)
			for _, b := range running {
				right = right && strings.Contains(answer.Body, b.version())
			}
			if !right {
				return fmt.Errorf("%+v", answer)
			}
			return nil
		})
	}
}

func TestAClusterIsUpgradedUnderLoadAndCanGoBackUntilThatIsFinished(t *testing.T) {
	old, current := describe(t, releases.Previous.Build(t)), describe(t, harness.PlainBinary(t))
	oldLevel, newLevel := old.FeatureLevels[1], current.FeatureLevels[1]
	c := &cluster{t: t, installed: releases.NewLink(t, old.path)}
	c.Cluster = harness.Start(t, local.Options{Binary: string(c.installed), Gateways: true})
	c.Must(c.Do("east-0", "PUT", "/v1/tenants/spare", `{"home": "east"}`).OK())
	l := c.startLoad()
	c.expect(oldLevel, old)
	expectNoAlarm := c.watchForAlarms()

	t.Log("the new commands manage the old release's credentials and indexes")
	for _, command := range []string{
		"credential create storefront --role application", "credential list",
		"index create spare by-buyer --field /buyer", "index delete spare by-buyer",
	} {
		arguments := append(strings.Fields(command), "--cluster", c.LayoutPath())
		output, err := exec.Command(current.path, arguments...).CombinedOutput()
		if err != nil || command == "credential list" && !strings.Contains(string(output), "storefront") {
			t.Errorf("%s: %v: %s", command, err, output)
		}
	}

	t.Log("a whole region, one node of the other, the witness and a gateway are upgraded")
	some := []string{"gateway-east", "east-0", "east-1", "witness", "east-2", "west-0"}
	c.roll(l, current, some...)
	c.expect(oldLevel, old, current)
	c.mustServe(kept, "east-0", "west-1", "gateway-east", "gateway-west")
	if newLevel > oldLevel {
		if answer := c.Do("east-0", "POST", "/v1/upgrade/finish", ""); answer.OK() == nil {
			t.Fatal("the upgrade was finished while nodes ran the previous release")
		}
	}

	t.Log("they go back")
	c.roll(l, old, some...)
	c.expect(oldLevel, old)
	c.mustServe(kept, "east-0")

	t.Log("every node is upgraded")
	c.roll(l, current, nodes...)
	c.expect(oldLevel, current)
	c.mustServe(kept, "east-0", "gateway-west")
	for _, r := range gated {
		if answer := c.Do("east-0", r.method, r.path, r.body, r.headers...); !strings.Contains(answer.Body, "finish the upgrade first") {
			t.Errorf("%s %s before the upgrade is finished: %+v", r.method, r.path, answer)
		}
	}

	t.Log("the upgrade is finished, and the witness and the gateways follow")
	harness.Eventually(t, "the upgrade is finished", func() error {
		if output, err := exec.Command(current.path, "upgrade", "finish", "--cluster", c.LayoutPath()).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	c.expect(newLevel, current)
	c.mustServe(slices.Concat(kept, gated), "east-0", "gateway-west")
	l.awaitProgress()
	c.roll(l, current, "witness", "gateway-east", "gateway-west")
	l.expectEveryWrite(c.Client())
	expectNoAlarm()
	if takeovers, err := c.Client().Takeovers(t.Context()); err != nil || len(takeovers) > 0 {
		t.Errorf("the takeovers are %v: %v", takeovers, err)
	}

	if newLevel > oldLevel {
		c.expectNoWayBack(old)
	}
}

// mustServe makes the requests in turn at each process.
func (c *cluster) mustServe(requests []request, processes ...string) {
	c.t.Helper()
	for _, process := range processes {
		for _, r := range requests {
			if answer := c.Do(process, r.method, r.path, r.body, r.headers...); answer.OK() != nil {
				c.t.Errorf("%s answers %s %s with %+v", process, r.method, r.path, answer)
			}
		}
	}
}

// expectNoWayBack starts a node on the previous release, first with its own data and then with none.
func (c *cluster) expectNoWayBack(old binary) {
	const node = "west-2"
	c.install(old)
	c.Must(c.Stop(node))
	c.Must(c.Start(node))
	harness.Eventually(c.t, "the previous release refuses the data", func() error {
		if log := c.LogTail(node, 5); c.Running(node) || !strings.Contains(log, "too new for release "+old.Release) {
			return fmt.Errorf("its log ends with %s", log)
		}
		return nil
	})
	c.Must(os.RemoveAll(c.Node(node).Data))
	c.Must(c.Start(node))
	harness.Eventually(c.t, "the status names the mismatch", func() error {
		if answer := c.Do("west-0", "GET", "/v1/status", ""); !strings.Contains(answer.Body, release.MismatchAlarm+node+" runs "+old.version()) {
			return fmt.Errorf("%+v", answer)
		}
		return nil
	})
}

// watchForAlarms asks every node for its status, again and again, until the function that it returns is called.
func (c *cluster) watchForAlarms() (expectNone func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var watching sync.WaitGroup
	for _, node := range nodes {
		watching.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				var status struct{ Alarms []string }
				answer := c.Do(node, "GET", "/v1/status", "")
				if answer.OK() != nil || answer.JSON(&status) != nil {
					continue
				}
				if len(status.Alarms) > 0 {
					c.t.Errorf("%s raised %q in %s", node, status.Alarms, answer.Body)
					return
				}
			}
		})
	}
	expectNone = func() {
		cancel()
		watching.Wait()
	}
	c.t.Cleanup(expectNone)
	return expectNone
}
