package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/market"
)

const actor = "simulation"

// orderingSeeds is added to a seed of any range, for the market's Ordering traffic.
const orderingSeeds = 1_000_000

// indexedSeeds is the same, and adds its Indexed traffic.
const indexedSeeds = 7 * orderingSeeds

// clients sends requests straight to the nodes' cores, and records each in the history.
type clients struct {
	accepted []acceptedOperation

	r         *run
	market    *market.Market
	creations []*pb.Request
	consumers []*consumer
	working   bool
	// listed has the items, with their operations, that the cluster has listed, by their ids.
	listed map[string]*pb.StrandedWrite
	// lastWrites numbers the documents that are written once the faults are over.
	lastWrites int
}

func newClients(r *run, seed uint64) *clients {
	c := &clients{r: r, listed: map[string]*pb.StrandedWrite{}}
	c.market, c.creations = market.New(seed, "shop", r.tenants)
	c.market.Reconcile, c.market.Pad = true, r.damaging
	c.market.Leavers = deletes(r.seed)
	c.market.KeyedDeletions = repeatsDeletions(r.seed)
	c.market.Safe = rand.New(rand.NewPCG(seed, 1520)).IntN(2) == 0
	c.market.Indexed = r.seed/orderingSeeds%10 == indexedSeeds/orderingSeeds || expires(r.seed)
	if expires(r.seed) {
		c.market.Date = r.date
	}
	c.market.Ordering = r.seed/orderingSeeds%10 == 1 || c.market.Indexed
	c.market.Alike = r.seed%firstStockSeed >= firstAlikeSeed
	c.market.Stock = r.seed%firstBulkSeed >= firstStockSeed
	c.market.Bulk = r.seed%firstFeedSeed >= firstBulkSeed
	if r.seed%firstCellsSeed >= firstFeedSeed {
		c.consumers = c.newConsumers()
	}
	return c
}

// send gives a request to any running node of the region. done runs once it is answered or the node
// has died, or at once if no node runs.
func (c *clients) send(region pb.Region, request *pb.Request, done func(*history.Call)) *history.Call {
	if running := c.r.running(region); len(running) > 0 {
		return c.sendNode(pick(c.r.world.Rand, running...), request, done)
	}
	now, refused := c.r.world.Now(), pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no node is running")
	call := &history.Call{Start: now, End: now, Region: region, Request: request, Response: refused.Response()}
	done(call)
	return call
}

// operatorsDate is when a run begins, by the calendar of whoever gives the orders. The nodes' calendars are days apart.
var operatorsDate = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func (r *run) date() time.Time { return operatorsDate.Add(r.world.Now() + r.leapt) }

func (c *clients) sendNode(p *process, request *pb.Request, done func(*history.Call)) *history.Call {
	if order := request.GetFailover(); order != nil {
		order.UnixMs = c.r.date().UnixMilli()
	}
	if word := request.GetVouch(); word != nil && word.UnixMs == 0 {
		word.UnixMs = c.r.date().UnixMilli()
	}
	switch request.GetVouch().GetFor() {
	case "disks":
		c.r.noteWordForDisks(p)
	case "region":
		c.r.noteWord(p)
	}
	call := &history.Call{Start: c.r.world.Now(), End: c.r.world.Now(), Region: p.region(), Node: p.label, Request: request}
	if request.GetStatus() != nil {
		done = c.r.checkingLag(call, done)
	}
	p.unanswered = append(p.unanswered, pending{call, done})
	p.machine.Post(func() {
		p.machine.Aside(func() {
			p.core.Submit(actor, []*pb.Request{request.CloneVT()}, func(response *pb.Response) { c.answer(p, call, response) })
		})
	})
	return call
}

type pending struct {
	call *history.Call
	done func(*history.Call)
}

func (c *clients) answer(p *process, call *history.Call, response *pb.Response) {
	i := slices.IndexFunc(p.unanswered, func(u pending) bool { return u.call == call })
	if i < 0 {
		if call.Response != nil {
			c.r.failf("a request was answered twice: %v, and then %v", call, response)
		}
		return
	}
	done := p.unanswered[i].done
	p.unanswered = slices.Delete(p.unanswered, i, i+1)
	call.End, call.Response = c.r.world.Now(), response.CloneVT()
	c.refillEmptied(call.Response.GetListStranded().GetItems())
	encoded, _ := response.MarshalVT()
	c.r.traceBytes(encoded)
	c.r.noteWritten(call)
	if response.GetCommit() != nil && !p.relaying {
		c.r.noteFirstHand(p, call)
	}
	if o := response.GetOperation(); o.GetState() == "running" {
		c.accepted = append(c.accepted, acceptedOperation{p.region(), o.CloneVT()})
		c.follow(p.region(), o.CloneVT())
	}
	done(call)
}

// abandon ends the calls of a boot that is over.
func (c *clients) abandon(p *process) {
	unanswered := p.unanswered
	p.unanswered = nil
	for _, u := range unanswered {
		u.call.End = c.r.world.Now()
		u.done(u.call)
	}
}

func (c *clients) allAnswered() error {
	for _, p := range c.r.processes {
		if len(p.unanswered) > 0 {
			return fmt.Errorf("no answer: %v", p.unanswered[0].call)
		}
	}
	return nil
}

// ask sends a request and lets time pass until it has ended. It is not recorded.
func (c *clients) ask(region pb.Region, request *pb.Request) *history.Call {
	if len(c.r.running(region)) == 0 {
		return c.send(region, request, func(*history.Call) {})
	}
	return c.askNode(pick(c.r.world.Rand, c.r.running(region)...), request)
}

func (c *clients) askNode(p *process, request *pb.Request) *history.Call {
	ended := false
	call := c.sendNode(p, request, func(*history.Call) { ended = true })
	if !c.r.world.RunUntil(2*limits.LongestWait, func() bool { return ended }) {
		c.r.failf("no answer: %v", call)
	}
	return call
}

func (c *clients) record(call *history.Call) *history.Call {
	c.r.history.Calls = append(c.r.history.Calls, call)
	return call
}

func (c *clients) createTenants() {
	for _, creation := range c.creations {
		c.r.await("a tenant's creation", func() error {
			call := c.record(c.ask(pick(c.r.world.Rand, regions[:]...), creation))
			c.market.Learn(call)
			return refusal(call)
		})
	}
}

// start has each region's buyers send requests, some in bursts, whatever becomes of them.
func (c *clients) start() {
	w := c.r.world
	c.working = true
	for _, region := range regions {
		var next func()
		next = func() {
			if !c.working {
				return
			}
			c.buy(region)
			w.After(w.Between(0, pick(w.Rand, time.Millisecond, 4*c.r.requestGap)), next)
		}
		next()
	}
	for _, k := range c.consumers {
		k.consume()
	}
}

func (c *clients) buy(region pb.Region) {
	c.record(c.send(region, c.market.Next(region), c.market.Learn))
}

func (c *clients) stop() { c.working = false }

// tenants lists those that a region knows.
func (c *clients) tenants(region pb.Region) (tenants []*pb.Tenant, err error) {
	for cursor := ""; ; {
		call := c.ask(region, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Cursor: cursor}}})
		page := call.Response.GetListTenants()
		if tenants, cursor = append(tenants, page.GetItems()...), page.GetNext(); cursor == "" {
			return tenants, refusal(call)
		}
	}
}

// writeEverywhere writes to every tenant, through either region.
func (c *clients) writeEverywhere() error {
	tenants, err := c.tenants(pb.East)
	return cmp.Or(c.writeEach(tenants, func(*pb.Tenant) pb.Region { return pick(c.r.world.Rand, regions[:]...) }), err)
}

// writeEach writes to each tenant, through the region that is chosen for it.
func (c *clients) writeEach(tenants []*pb.Tenant, through func(*pb.Tenant) pb.Region) error {
	for _, tenant := range tenants {
		c.lastWrites++
		op := &pb.Op{Key: "last", Value: fmt.Appendf(nil, `{"last":%d}`, c.lastWrites)}
		commit := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: tenant.Name, Ops: []*pb.Op{op}}}}
		call := c.record(c.ask(through(tenant), commit))
		deleted := market.IsLeaver(tenant.Name) && call.Response.GetError().GetCode() == pb.Code_CODE_TENANT_NOT_FOUND
		if !call.OK() && !deleted {
			return refusal(call)
		}
	}
	return nil
}

func refusal(call *history.Call) error {
	if call.OK() {
		return nil
	}
	return fmt.Errorf("%v", call)
}
