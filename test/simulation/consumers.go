package simulation

import (
	"fmt"
	"strings"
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
	// A strict one asks with gap=fail, but for the pages from a refusal until it has caught up.
	strict bool
	// A late one has yet to let the buyers begin.
	late bool
}

// eventSeeds, added to a seed with consumers, adds some that ask for from=now, gap=fail and what an archive needs.
const eventSeeds = 500_000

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
	if c.r.seed%(2*eventSeeds) >= eventSeeds {
		anywhere, slow := regions[:], []time.Duration{0, 0, eager, idle}
		consumers = append(consumers,
			&consumer{q: &pb.ChangesRequest{FailOnGap: true}, regions: anywhere, pauses: slow, strict: true},
			&consumer{q: &pb.ChangesRequest{ForArchive: true, Limit: 50}, regions: anywhere, pauses: slow},
			&consumer{q: &pb.ChangesRequest{FromNow: true}, regions: anywhere, pauses: slow, late: true},
		)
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
		k.q.FailOnGap = k.q.FailOnGap || k.strict && page.CaughtUp
	}
	if call.Code() == pb.Code_CODE_TRIMMED {
		k.q.FailOnGap = false
	}
}

func (k *consumer) consume() {
	if k.busy || !k.working {
		return
	}
	w := k.r.world
	k.busy = true
	if k.late {
		k.late = false
		k.rest(w.Between(0, k.r.duration))
		return
	}
	k.record(k.send(pick(w.Rand, k.regions...), k.request(), func(call *history.Call) {
		k.learn(call)
		pause := w.Between(0, pick(w.Rand, k.pauses...))
		if !call.OK() {
			pause += 200 * time.Millisecond
		}
		k.rest(pause)
	}))
}

func (k *consumer) rest(pause time.Duration) {
	k.r.world.After(pause, func() {
		k.busy = false
		k.consume()
	})
}

// drainFeed demands that every consumer catches up, once the cluster is at rest, unless it awaits the end of an upgrade.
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
		if page.GetCaughtUp() || k.q.Cursor == "" && strings.Contains(call.Response.GetError().GetDetail(), "feature level") {
			return nil
		}
		if len(page.GetItems()) == 0 {
			break
		}
	}
	return fmt.Errorf("%v", call)
}
