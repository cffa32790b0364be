package simulation

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

// network is the faults that are in force between machines.
type network struct {
	world       *sim.World
	impairments []impairment
	// quiet is when the last message that was delayed arrives, and linkQuiet the last between the regions.
	quiet, linkQuiet time.Duration
	// impairedSinceRest says that there has been an impairment since the cluster was last at rest.
	impairedSinceRest bool
	// sending is the topic of the message whose fate is being decided.
	sending machine.Topic
	// tap, if set, sees every message as it is sent.
	tap func(machine.Topic, []byte)
}

// impairment is what happens to messages on some routes, until a time.
type impairment struct {
	on    route
	until time.Duration
	// loss is the share that is lost. Of the rest, each takes longer by delay, and by up to jitter more.
	loss          float64
	delay, jitter time.Duration
	// holds keeps messages until the end and delivers them then, as TCP does over a link that heals.
	holds bool
}

// route says whether it includes the way from one machine to another.
type route func(from, to machine.Peer) bool

func newNetwork(w *sim.World) *network {
	n := &network{world: w}
	usual := w.Delay
	w.Blocked = n.lost
	w.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + n.delay(from, to) }
	return n
}

func (n *network) impair(i impairment) {
	n.impairedSinceRest = true
	over := func(i impairment) bool { return i.until <= n.world.Now() }
	n.impairments = append(slices.DeleteFunc(n.impairments, over), i)
}

func (n *network) see(topic machine.Topic, body []byte) {
	if n.sending = topic; n.tap != nil {
		n.tap(topic, body)
	}
}

// carrying narrows a route to the messages of one topic.
func (n *network) carrying(topic machine.Topic, r route) route {
	return func(from, to machine.Peer) bool { return n.sending == topic && r(from, to) }
}

func (n *network) calm() { n.impairments = nil }

func (n *network) applies(i *impairment, from, to machine.Peer) bool {
	return n.world.Now() < i.until && from != to && i.on(from, to)
}

func (n *network) impaired(from, to machine.Peer) bool {
	return slices.ContainsFunc(n.impairments, func(i impairment) bool { return n.applies(&i, from, to) })
}

func (n *network) lost(from, to machine.Peer) bool {
	return slices.ContainsFunc(n.impairments, func(i impairment) bool {
		return i.loss > 0 && n.applies(&i, from, to) && n.world.Rand.Float64() < i.loss
	})
}

func (n *network) delay(from, to machine.Peer) (d time.Duration) {
	for _, i := range n.impairments {
		if !n.applies(&i, from, to) {
			continue
		}
		d += i.delay + n.world.Between(0, i.jitter)
		if i.holds {
			d = max(d, i.until-n.world.Now())
		}
	}
	n.quiet = max(n.quiet, n.world.Now()+d)
	if bothWays(fromSite(machine.East, machine.West))(from, to) {
		n.linkQuiet = max(n.linkQuiet, n.world.Now()+d)
	}
	return d
}

func reversed(r route) route {
	return func(from, to machine.Peer) bool { return r(to, from) }
}

func bothWays(r route) route {
	return func(from, to machine.Peer) bool { return r(from, to) || r(to, from) }
}

func fromSite(a, b machine.Site) route {
	return func(from, to machine.Peer) bool { return from.Site == a && to.Site == b }
}

func outOfSite(s machine.Site) route {
	return func(from, to machine.Peer) bool { return from.Site == s && to.Site != s }
}

func outOf(p *process) route { return func(from, _ machine.Peer) bool { return from == p.peer } }

func into(p *process) route { return func(_, to machine.Peer) bool { return to == p.peer } }

func everywhere(_, _ machine.Peer) bool { return true }
