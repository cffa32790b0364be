package simulation

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/history"
)

// block stops all messages on a route. They are lost, or else held and delivered late.
func (f *fault) block(on route) {
	i := impairment{on: on, until: f.world.Now() + f.lasts, loss: 1}
	if f.chance(0.4) {
		i.loss, i.holds = 0, true
	}
	f.network.impair(i)
	// On a new connection, new messages overtake those that were held.
	reconnect := i.holds && f.chance(0.5)
	if reconnect {
		f.network.impair(impairment{on: on, until: i.until - f.lasts/2, jitter: 2 * f.lasts})
	}
	f.later(f.lasts, func() {
		for _, p := range f.processes {
			if reconnect && p.machine != nil {
				p.machine.Reconnect()
			}
		}
	})
}

func (f *fault) partitionNode() {
	way := pick(f.rand, "in", "out", "both")
	f.note(f.kind, f.victim.label, "way", way)
	f.victim.cutOffUntil = max(f.victim.cutOffUntil, f.world.Now()+f.lasts)
	f.block(map[string]route{"in": into(f.victim), "out": outOf(f.victim), "both": bothWays(outOf(f.victim))}[way])
}

func (f *fault) partitionPair() {
	other, both := pick(f.rand, f.nodes[f.region]...), f.chance(0.5)
	f.note(f.kind, f.victim.label, "from", other.name, "both_ways", both)
	if other != f.victim {
		for _, p := range []*process{f.victim, other} {
			p.pairCutUntil = max(p.pairCutUntil, f.world.Now()+f.lasts)
		}
	}
	var on route = func(from, to machine.Peer) bool { return from == f.victim.peer && to == other.peer }
	if both {
		on = bothWays(on)
	}
	f.block(on)
}

// badLink parts one machine from the other region, or from one machine there, in one direction or both.
func (f *fault) badLink() {
	f.prolong()
	other, whole, way := pick(f.rand, f.nodes[f.region.Other()]...), f.chance(0.5), pick(f.rand, "in", "out", "both")
	f.note(f.kind, f.victim.label, "from", other.name, "and_its_region", whole, "way", way)
	var out route = func(from, to machine.Peer) bool {
		return from == f.victim.peer && (to == other.peer || whole && to.Site == other.peer.Site)
	}
	f.block(map[string]route{"in": reversed(out), "out": out, "both": bothWays(out)}[way])
}

func (f *fault) badNetwork() {
	i := impairment{
		on: pick(f.rand, everywhere, bothWays(outOf(f.victim)), bothWays(outOfSite(f.site()))), until: f.world.Now() + f.lasts,
		loss: pick(f.rand, 0, 0.02, 0.3), jitter: pick(f.rand, 0, 20*time.Millisecond, 400*time.Millisecond),
	}
	f.note(f.kind, f.victim.label, "loss", i.loss, "jitter", i.jitter)
	f.network.impair(i)
	f.later(f.lasts, func() {})
}

func (f *fault) cut() {
	// What an earlier fault held back on the link still arrives, and the silence begins only after that.
	cut := f.note(history.Cut, "")
	cut.Start = min(max(cut.Start, f.network.linkQuiet), cut.End)
	f.block(bothWays(fromSite(machine.East, machine.West)))
}

func (f *fault) oneWayCut() {
	f.note(f.kind, f.region.Name())
	f.block(fromSite(f.site(), machine.Site(f.region.Other())))
}
