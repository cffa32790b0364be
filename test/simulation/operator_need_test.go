package simulation

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// afflictEast runs one ordeal on three nodes a region, by default. The cluster must then recover, as in any run.
func afflictEast(t *testing.T, s setting, ordeal func(*fault)) {
	t.Parallel()
	s.nodesPerRegion, s.shards, s.tenants = cmp.Or(s.nodesPerRegion, 3), 1, 2
	s.replaceAfter, s.logRetention, s.logBudgetBytes = time.Hour, time.Hour, 1<<30
	s.requestGap = 100 * time.Millisecond
	r := newRun(1, slog.DiscardHandler, func(*rand.Rand) setting { return s })
	result := r.through(func() {
		r.clients.start()
		r.world.Run(3 * time.Second)
		ordeal(&fault{run: r, kind: "blackout", rand: r.plan, region: pb.East})
		r.calmDown()
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}

// restartRegion stops every process for a while. So many of the machines reboot.
func (f *fault) restartRegion(after time.Duration, reboots int) {
	for i, p := range f.nodes[f.region] {
		f.kill(p, i < reboots)
	}
	f.world.Run(after)
	for _, p := range f.nodes[f.region] {
		f.revive(p)
	}
	f.world.Run(5 * time.Second)
}

func TestTheOperatorOfTwoSitesSpeaksOnlyForAReason(t *testing.T) {
	const brief, long = time.Second, 8 * time.Second
	besideADeadMachine := func(after time.Duration) func(*fault) {
		return func(f *fault) {
			f.destroy(f.nodes[f.region][0])
			f.restartRegion(after, 0)
		}
	}
	rebootBesideDamage := func(first func(f *fault, damaged *process)) func(*fault) {
		return func(f *fault) {
			damaged, rebooted := f.nodes[f.region][0], f.nodes[f.region][1]
			damaged.sinceRest.logDamaged = true
			first(f, damaged)
			f.kill(rebooted, true)
			f.revive(rebooted)
			f.world.Run(long)
			// No word is allowed until two machines have restarted.
			f.kill(f.nodes[f.region][2], false)
			f.revive(f.nodes[f.region][2])
			f.world.Run(3 * time.Second)
		}
	}
	for name, c := range map[string]struct {
		damaging, word bool
		ordeal         func(*fault)
	}{
		"a brief restart beside a dead machine": {ordeal: besideADeadMachine(brief)},
		"a long restart beside a dead machine":  {word: true, ordeal: besideADeadMachine(long)},
		"a brief restart with one reboot":       {ordeal: func(f *fault) { f.restartRegion(brief, 1) }},
		"a long restart with one reboot":        {word: true, ordeal: func(f *fault) { f.restartRegion(long, 1) }},
		"a brief restart with two reboots":      {word: true, ordeal: func(f *fault) { f.restartRegion(brief, 2) }},
		"reboots in turn": {ordeal: func(f *fault) {
			for _, p := range f.nodes[f.region] {
				f.kill(p, true)
				f.revive(p)
				f.world.Run(3 * time.Second)
			}
		}},
		"a restart on a damaged index": {damaging: true, ordeal: func(f *fault) {
			for _, p := range f.nodes[f.region] {
				f.mangle(p, storeDir+"/MANIFEST-0")
			}
			f.restartRegion(long, 0)
		}},
		"a reboot beside damage that nobody has met": {ordeal: rebootBesideDamage(func(*fault, *process) {})},
		"a reboot after damage was mended": {ordeal: rebootBesideDamage(func(f *fault, damaged *process) {
			f.kill(damaged, false)
			f.revive(damaged)
			f.world.Run(3 * time.Second)
		})},
		"a reboot as a running node meets damage": {word: true, ordeal: rebootBesideDamage(func(_ *fault, damaged *process) {
			clear(damaged.watermark[:8])
		})},
		"a restart after a needless word for the disks": {ordeal: func(f *fault) {
			f.order(f.region, vouchFor("disks"))
			f.world.Run(disksWordLasts)
			f.restartRegion(long, 0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			afflictEast(t, setting{twoSites: true, damaging: c.damaging}, func(f *fault) {
				c.ordeal(f)
				if f.mayNeedWord() != c.word {
					t.Errorf("that a word is allowed is %v", !c.word)
				}
			})
		})
	}
}

// East's new settings name West's nodes, so West must learn where East is from its calls. Of seven members, some
// hold no replica.
func TestNobodyCorrectsAnAddressThatANodeCanLearn(t *testing.T) {
	moveEast := func(f *fault) {
		for _, p := range f.nodes[pb.East] {
			f.kill(p, false)
			p.peer.Address = "later-" + p.peer.Address
		}
		f.world.Run(10 * time.Second)
		for _, p := range f.nodes[pb.East] {
			f.revive(p)
		}
		f.world.Run(10 * time.Millisecond)
		f.tidyUp()
		for _, p := range f.nodes[pb.West] {
			if p.boots > 1 {
				t.Errorf("%s was restarted", p.name)
			}
		}
	}
	for _, nodes := range []int{3, 7} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			afflictEast(t, setting{nodesPerRegion: nodes, manualFailover: true}, moveEast)
		})
	}
}
