package simulation

import (
	"fmt"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// consumer follows the change feed for as long as the buyers work. The history judges what it was given.
type consumer struct {
	*clients
	id uint64
	q  *pb.ChangesRequest
	// regions are those that it asks, at random, and pauses the longest that it may make between two pages.
	regions []pb.Region
	pauses  []time.Duration
	// busy says that it awaits a page, or the end of a pause.
	busy bool
}

func (c *clients) newConsumers() []*consumer {
	const eager, idle = 100 * time.Millisecond, 8 * time.Second
	tenant := c.creations[0].Tenant()
	consumers := []*consumer{
		{q: &pb.ChangesRequest{Limit: 1000}, regions: regions[:], pauses: []time.Duration{eager}},
		{q: &pb.ChangesRequest{Partitions: 2}, regions: regions[:1], pauses: []time.Duration{eager}},
		{q: &pb.ChangesRequest{Partition: 1, Partitions: 2, Limit: 5}, regions: regions[1:], pauses: []time.Duration{eager}},
		{q: &pb.ChangesRequest{
			Tenant: pb.NilIfEmpty(tenant), Limit: 1,
		}, regions: regions[:], pauses: []time.Duration{0, eager}},
		{q: &pb.ChangesRequest{Limit: 30}, regions: regions[:], pauses: []time.Duration{0, 0, 0, eager, idle}},
	}
	for i, k := range consumers {
		k.clients, k.id = c, uint64(i+1)
	}
	return consumers
}

func (k *consumer) request() *pb.Request {
	return &pb.Request{Id: k.id, Body: &pb.Request_Changes{Changes: k.q.CloneVT()}}
}

func (k *consumer) learn(call *history.Call) {
	if page := call.Response.GetChanges(); page != nil {
		k.q.Cursor = page.Next
	}
}

func (k *consumer) consume() {
	if k.busy || !k.working {
		return
	}
	w := k.r.world
	k.busy = true
	k.record(k.send(pick(w.Rand, k.regions...), k.request(), func(call *history.Call) {
		k.learn(call)
		pause := w.Between(0, pick(w.Rand, k.pauses...))
		if !call.OK() {
			pause += 200 * time.Millisecond
		}
		w.After(pause, func() {
			k.busy = false
			k.consume()
		})
	}))
}

// drainFeed demands that every consumer catches up, once the cluster is at rest.
func (r *run) drainFeed() {
	for _, k := range r.clients.consumers {
		r.world.RunUntil(time.Minute, func() bool { return !k.busy })
		r.await("the end of the change feed", k.drain)
	}
}

func (k *consumer) drain() error {
	var call *history.Call
	for range 1000 {
		call = k.record(k.ask(pick(k.r.world.Rand, k.regions...), k.request()))
		k.learn(call)
		page := call.Response.GetChanges()
		if page.GetCaughtUp() {
			return nil
		}
		if len(page.GetItems()) == 0 {
			break
		}
	}
	return fmt.Errorf("%v", call)
}
