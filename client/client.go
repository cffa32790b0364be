// Package client is the Go client of Homeport.
//
// One [Client] serves a whole program. It finds the nodes that hold each tenant, gathers concurrent
// calls to a node into one packet, and goes around nodes and regions that fail.
//
// # Retries
//
// A call is retried until it succeeds, is refused for good, or its context ends (after 30 seconds if that has no
// deadline; a digest that has begun is awaited for ten minutes). Every commit carries an idempotency key, so it is
// applied at most once however often it is sent. If a write fails and [OutcomeUnknown] is false, no attempt of it was
// or will be applied. To retry a write whose outcome is unknown, choose its key with [IdempotencyKey].
//
// No attempt at a change starts after the call's deadline, however long a cut has held it up. Nor does one start after
// the call has returned, unless its context was cancelled or the client closed: an attempt that had been sent then has
// three more seconds, or longer if it is large or an operator's order.
//
// # Reading your writes
//
// The client remembers the token of its latest write to each tenant, and its reads wait for it in
// whichever region serves them. If a failover or lost disks cut a write off, the next read of the tenant
// fails with [ErrStranded] or [ErrLost]. Later reads wait for what survived, and report likewise if
// some of that is cut off in its turn. To read another program's write, pass its token with [After].
//
// # Regions
//
// Calls go to the local region, and to the other while the local one is down, frozen, fenced or cut
// off from the tenant's owner. The client notices by itself, within about half a second. It also goes
// around one shard that has lost its majority, or that answers no write for over a second. Reads come
// back only once the local region says that it has caught up. Writes that no region can take, as
// during a takeover, wait in the client and are sent as soon as one can.
//
// Calls about one region, such as [Client.Nodes], never do. [Client.In]
// pins every call to a region.
//
// A region without its lease may have been taken over, so its answers may be of any age. The client returns one only
// if the other region gives no better. The answer, or the [pb.Error], then says Unconfirmed, and a list of items ends
// with [ErrUnconfirmed].
//
// # Tracing
//
// If a call's context has an OpenTelemetry span that is sampled, the servers' spans are its children. An error's
// RequestId finds the call in their logs.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Config says where a cluster is and who is calling.
type Config struct {
	// East and West are gRPC addresses of some nodes of each region; the client finds the rest.
	// One of them may be empty. If they are the addresses of gateways, the client keeps to those.
	East, West []string
	// Cluster is the cluster's name, as in its nodes' settings. No call is sent to a node of another. The default is
	// the name given by the first of the addresses above that answers.
	Cluster string
	// Local is the region to prefer. The default is the first that has addresses.
	Local pb.Region
	// Token is the bearer token.
	Token string
	// TLS secures the connections. Nil means plain text.
	TLS *tls.Config
	// Dial, if set, opens the connections to each region's nodes, as through a proxy. It must return when ctx ends.
	Dial func(ctx context.Context, region pb.Region, address string) (net.Conn, error)
	// OnUnconfirmed, if set, is called before a method returns an unconfirmed answer, with the region that gave it.
	// Lists then do not end with [ErrUnconfirmed].
	OnUnconfirmed func(pb.Region)
	// Gateway makes a client that many callers share, as in `homeport gateway`. Each [Call] has its caller's token, and
	// a write that a cut makes impossible is refused at once. It is off, since an application has one token and is
	// better served by waiting. Turn it on only to write a gateway. With 48 client processes, sharing clients so took
	// write p99 from 24 ms to between 13 and 20. See journal/decisions/a-gateway-without-a-secret.md, and
	// serving-the-fleet.md beside it for the figures.
	Gateway bool
	// Beside is another client of the same gateway. A call that either has had served lets both ask for routes.
	Beside *Client
}

// Client is safe for concurrent use.
type Client struct {
	*cluster
	pin pb.Region
}

// cluster is what a client shares with its pinned views.
type cluster struct {
	config   Config
	regions  [pb.West + 1]*region // nil for a region without addresses
	tokens   tokens
	budget   retryBudget
	waiting  waitingRooms
	paused   pausedCalls
	loan     *loan
	identity *identity

	keyPrefix string
	keys      atomic.Uint64

	ctx     context.Context // ends at Close
	close   context.CancelFunc
	running sync.WaitGroup
}

// New returns a client without waiting for any node to answer.
func New(config Config) (*Client, error) {
	c := &cluster{config: config, keyPrefix: rand.Text()[:20] + "-", loan: &loan{}}
	c.identity = &identity{name: config.Cluster}
	if config.Beside != nil {
		c.identity = config.Beside.identity
		c.loan = config.Beside.loan
	}
	if config.Dial == nil {
		c.config.Dial = func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	c.waiting.rooms = map[waitReason]*waitingRoom{}
	for name, seeds := range map[pb.Region][]string{pb.East: config.East, pb.West: config.West} {
		if len(seeds) > 0 {
			c.regions[name] = newRegion(c, name, seeds)
		}
	}
	switch {
	case len(config.East)+len(config.West) == 0:
		return nil, errors.New("homeport: the client needs the address of at least one node")
	case config.Local == 0 && len(config.East) > 0:
		c.config.Local = pb.East
	case config.Local == 0:
		c.config.Local = pb.West
	case c.region(config.Local) == nil:
		return nil, fmt.Errorf("homeport: the local region, %v, has no addresses", config.Local)
	}
	c.ctx, c.close = context.WithCancel(context.Background())
	for _, r := range c.regions {
		if r != nil {
			c.loan.join(r)
			c.running.Go(r.followRoutes)
		}
	}
	c.running.Go(c.watch)
	return &Client{cluster: c}, nil
}

// In returns a view of the client whose calls go to that region and no other.
// It shares the client's connections and tokens. If the region is neither East nor West, they fail with [ErrInvalid].
func (c *Client) In(region pb.Region) *Client {
	const nowhere = -1 // Zero would be no pin at all.
	return &Client{cluster: c.cluster, pin: cmp.Or(region, nowhere)}
}

// Close fails the calls under way and closes the connections, also those of views made by In.
func (c *Client) Close() error {
	c.close()
	c.running.Wait()
	c.waiting.sweep(time.Now())
	for _, r := range c.regions {
		if r != nil {
			for _, n := range r.routes.Load().nodes {
				n.retire()
			}
		}
	}
	return nil
}

func (c *cluster) region(name pb.Region) *region {
	if !name.Valid() {
		return nil
	}
	return c.regions[name]
}

// watch is the one timer behind every deadline and every judgement of a node's silence.
func (c *cluster) watch() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		c.budget.earn(creditPerTick)
		now := time.Now()
		c.waiting.sweep(now)
		for _, r := range c.regions {
			if r != nil {
				r.reviewShards()
				r.crowd.age()
				for _, n := range r.routes.Load().nodes {
					n.sweep(now)
				}
			}
		}
	}
}
