package members

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

const (
	shards = 12
	buyers = 24
)

// region is East, under load.
type region struct {
	*harness.Cluster
	t          *testing.T
	client     *client.Client
	east, west *client.Client

	buying   sync.WaitGroup
	stopping atomic.Bool
	orders   [buyers]atomic.Uint64 // acknowledged
}

// start is for a test that stops and wipes single nodes.
func start(t *testing.T, o local.Options) *region { return startFor(t, o, 0) }

// startFor is for a test that makes more faults than those.
func startFor(t *testing.T, o local.Options, more cause.Faults) *region {
	t.Parallel()
	o.Shards = shards
	r := &region{Cluster: harness.Start(t, o), t: t}
	r.WatchAlarms(cause.NodeDown | cause.LostDisk | more)
	r.client = r.Client()
	r.east, r.west = r.client.In(pb.East), r.client.In(pb.West)
	t.Cleanup(r.stop)
	for i := range buyers {
		_, err := r.client.CreateTenant(t.Context(), shop(i), pb.East)
		r.Must(err)
		r.buying.Go(func() {
			if err := r.buy(i); err != nil && t.Context().Err() == nil {
				t.Errorf("%s, after order %d: %v", shop(i), r.orders[i].Load(), err)
			}
		})
	}
	r.traffic()
	return r
}

func shop(i int) string { return fmt.Sprint("shop-", i) }

// buy is its tenant's only writer, so it knows what every answer must be.
func (r *region) buy(i int) error {
	for n := uint64(1); !r.stopping.Load(); n++ {
		key, order := fmt.Sprint("order-", n), fmt.Appendf(nil, `{"n":%d}`, n)
		put, err := r.east.Put(r.t.Context(), shop(i), key, order, client.IfAbsent())
		if err != nil || put.Seq != n {
			return errors.Join(fmt.Errorf("the write gave %v", put), err)
		}
		r.orders[i].Store(n)
		if got, err := r.east.Get(r.t.Context(), shop(i), key); err != nil || string(got.Value) != string(order) {
			return errors.Join(fmt.Errorf("the read gave %v", got), err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

// traffic waits until every buyer has placed more orders.
func (r *region) traffic() {
	r.t.Helper()
	for i := range r.orders {
		enough := r.orders[i].Load() + 1
		harness.Eventually(r.t, shop(i)+" places an order", func() error {
			return unless(r.orders[i].Load() >= enough || r.t.Failed(), "it has not")
		})
	}
	if r.t.Failed() {
		r.t.FailNow()
	}
}

func (r *region) stop() {
	r.stopping.Store(true)
	r.buying.Wait()
}

func (r *region) finish() {
	r.t.Helper()
	r.traffic()
	r.stop()
	r.converge()
}

// converge requires both regions to hold exactly the acknowledged orders, and no takeover to have happened.
func (r *region) converge() {
	r.t.Helper()
	var orders uint64
	for i := range r.orders {
		orders += r.orders[i].Load()
	}
	harness.Eventually(r.t, "both regions hold every order", func() error {
		east, eastErr := r.east.Digest(r.t.Context(), &pb.DigestRequest{})
		west, westErr := r.west.Digest(r.t.Context(), &pb.DigestRequest{})
		return errors.Join(eastErr, westErr,
			unless(east.GetRecords() == orders && east.GetDigest() == west.GetDigest(), "of %d, East has %v and West %v", orders, east, west))
	})
	takeovers, err := r.west.Takeovers(r.t.Context())
	r.Must(errors.Join(err, unless(len(takeovers) == 0, "there were takeovers: %v", takeovers)))
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// until waits for East's list of nodes to pass a check.
func (r *region) until(what string, check func([]*pb.Node) bool) {
	r.t.Helper()
	harness.Eventually(r.t, what, func() error {
		nodes, err := r.east.Nodes(r.t.Context())
		return errors.Join(err, unless(err == nil && check(nodes), "the nodes are %v", nodes))
	})
}

// holding waits until East's nodes, in order, hold so many replicas, all caught up, and every shard has a
// leader: one of a cell of three, or two of a cell of four.
func (r *region) holding(replicas ...uint32) {
	r.t.Helper()
	r.until(fmt.Sprint("the nodes hold ", replicas), func(nodes []*pb.Node) bool {
		var holders, leaders int
		var held, led uint32
		for _, n := range nodes {
			holders, leaders = holders+int(min(n.Copies, 1)), leaders+int(min(n.Leaders, 1))
			held, led = held+n.Copies, led+n.Leaders
		}
		return led == held/3 && leaders == (holders+2)/3 && slices.EqualFunc(nodes, replicas, func(n *pb.Node, want uint32) bool {
			return n.Copies == want && n.CopiesBehind == 0 && (want > 0 || !n.Directory)
		})
	})
}

func (r *region) change(change, name, peer string) error {
	return r.east.ChangeNode(r.t.Context(), &pb.ChangeNodeRequest{Change: change, Name: name, Peer: peer})
}

func (r *region) grow(nodes int) {
	r.t.Helper()
	for range nodes {
		n, err := r.AddNode("east")
		r.Must(err)
		r.Must(r.change("add", n.Name, n.Peer))
	}
}
