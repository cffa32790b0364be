package faults

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/recorder"
)

var (
	tortureFor  = flag.Duration("torture.for", 0, "how long to torture, summed over rounds; by default one round in each mode")
	tortureSeed = flag.Uint64("torture.seed", 1, "the seed of the first round; each later one adds 1")
	tortureMode = flag.String("torture.mode", "both", "witness, two-sites or both")
)

// roundLength is how long one cluster is tortured. Changing it, or how faults are drawn, changes
// what the kept seeds mean.
const roundLength = 45 * time.Second

// The seeds from firstStockSeed on, which `make torture` takes from the clock, also send orders against stock.
// Those from firstOrderingSeed on also have numbers, reads of the latest write, and snapshots.
const firstStockSeed, firstOrderingSeed = 1_799_400_000, 1_799_552_000

func TestTorture(t *testing.T) {
	t.Parallel()
	modes := map[string][]string{"witness": {"witness"}, "two-sites": {"two-sites"}, "both": {"witness", "two-sites"}}[*tortureMode]
	if modes == nil {
		t.Fatalf("the mode %q is none of witness, two-sites and both", *tortureMode)
	}
	for i := range max(len(modes), int(*tortureFor/roundLength)) {
		tortureRound(t, modes[i%len(modes)], *tortureSeed+uint64(i))
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/failed-seeds.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var mode string
		var seed uint64
		if _, err := fmt.Sscan(line, &mode, &seed); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		tortureRound(t, mode, seed)
	}
}

// tortureRound runs several lanes of faults at once. A lane does one fault after another and has
// its own random numbers, so the seed fixes every lane's faults, whatever the cluster does.
func tortureRound(t *testing.T, mode string, seed uint64) {
	t.Run(fmt.Sprint(mode, "-", seed), func(t *testing.T) {
		options := local.Options{NoWitness: mode == "two-sites", Partitionable: true, Nodes: 3}
		if seed%5 >= 3 {
			options.Nodes, options.Settings = 4, []string{"replace-after=5s"}
		}
		load := recorder.Load{Seed: seed, Reconcile: true, Stock: seed >= firstStockSeed, Ordering: seed >= firstOrderingSeed}
		r := &torture{run: startWith(t, options, load), twoSites: options.NoWitness}
		r.Alarms.Allow(cause.Outages | cause.Blackout) // The lanes may add up to those in any round.
		r.restarts = map[pb.Region]*restarts{east: {}, west: {}}
		defer func() {
			if t.Failed() {
				t.Logf("to repeat it: make torture MODE=%s SEED=%d DURATION=%v", mode, seed, roundLength)
			}
		}()
		// One node leads most shards or all, so one that is drawn often leads none.
		aimed := seed%3 == 1
		lanes := []func(*lane){r.link, r.partition, r.operator, r.machines(east, seed, aimed), r.machines(west, seed/2, aimed)}
		if !r.twoSites {
			lanes = append(lanes, r.witness)
		}
		var running sync.WaitGroup
		for i, fault := range lanes {
			running.Go(func() {
				for l := (&lane{Rand: rand.New(rand.NewPCG(seed, uint64(i))), left: roundLength}); l.left > 0; {
					fault(l)
				}
			})
		}
		running.Wait()
		t.Logf("that the faults may call for an operator is %v", r.mayNeedWord())
		if r.mayNeedWord() {
			r.Alarms.Allow(cause.Word)
			attend(t, r.cluster)
		}
		if report := r.finish(); report.Lost > 0 {
			t.Errorf("no majority of disks was lost: %v", report)
		}
	})
}

type lane struct {
	*rand.Rand
	left time.Duration
}

// wait sleeps for a random time between two bounds, in seconds, or until the round ends.
func (l *lane) wait(least, most float64) {
	d := time.Duration((least + l.Float64()*(most-least)) * float64(time.Second))
	time.Sleep(min(d, l.left))
	l.left -= d
}

// hold lets a fault last, as often for less than a lease as for more, and then undoes it.
func (l *lane) hold(undo func()) {
	if l.IntN(2) == 0 {
		l.wait(0.05, 3)
	} else {
		l.wait(4, 13)
	}
	undo()
}

func (l *lane) region() pb.Region { return regions[l.IntN(2)] }

type torture struct {
	*run
	twoSites bool
	restarts map[pb.Region]*restarts
	// disaster is held while a whole region is down, so that an operator's word about it stays true.
	disaster sync.Mutex
}

func (r *torture) link(l *lane) {
	l.wait(2, 12)
	region := l.region()
	switch n := l.IntN(10); {
	case n < 2:
		l.hold(r.block(region.Name(), region.Other().Name()))
	case n < 4:
		for range 3 + l.IntN(8) {
			heal := r.cut()
			l.wait(0.02, 1)
			heal()
			l.wait(0.02, 0.5)
		}
	case n < 7 && !r.twoSites:
		l.hold(r.isolate(region.Name()))
	default:
		l.hold(r.cut())
	}
}

// partition blocks some of the paths between the nodes of one region.
func (r *torture) partition(l *lane) {
	l.wait(5, 20)
	nodes := r.nodes(l.region().Name())
	var heals []func()
	for range 1 + l.IntN(3) {
		pair := l.Perm(len(nodes))
		heals = append(heals, r.block(nodes[pair[0]], nodes[pair[1]]))
		if l.IntN(2) == 0 {
			heals = append(heals, r.block(nodes[pair[1]], nodes[pair[0]]))
		}
	}
	l.hold(together(heals...))
}

func (r *torture) witness(l *lane) {
	l.wait(8, 30)
	if l.IntN(3) == 0 {
		l.hold(r.pause("witness"))
	} else {
		l.hold(r.kill("witness"))
	}
}

// operator gives orders that are always safe, and does not care whether they are carried out.
func (r *torture) operator(l *lane) {
	l.wait(0.3, 3)
	to := l.region()
	var request *pb.Request
	switch n := l.IntN(30); {
	case n == 0 && !r.twoSites:
		request = failover(to)
	case n < 8:
		request = failback(to)
	default:
		request = move(to, fmt.Sprint("shop-", l.IntN(1+l.IntN(loadTenants))))
	}
	r.Ask(to.Other(), request)
}

// machines harms a region's processes. Only one of its nodes ever loses its disk, so that no write may be lost.
// If it is aimed, the node that it kills or pauses is a leader.
func (r *torture) machines(region pb.Region, seed uint64, aimed bool) func(*lane) {
	nodes := r.nodes(region.Name())
	fragile := nodes[seed%uint64(len(nodes))]
	r.saveDisks(fragile)
	r.watchRestarts(region)
	kill := r.noted(region, false, r.kill)
	wipe := r.noted(region, true, r.wipe)
	rollBack := r.noted(region, true, r.rollBack)
	return func(l *lane) {
		l.wait(2, 10)
		node := nodes[l.IntN(len(nodes))]
		if aimed {
			node = cmp.Or(leaderIn(r.Ask(region, statusRequest()).Response.GetStatus()), node)
		}
		switch n := l.IntN(20); {
		case n < 5:
			l.hold(kill(node))
		case n < 9:
			l.hold(r.pause(node))
		case n < 11:
			l.hold(wipe(fragile))
		case n < 14:
			l.hold(rollBack(fragile))
		case n < 15:
			r.saveDisks(fragile)
		case n < 16:
			l.hold(together(kill(nodes[0]), kill(nodes[1+l.IntN(2)])))
		case n < 18:
			r.loseRegion(l, region, kill)
		default:
			r.loseRegion(l, region, r.pause)
		}
	}
}

// loseRegion takes a region down. With no witness, an operator then truly confirms that it is.
func (r *torture) loseRegion(l *lane, region pb.Region, down func(string) func()) {
	undo := down(region.Name())
	l.hold(func() {
		if r.twoSites && r.disaster.TryLock() {
			r.confirm(region)
			r.disaster.Unlock()
		}
		undo()
	})
}

// confirm gives the operator's word, if the survivor serves, and waits for the takeover. If that
// is not seen to end, the region will be back too soon and the word may turn out false.
func (r *torture) confirm(down pb.Region) {
	survivor := down.Other()
	if status := r.Ask(survivor, statusRequest()).Response.GetStatus(); status.GetState() != "serving" || status.Deposed.Valid() {
		return
	}
	operation := r.Ask(survivor, confirmDown(down)).Response.GetOperation()
	for tries := 0; operation != nil && tries < 100; tries++ {
		if r.Ask(survivor, operationRequest(operation.Id)).Response.GetOperation().GetState() == "done" {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	r.Fault(history.FalseWord, "")
}
