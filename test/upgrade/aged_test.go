package upgrade

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

var aged = flag.Bool("aged", false, "rejoin old shards beside release 0.3.0, which takes two builds and three minutes")

// shortGeneration is the tick by which a shard ages.
const shortGeneration = 10 * time.Second

// buildAging builds a tree whose generations of idempotency keys last one tick, in place of 15.5 minutes.
func buildAging(t *testing.T, root string) binary {
	dir := t.TempDir()
	root, _ = filepath.Abs(root)
	source, changed := root+"/internal/core/shard/apply/idempotency.go", dir+"/idempotency.go"
	rewrite(t, source, changed, `^(\tgenerationAge += ).*$`, "${1}time.Second")
	releases.RunIn(t, root, "go", "build", "-buildvcs=true", overlay(t, source, changed), "-o", dir, "./cmd/homeport")
	return describe(t, dir+"/homeport")
}

// Release 0.3.0 gets a running checksum of its own whenever it undoes writes with a filter that no other replica has.
func TestARejoinBesideTheThirdReleaseCondemnsNobody(t *testing.T) {
	if !*aged {
		t.Skip("run it with -aged")
	}
	old, current := buildAging(t, releases.Third.CheckOut(t)), buildAging(t, "../..")
	c := &cluster{t: t, installed: releases.NewLink(t, old.path)}
	c.Cluster = harness.Start(t, local.Options{Binary: string(c.installed), Shards: 1})
	c.Must(c.Do("east-0", "PUT", "/v1/tenants/shop", `{"home": "east"}`).OK())

	for round, oldNode := range []string{"east-0", "east-1"} {
		t.Logf("East rejoins while east-0 leads, and only %s runs the previous release", oldNode)
		c.switchEast(func(node string) binary {
			if node == oldNode {
				return old
			}
			return current
		})
		c.strandAndRejoin(round + 1)
		harness.Eventually(t, "east-2 adopts its checksum", func() error {
			if n := c.timesLogged("east-2", "had a different running checksum"); n <= round {
				return fmt.Errorf("it has done so %d times", n)
			}
			return nil
		})
		c.expectNobodyCondemned()
	}
	t.Log("all go back")
	c.switchEast(func(string) binary { return old })
	c.putKeyed("last")
	c.expectNobodyCondemned()
}

var eastNodes = []string{"east-0", "east-1", "east-2"}

// switchEast restarts East's nodes in turn, and waits for the first to lead again.
func (c *cluster) switchEast(binaryOf func(node string) binary) {
	for _, node := range eastNodes {
		c.install(binaryOf(node))
		c.restart(node, func() {})
	}
	c.awaitStatus(`"leader":"east-0"`)
}

func (c *cluster) awaitStatus(texts ...string) {
	c.t.Helper()
	harness.Eventually(c.t, fmt.Sprint("the status says ", texts), func() error {
		status := c.Do("east-0", "GET", "/v1/status?shards=true", "").Body
		for _, text := range texts {
			if !strings.Contains(status, text) {
				return fmt.Errorf("it says %s", status)
			}
		}
		return nil
	})
}

const keyedPuts = 2000

func (c *cluster) putKeyed(name string) {
	const writers = 8
	var all sync.WaitGroup
	for first := range writers {
		all.Go(func() {
			for i := first; i < keyedPuts; i += writers {
				key := fmt.Sprint(name, "-", i)
				answer := c.Do("east-0", "PUT", "/v1/tenants/shop/records/"+key, "1", "Idempotency-Key", key)
				if err := answer.OK(); err != nil {
					c.t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}

func (c *cluster) strandAndRejoin(round int) {
	c.putKeyed(fmt.Sprint("early", round))
	time.Sleep(shortGeneration + time.Second) // No status shows a generation.
	c.Must(c.Cut())
	c.putKeyed(fmt.Sprint("stranded", round))
	c.Must(c.Isolate("east"))
	harness.Eventually(c.t, "West takes over", func() error {
		return c.Do("west-0", "PUT", "/v1/tenants/shop/records/taken", "1").OK()
	})
	c.Must(c.Heal())
	c.awaitStatus(fmt.Sprintf(`"stranded_open":%d`, round*keyedPuts))
	c.Must(c.WaitServing(c.t.Context()))
	harness.Eventually(c.t, "the failback", func() error {
		return c.Do("west-0", "POST", "/v1/failbacks", `{"to": "east"}`).OK()
	})
	c.awaitStatus(`"tenants_owned":1`)
}

func (c *cluster) timesLogged(node, text string) int {
	log, err := os.ReadFile(c.LogPath(node))
	c.Must(err)
	return strings.Count(string(log), text)
}

// expectNobodyCondemned also demands that all replicas are found alike.
func (c *cluster) expectNobodyCondemned() {
	c.t.Helper()
	harness.Eventually(c.t, "the replicas are alike", func() error {
		output, err := harness.Run(c.t, "verify", "--cluster", c.LayoutPath())
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	for _, node := range eastNodes {
		harness.Eventually(c.t, node+" is ready", func() error { return c.Do(node, "GET", "/readyz", "").OK() })
		if c.timesLogged(node, "the replica differs") > 0 {
			c.t.Fatalf("%s was condemned: %s", node, c.LogTail(node, 20))
		}
	}
}
