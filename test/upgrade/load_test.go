package upgrade

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// A route is one way to write a record and read it back. It makes one request for each, and repeats none itself.
type route func(tenant, key, document string) (read string, err error)

// caller writes one new record after another to a tenant of its own.
type caller struct {
	tenant  string
	written atomic.Int64
}

// load is callers of every kind, with tenants in both regions. Any request that fails, fails the test.
type load struct {
	t       *testing.T
	callers []*caller
	stop    func()
}

func (c *cluster) startLoad() *load {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	l := &load{t: c.t, stop: func() { cancel(); running.Wait() }}
	c.t.Cleanup(l.stop)
	direct := c.Client()
	routes := []route{throughClient(direct), c.throughGateway("gateway-east"), c.throughGateway("gateway-west")}
	for i := range 4 * len(routes) {
		who, through := &caller{tenant: fmt.Sprint("shop-", i)}, routes[i%len(routes)]
		_, err := direct.CreateTenant(ctx, who.tenant, []pb.Region{pb.East, pb.West}[i%2])
		c.Must(err)
		for _, node := range nodes {
			harness.Eventually(c.t, node+" knows "+who.tenant, func() error { return c.Do(node, "GET", "/v1/tenants/"+who.tenant, "").OK() })
		}
		l.callers = append(l.callers, who)
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				n := strconv.FormatInt(who.written.Load(), 10)
				if read, err := through(who.tenant, "order-"+n, n); err != nil || read != n {
					c.t.Errorf("%s wrote %s and read %q: %v", who.tenant, n, read, err)
					return
				}
				who.written.Add(1)
			}
		})
	}
	return l
}

func throughClient(c *client.Client) route {
	return func(tenant, key, document string) (string, error) {
		ctx, cancel := context.WithTimeout(context.Background(), harness.Timeout)
		defer cancel()
		written, err := c.Put(ctx, tenant, key, []byte(document), client.IfAbsent())
		if err != nil {
			return "", err
		}
		read, err := c.Get(ctx, tenant, key, client.After(written.Token))
		return string(read.GetValue()), err
	}
}

func (c *cluster) throughGateway(name string) route {
	return func(tenant, key, document string) (string, error) {
		c.gatewaysInService.RLock()
		defer c.gatewaysInService.RUnlock()
		path := "/v1/tenants/" + tenant + "/records/" + key
		written := c.Do(name, "PUT", path, document, "If-None-Match", "*")
		if err := written.OK(); err != nil {
			return "", err
		}
		read := c.Do(name, "GET", path, "", "Homeport-After", written.Header.Get("Homeport-Token"))
		return strings.TrimSpace(read.Body), read.OK()
	}
}

// awaitProgress returns once every caller has made a whole new round of requests, so that each mix of releases serves some.
func (l *load) awaitProgress() {
	l.t.Helper()
	var goals []int64
	for _, who := range l.callers {
		goals = append(goals, who.written.Load()+2)
	}
	harness.Eventually(l.t, "every caller goes on", func() error {
		for i, who := range l.callers {
			if l.t.Failed() {
				l.t.FailNow()
			}
			if who.written.Load() < goals[i] {
				return fmt.Errorf("%s waits", who.tenant)
			}
		}
		return nil
	})
}

// expectEveryWrite stops the load, and looks for each of its writes in both regions.
func (l *load) expectEveryWrite(c *client.Client) {
	l.stop()
	var total int64
	for _, who := range l.callers {
		total += who.written.Load()
		for _, region := range []pb.Region{pb.East, pb.West} {
			harness.Eventually(l.t, region.Name()+" has the writes of "+who.tenant, func() error {
				var found int64
				for record, err := range c.In(region).Records(l.t.Context(), who.tenant, "") {
					if err != nil || record.Key != "order-"+string(record.Value) {
						return fmt.Errorf("%v: %w", record, err)
					}
					found++
				}
				if found != who.written.Load() {
					return fmt.Errorf("it has %d of %d", found, who.written.Load())
				}
				return nil
			})
		}
	}
	l.t.Logf("%d writes and as many reads", total)
}
