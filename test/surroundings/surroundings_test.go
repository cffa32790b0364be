package surroundings

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// wrapped returns a program that runs homeport after a line of bash.
func wrapped(t *testing.T, line string) string {
	path := filepath.Join(t.TempDir(), "homeport")
	script := fmt.Sprintf("#!/usr/bin/env bash\n%s\nexec %q \"$@\"\n", line, harness.Binary(t))
	if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func create(t *testing.T, c *harness.Cluster, tenant string) {
	c.Must(c.Do("east-0", "PUT", "/v1/tenants/"+tenant, `{"home": "east"}`).OK())
	harness.Eventually(t, "West knows "+tenant, func() error {
		return c.Do("west-0", "PUT", "/v1/tenants/"+tenant+"/records/k", "0").OK()
	})
}

func TestNoProcessEndsOnAnOrdinarySignalOrWithItsLogsReader(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Gateways: true, Binary: wrapped(t, `[ "$1" = local ] || exec 2> >(true)`)})
	names := []string{"east-0", "witness", "gateway-east"}
	for _, s := range []syscall.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM} {
		for _, name := range names {
			c.Must(syscall.Kill(c.Node(name).PID, s))
		}
		create(t, c, fmt.Sprint("after-", int(s)))
		for _, name := range names {
			if err := c.Do(name, "GET", "/healthz", "").OK(); err != nil {
				t.Fatalf("%s after %v: %v", name, s, err)
			}
		}
	}
}

func TestConnectionsCannotTakeTheFilesThatANodeNeeds(t *testing.T) {
	t.Parallel()
	const limit = 400
	c := harness.Start(t, local.Options{Shards: 4, Memory: "256MiB", Binary: wrapped(t, fmt.Sprint("ulimit -n ", limit))})
	create(t, c, "acme")
	dial := func(address string) net.Conn {
		conn, err := net.Dial("tcp", strings.TrimPrefix(address, "http://"))
		c.Must(err)
		c.Must(conn.SetDeadline(time.Now().Add(harness.Timeout)))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	node := c.Node("east-0")
	for range limit { // an application's pool
		conn := dial(node.HTTP)
		fmt.Fprintf(conn, "GET /v1/tenants/acme HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n", c.Token)
		_, err := conn.Read(make([]byte, 1000))
		c.Must(err)
	}
	for range limit / 2 { // and connections that have yet to be used
		dial(node.GRPC)
		dial(node.Peer)
	}
	document := make([]byte, 50_000)
	for i := range 300 { // enough for several new files
		rand.Read(document)
		c.Must(c.Do("east-1", "PUT", fmt.Sprint("/v1/tenants/acme/records/", i), fmt.Sprintf(`"%x"`, document)).OK())
	}
	harness.Eventually(t, "an operator gets in", func() error { return c.Do("east-0", "GET", "/v1/status", "").OK() })
	if log := c.LogTail("east-0", 1000); strings.Contains(log, "too many open files") {
		t.Error(log)
	}
}

// The writes have no idempotency key, so no node repeats them. They enter in the leader's cell, in another, and in West.
func TestAPlannedStopLeavesNoWriteUnknown(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Nodes: 6})
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	var written atomic.Int64
	defer writing.Wait()
	defer stop()
	for i := range 6 {
		tenant := fmt.Sprint("shop-", i)
		create(t, c, tenant)
		for _, node := range []string{"east-1", "east-2", "east-4", "east-5", "west-1"} {
			writing.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					answer := c.Do(node, "PUT", "/v1/tenants/"+tenant+"/records/k", "1")
					if answer.OK() == nil {
						written.Add(1)
					} else if !strings.Contains(answer.Body, "not_applied") {
						t.Errorf("at %s: %v", node, answer.OK())
					}
				}
			})
		}
	}
	for _, away := range []time.Duration{0, 0, 7 * time.Second} {
		harness.Eventually(t, "east-0 leads shards", func() error {
			if status := c.Do("east-1", "GET", "/v1/status?shards=true", ""); !strings.Contains(status.Body, `"leader":"east-0"`) {
				return fmt.Errorf("%+v", status)
			}
			return nil
		})
		c.Must(syscall.Kill(c.Node("east-0").PID, syscall.SIGTERM))
		time.Sleep(10 * time.Millisecond)
		c.Must(c.Stop("east-0")) // A second SIGTERM changes nothing.
		time.Sleep(away)
		c.Must(c.Start("east-0"))
		c.Must(c.WaitServing(t.Context()))
		if written.Swap(0) == 0 {
			t.Fatal("nothing was written")
		}
	}
}
