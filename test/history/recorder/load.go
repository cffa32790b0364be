package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history/market"
)

// Load describes the traffic. See package market for what it is made of.
type Load struct {
	Seed uint64
	// Prefix starts the name of each tenant. No such tenant may exist yet.
	Prefix  string
	Tenants int
	// Rate is requests a second, over both regions.
	Rate int
	// Reconcile has the load replay and discard stranded writes.
	Reconcile bool
	// Stock and Ordering are as in the Market.
	Stock, Ordering bool
}

// burst is how many requests a region is sent at once, on average, so that they share batches.
const burst = 3

// Run creates the tenants, unless the context ends first, and starts the load. That goes on whatever
// the answers until stop is called, which returns once the last call has ended and may be called again.
func (r *Recorder) Run(ctx context.Context, load Load) (stop func(), err error) {
	m, creations := market.New(load.Seed, load.Prefix, load.Tenants)
	m.Safe = true
	m.Reconcile = load.Reconcile
	m.Stock, m.Ordering = load.Stock, load.Ordering
	b := &buyers{Recorder: r, market: m}
	if err := b.create(ctx, creations); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	for _, region := range regions {
		b.running.Go(func() { b.offer(ctx, region, time.Second*burst*2/time.Duration(load.Rate)) })
		b.running.Go(func() { r.watchAlarms(ctx, region) })
	}
	return func() { cancel(); b.running.Wait() }, nil
}

type buyers struct {
	*Recorder
	running  sync.WaitGroup
	marketMu sync.Mutex
	market   *market.Market
}

func (b *buyers) create(ctx context.Context, creations []*pb.Request) error {
	var group errgroup.Group
	group.SetLimit(inFlightPerNode)
	for _, request := range creations {
		group.Go(func() error {
			return poll(ctx, func() error {
				call := b.Ask(request.GetCreateTenant().Home, request)
				if !call.OK() {
					return fmt.Errorf("a tenant could not be created: %v", call)
				}
				b.marketMu.Lock()
				defer b.marketMu.Unlock()
				b.market.Learn(call)
				return nil
			})
		})
	}
	return group.Wait()
}

// offer sends a region bursts of requests, each to a random node, at random gaps with the given mean.
func (b *buyers) offer(ctx context.Context, region pb.Region, gap time.Duration) {
	nodes := b.layout.Regions[region.Name()]
	slots := make([]chan struct{}, len(nodes))
	for i := range slots {
		slots[i] = make(chan struct{}, inFlightPerNode)
	}
	for clock.Sleep(ctx, rand.N(2*gap+1)) {
		for range 1 + rand.N(2*burst-1) {
			i := rand.N(len(nodes))
			select {
			case slots[i] <- struct{}{}:
				b.running.Go(func() { b.buy(region, nodes[i]); <-slots[i] })
			default:
			}
		}
	}
}

func (b *buyers) buy(region pb.Region, node clusterfile.Node) {
	b.marketMu.Lock()
	request := b.market.Next(region)
	b.marketMu.Unlock()
	call := b.record(b.send(region, node, request))
	b.marketMu.Lock()
	b.market.Learn(call)
	b.marketMu.Unlock()
}

// poll tries until it succeeds or the context ends, and returns the last error.
func poll(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !clock.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}
