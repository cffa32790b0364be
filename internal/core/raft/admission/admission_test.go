package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

// node is admission in front of a first-come, first-served pipeline, in simulated time.
type node struct {
	*Control
	world      *sim.World
	roundTrip  time.Duration
	perUnit    time.Duration
	free       time.Duration // when the pipeline will have done all that it has
	conditions Conditions
	// The fullest node of the cell has two cores. It spends otherCores on reads, and costFactor times what the pipeline does.
	otherCores float64
	busy       time.Duration // lately
	readsQueue bool
}

const costFactor = 2

const (
	capacity  = 40_000
	roundTrip = 3 * time.Millisecond
)

func newNode() *node {
	n := &node{world: sim.NewWorld(1), roundTrip: roundTrip, perUnit: time.Second / capacity}
	n.Control = New(n.world.Start("node", machine.Peer{Site: machine.East}, 0), func() Conditions { return n.conditions })
	n.conditions.SpareCores = 2
	machine.Every(n.m, period, func() {
		spare := max(0, 2-n.otherCores-costFactor*float64(n.busy)/float64(period))
		n.conditions.SpareCores, n.busy = (n.conditions.SpareCores+spare)/2, 0
		if n.readsQueue {
			n.conditions.SpareCores = -1
		}
	})
	return n
}

func (n *node) work(cost Cost, done func()) {
	now := n.world.Now()
	n.free = max(n.free, now) + time.Duration(cost)*n.perUnit
	n.world.After(n.free-now+n.world.Between(n.roundTrip/2, n.roundTrip*3/2), func() {
		n.conditions.Applying += time.Duration(cost) * n.perUnit
		n.busy += time.Duration(cost) * n.perUnit
		done()
	})
}

// traffic is writes that arrive at random, whether or not earlier ones were answered.
type traffic struct {
	perSecond  int
	credential string
	forwarded  bool
	waits      []time.Duration
	shed       int
}

type write struct {
	node    *node
	traffic *traffic
	cost    Cost
	sent    time.Duration
}

func (write) MayRead() int      { return 0 }
func (write) AddsToLag() bool   { return false }
func (w write) Forwarded() bool { return w.traffic.forwarded }
func (w write) Shed()           { w.traffic.shed++ }
func (w write) Admit(p Pass) {
	w.node.work(w.cost, func() {
		w.traffic.waits = append(w.traffic.waits, w.node.world.Now()-w.sent)
		p.End(true)
	})
}

func (n *node) offer(name string, tenants, perSecond int, cost Cost) *traffic {
	t, random := &traffic{perSecond: perSecond}, n.world.Rand
	var send func()
	send = func() {
		if t.perSecond > 0 {
			deadline := n.m.Now().Add(3 * time.Second)
			if t.forwarded {
				deadline = n.m.Now().Add(600 * time.Millisecond)
			}
			n.Write(t.credential, fmt.Sprint(name, random.IntN(tenants)), cost, deadline, write{n, t, cost, n.world.Now()})
			n.world.After(time.Duration(random.ExpFloat64()/float64(t.perSecond)*float64(time.Second)), send)
		}
	}
	send()
	return t
}

// drain keeps some streams waiting for spare capacity, and counts what they get.
func (n *node) drain() *traffic {
	const streams, batch = 8, 80
	t := &traffic{}
	var turn func()
	turn = func() {
		n.Spare.Begin(batch)
		n.work(batch, func() {
			t.waits = append(t.waits, make([]time.Duration, batch)...)
			n.Spare.End(batch, batch*n.perUnit)
		})
		n.Spare.Await(turn)
	}
	for range streams {
		n.Spare.Await(turn)
	}
	return t
}

const measured = 4

// settle lets five seconds pass, and then counts for measured more.
func (n *node) settle(all ...*traffic) {
	n.world.Run(5 * time.Second)
	for _, t := range all {
		t.waits, t.shed = nil, 0
	}
	n.world.Run(measured * time.Second)
}

func (t *traffic) served() int { return len(t.waits) / measured }
func (t *traffic) p99() time.Duration {
	return slices.Sorted(slices.Values(t.waits))[len(t.waits)*99/100]
}

func TestAnOverloadIsShedEarlyAndLeavesNothingBehind(t *testing.T) {
	n := newNode()
	all := n.offer("t", 5000, 3*capacity, 1)
	if n.settle(all); all.served() < capacity*95/100 || all.p99() > 2*(windowTime+shortTimeout) {
		t.Errorf("at three times its capacity the node served %d a second, with a p99 of %v", all.served(), all.p99())
	}
	all.perSecond = capacity / 2
	if n.settle(all); all.shed > 0 || all.p99() > 2*roundTrip {
		t.Errorf("afterwards it shed %d, with a p99 of %v", all.shed, all.p99())
	}
	all.perSecond = 0
	if n.settle(); len(n.writes.tenants) > 0 || n.writes.flying != 0 || n.writes.sweeping {
		t.Errorf("an idle node remembers %d tenants and counts %d as under way", len(n.writes.tenants), n.writes.flying)
	}
}

func TestAStallIsNotAnOverload(t *testing.T) {
	n := newNode()
	all := n.offer("t", 5000, capacity/4, 1)
	n.settle(all)
	n.free += 300 * time.Millisecond
	if n.world.Run(2 * time.Second); all.shed > 0 {
		t.Errorf("%d writes were shed", all.shed)
	}
}

// A node's rounds are slow while it or a follower is short of processor time, as when a region catches up.
func TestSlowRoundsAreNotAnOverload(t *testing.T) {
	n := newNode()
	all := n.offer("t", 5000, capacity/4, 1)
	n.settle(all)
	n.roundTrip = 2 * windowTime
	if n.world.Run(20 * time.Second); all.shed > 0 {
		t.Errorf("%d writes were shed, at a quarter of the node's capacity", all.shed)
	}
	n.roundTrip, all.perSecond = roundTrip, 3*capacity
	if n.settle(all); all.p99() > 2*(windowTime+shortTimeout) {
		t.Errorf("in an overload that followed, the p99 was %v", all.p99())
	}
}

func TestSlowRoundsDoNotCapTheBusiestTenant(t *testing.T) {
	n := newNode()
	others, busiest := n.offer("t", 5000, capacity/4, 1), n.offer("busiest", 1, capacity/8, 1)
	n.settle(others, busiest)
	n.roundTrip = 2 * windowTime
	n.settle(others, busiest)
	if busiest.shed > 0 || busiest.p99() > 2*others.p99() {
		t.Errorf("%d of its writes were shed, and its p99 was %v beside %v", busiest.shed, busiest.p99(), others.p99())
	}
}

// A leader whose host withholds its cores takes that long, and the busiest tenant has two fifths of its cell's writes.
func TestVerySlowRoundsDoNotCapTheBusiestTenant(t *testing.T) {
	n := newNode()
	others, busiest := n.offer("t", 5000, 3700, 1), n.offer("busiest", 1, 2500, 1)
	n.settle(others, busiest)
	n.roundTrip = 5 * windowTime
	n.settle()
	n.settle(others, busiest)
	if busiest.shed > 0 || busiest.p99() > 2*others.p99() {
		t.Errorf("%d of its writes were shed, and its p99 was %v beside %v", busiest.shed, busiest.p99(), others.p99())
	}
}

// A takeover lets the writes of several seconds arrive within one. The busiest tenant has a tenth of them.
func TestTheBurstAfterATakeoverIsNotShed(t *testing.T) {
	n := newNode()
	steady := n.offer("t", 5000, capacity/4, 1)
	n.settle(steady)
	burst, busiest := n.offer("waited", 5000, capacity*3/2, 1), n.offer("busiest", 1, capacity/6, 1)
	n.world.Run(time.Second)
	burst.perSecond, busiest.perSecond = 0, 0
	if n.world.Run(5 * time.Second); steady.shed+burst.shed+busiest.shed > 0 {
		t.Errorf("%d steady writes were shed, %d of the burst, and %d of the busiest tenant", steady.shed, burst.shed, busiest.shed)
	}
}

// costlyWrite has the cost of a small write, and then reads the most that one may.
type costlyWrite struct{ write }

func (costlyWrite) MayRead() int { return 24 << 20 }

func (w costlyWrite) Admit(p Pass) {
	const read = 24 << 20
	w.node.work(capacity/100, func() {
		w.traffic.waits = append(w.traffic.waits, 0)
		p.Settle(read)
		p.End(false)
	})
}

func TestFewCostlyWritesGoBeforeAnyIsPaidFor(t *testing.T) {
	n := newNode()
	n.free = time.Hour
	for range 100 {
		n.Write("hog", "hog", 1, n.m.Now().Add(3*time.Second), costlyWrite{write{node: n, traffic: &traffic{}}})
	}
	if n.world.Run(time.Second); n.writes.waiting != 98 {
		t.Errorf("%d of 100 were proposed", 100-n.writes.waiting)
	}
}

func TestATenantPaysAfterwardsForWhatItsWritesRead(t *testing.T) {
	n := newNode()
	others, hog := n.offer("t", 1000, 1000, 1), &traffic{}
	var send func()
	send = func() {
		n.Write("", "hog", 24, n.m.Now().Add(3*time.Second), costlyWrite{write{node: n, traffic: hog}})
		n.world.After(time.Millisecond, send)
	}
	send()
	if n.settle(others, hog); others.shed > 0 || others.p99() > 20*time.Millisecond || hog.served() < 5 {
		t.Errorf("the others' p99 was %v, and %d were shed; the hog was served %d a second", others.p99(), others.shed, hog.served())
	}
}

func TestACredentialGainsNothingBySpreadingCostlyWritesOverTenants(t *testing.T) {
	n := newNode()
	others, hog := n.offer("t", 1000, 1000, 1), &traffic{}
	var send func()
	send = func() {
		n.Write("importer", fmt.Sprint("hog", n.world.Rand.IntN(500)), 24, n.m.Now().Add(3*time.Second), costlyWrite{write{node: n, traffic: hog}})
		n.world.After(time.Millisecond, send)
	}
	send()
	own := n.offer("own", 100, 100, 1)
	own.credential = "importer"
	n.settle(others, own, hog)
	for name, small := range map[string]*traffic{"the others'": others, "its own small writes'": own} {
		if small.shed > 0 || small.p99() > 30*time.Millisecond || hog.served() < 5 {
			t.Errorf("%s p99 was %v, and %d were shed; the hog was served %d a second", name, small.p99(), small.shed, hog.served())
		}
	}
}

func TestWritesAreShedWhenNoTurnComes(t *testing.T) {
	n := newNode()
	n.free = time.Hour
	all := n.offer("t", 5000, 1000, 1)
	if n.settle(all); all.shed < 1000*measured*9/10 {
		t.Errorf("only %d writes were refused", all.shed)
	}
}

func TestOneTenantAloneHasTheWholeNode(t *testing.T) {
	n := newNode()
	hog := n.offer("hog", 1, capacity*9/10, 1)
	if n.settle(hog); hog.shed > 0 || hog.served() < capacity*85/100 {
		t.Errorf("it was served %d a second, and %d were shed", hog.served(), hog.shed)
	}
}

func TestABusyTenantIsNotBlamedForWhatItDidNotDo(t *testing.T) {
	n := newNode()
	n.offer("t", 1000, capacity/20, 1)
	n.settle()
	busy := n.offer("busy", 1, capacity/4, 1)
	n.roundTrip = 5 * roundTrip // its reads, say
	n.free += 200 * time.Millisecond
	if n.settle(busy); busy.shed > 0 || busy.p99() > 2*n.roundTrip {
		t.Errorf("its p99 was %v, and %d were shed", busy.p99(), busy.shed)
	}
}

func TestAFloodCannotFillASlowNode(t *testing.T) {
	n := newNode()
	n.perUnit = time.Second / (assuredPace * 3 / 4)
	others := n.offer("t", 1000, 1000, 1)
	n.settle()
	n.offer("hog", 1, capacity, 1)
	if n.settle(others); others.shed > 0 || others.p99() > windowTime {
		t.Errorf("the others' p99 was %v, and %d were shed", others.p99(), others.shed)
	}
}

func TestOthersHardlyFeelWhatUsesSpareCapacity(t *testing.T) {
	for name, start := range map[string]func(*node) *traffic{
		"a flood":      func(n *node) *traffic { return n.offer("hog", 1, 2*capacity, 1) },
		"bulk imports": func(n *node) *traffic { return n.offer("hog", 4, 2*capacity/100, 100) },
		"a drain":      (*node).drain,
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode()
			others := n.offer("t", 1000, capacity/10, 1)
			n.settle(others)
			usual := others.p99()
			start(n)
			n.settle(others)
			if others.shed > 0 || others.p99() > 2*usual {
				t.Errorf("their p99 went from %v to %v, and %d were shed", usual, others.p99(), others.shed)
			}
			if n.capacity < capacity/2 {
				t.Errorf("the node did only %.0f a second in all", n.capacity)
			}
		})
	}
}

func TestAWriteWaitsBehindOneShareOfADrainAtMost(t *testing.T) {
	n := newNode()
	n.perUnit = 8 * time.Microsecond // as measured: an entry is cheaper to apply than a write is to make
	others := n.offer("t", 1000, capacity/10, 1)
	n.settle(others)
	usual, drain := others.p99(), n.drain()
	if n.settle(others, drain); others.shed > 0 || others.p99() > usual*3/2 {
		t.Errorf("their p99 went from %v to %v, and %d were shed", usual, others.p99(), others.shed)
	}
	if drain.served() < capacity {
		t.Errorf("it drained %d a second", drain.served())
	}
}

func TestADrainLeavesOverHalfOfWhatClientsLeaveHoweverLongARoundTakes(t *testing.T) {
	for _, round := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
		for _, left := range []float64{0.4, 1, 1.6} {
			n := newNode()
			n.perUnit, n.roundTrip, n.otherCores = 3*time.Microsecond, round, 2-left
			n.offer("t", 1000, capacity/10, 1)
			drain := n.drain()
			n.settle(drain)
			if took := costFactor * float64(drain.served()) * n.perUnit.Seconds(); took < 0.2*left || took > 0.45*left {
				t.Errorf("with rounds of %v it took %.2f of the %.1f cores that were left", round, took, left)
			}
		}
	}
}

func TestADrainInAFullCellGoesOnSlowly(t *testing.T) {
	n := newNode()
	n.perUnit, n.otherCores = 3*time.Microsecond, 2
	n.offer("t", 1000, capacity/10, 1)
	drain := n.drain()
	if n.settle(drain); drain.served() < assuredSparePace*9/10 || drain.served() > assuredSparePace*11/10 {
		t.Errorf("it drained %d a second", drain.served())
	}
}

func TestADrainStandsBackWhileReadsQueueAndThenGoesOn(t *testing.T) {
	n := newNode()
	n.perUnit, n.otherCores = 3*time.Microsecond, 2
	drain := n.drain()
	n.readsQueue = true
	const slowest = assuredSparePace / hardestRestraint
	if n.settle(drain); drain.served() < slowest*9/10 || drain.served() > slowest*11/10 {
		t.Errorf("it drained %d a second", drain.served())
	}
	n.readsQueue, n.conditions.SpareCores = false, 0
	n.world.Run(2 * restraintHalfLife)
	if n.settle(drain); drain.served() < assuredSparePace {
		t.Errorf("afterwards it drained %d a second", drain.served())
	}
}

func TestADrainStandsBackBeforeWritesAreShed(t *testing.T) {
	n := newNode()
	others := n.offer("t", 5000, capacity*9/10, 1)
	n.settle(others)
	n.drain()
	if n.settle(others); others.shed > 0 || others.served() < capacity*88/100 {
		t.Errorf("it served %d a second, and shed %d", others.served(), others.shed)
	}
}

// The steps of a replay are cut to the room, and each shard has one under way.
func TestStepsAreShortAndKeepThePaceHoweverLongARoundTakes(t *testing.T) {
	for _, round := range []time.Duration{4 * time.Millisecond, 30 * time.Millisecond} {
		n := newNode()
		n.perUnit, n.roundTrip = 15*time.Microsecond, round
		n.offer("t", 1000, capacity/40, 1)
		n.settle()
		var done, largest Cost
		var step func()
		step = func() {
			cost := n.Spare.Room()
			n.Spare.Begin(cost)
			n.work(cost, func() {
				done, largest = done+cost, max(largest, cost)
				n.Spare.End(cost, time.Duration(cost)*n.perUnit)
				n.Spare.Await(step)
			})
		}
		for range 8 {
			n.Spare.Await(step)
		}
		n.settle()
		done, largest = 0, 0
		n.world.Run(time.Second)
		if took := time.Duration(largest) * n.perUnit; done < assuredSparePace || took > round*3/4 {
			t.Errorf("with rounds of %v it did %d a second, in steps of up to %v", round, done, took)
		}
	}
}

func TestTheLongestTaskIsNotLeftToFinishAlone(t *testing.T) {
	n := newNode()
	n.otherCores = 2
	n.offer("t", 1000, capacity/10, 1)
	others, longest := n.drain(), &traffic{}
	var step func()
	step = func() {
		n.Spare.Begin(leastShare)
		n.work(leastShare, func() {
			longest.waits = append(longest.waits, make([]time.Duration, leastShare)...)
			n.Spare.End(leastShare, time.Duration(leastShare)*n.perUnit)
			n.Spare.AwaitAhead(step)
		})
	}
	n.Spare.AwaitAhead(step)
	if n.settle(others, longest); longest.served() < others.served()/3 {
		t.Errorf("it got %d a second, and eight others %d", longest.served(), others.served())
	}
}

func TestADrainYieldsToAStrainedStoreButNeverStops(t *testing.T) {
	n := newNode()
	drain := n.drain()
	if n.settle(drain); drain.served() < capacity*95/100 {
		t.Errorf("an idle node drained %d a second", drain.served())
	}
	n.conditions.Strained = true
	if n.settle(drain); drain.served() < capacity/8 || drain.served() > capacity/2 {
		t.Errorf("a strained node drained %d a second", drain.served())
	}
}

// Clients that are slower than they once were, for reasons of their own, must not be taken for a drain's victims.
func TestADrainIsNotBlamedForWhatItDidNotDo(t *testing.T) {
	n := newNode()
	n.offer("t", 1000, capacity/10, 1)
	n.settle()
	n.roundTrip *= 3
	drain := n.drain()
	if n.settle(drain); drain.served() < capacity/3 {
		t.Errorf("it drained %d a second", drain.served())
	}
}

// Each client's write spends 200 µs of its shard's time waiting for the disk.
func TestADrainIsNotBlamedForWritesThatWaitForTheDisk(t *testing.T) {
	n := newNode()
	n.perUnit = 8 * time.Microsecond
	n.offer("t", 1000, capacity/4, 1)
	machine.Every(n.m, time.Millisecond, func() { n.conditions.Applying += 2 * time.Millisecond })
	drain := n.drain()
	if n.settle(drain); drain.served() < capacity {
		t.Errorf("it drained %d a second", drain.served())
	}
}

func TestTheQuietOfACutIsNotWhatAnImportIsHeldTo(t *testing.T) {
	n := newNode()
	n.offer("t", 1000, capacity/10, 1)
	n.settle()
	n.conditions.Cut, n.roundTrip = true, roundTrip/2
	n.settle()
	n.conditions.Cut, n.roundTrip = false, roundTrip
	const records = 80
	imports := n.offer("hog", 4, capacity/records, records)
	if n.settle(imports); imports.served()*records < capacity/3 {
		t.Errorf("%d records were imported a second", imports.served()*records)
	}
}

func TestALargeWriteDoesNotWaitBehindADrain(t *testing.T) {
	n := newNode()
	n.conditions.Strained = true
	n.drain()
	large := n.offer("t", 10, 5, 2*allowance)
	if n.settle(large); large.shed > 0 || large.p99() > 125*time.Millisecond {
		t.Errorf("their p99 was %v, and %d were shed", large.p99(), large.shed)
	}
}

func TestACredentialThatFloodsManyTenantsHasNoOtherShed(t *testing.T) {
	n := newNode()
	flood, neighbour := n.offer("many", 40_000, 3*capacity, 1), n.offer("neighbour", 1, 100, 1)
	flood.credential, neighbour.credential = "importer", "shop"
	n.settle(flood, neighbour)
	if neighbour.shed > 0 || flood.shed == 0 || flood.served() < capacity*9/10 {
		t.Errorf("%d of the neighbour's writes were shed; of the flood's, %d were shed and %d served a second", neighbour.shed, flood.shed, flood.served())
	}
}

func TestAnImportHoldsUpNoSmallWriteOfItsOwnTenant(t *testing.T) {
	n := newNode()
	buyers := n.offer("t", 4, capacity/10, 1)
	n.settle(buyers)
	usual := buyers.p99()
	n.offer("t", 4, 2*capacity/100, 100)
	if n.settle(buyers); buyers.shed > 0 || buyers.p99() > 2*usual {
		t.Errorf("their p99 went from %v to %v, and %d were shed", usual, buyers.p99(), buyers.shed)
	}
}

func TestAModestImportIsNotBlamedForWhatItDidNotDo(t *testing.T) {
	n := newNode()
	n.perUnit = 5 * time.Microsecond
	n.offer("t", 1000, 2000, 1)
	n.settle()
	n.roundTrip *= 3
	imports := n.offer("importer", 12, 30, 270)
	if n.settle(imports); imports.shed > 0 || imports.p99() > 4*n.roundTrip {
		t.Errorf("its p99 was %v, and %d were shed", imports.p99(), imports.shed)
	}
}

func TestADrainYieldsToTheOtherRegionsClients(t *testing.T) {
	n := newNode()
	n.roundTrip = 20 * time.Millisecond // so that the window limits the drain, and the pipeline does not
	n.otherCores = 2
	drain, writing := n.drain(), true
	var live func()
	live = func() {
		if writing {
			n.Live.Begin(64)
			n.work(64, func() { n.Live.End(64, 0) })
			n.world.After(200*time.Millisecond, live)
		}
	}
	live()
	n.settle(drain)
	yielding := drain.served()
	writing = false
	if n.settle(drain); yielding < capacity/8 || yielding > drain.served()/2 {
		t.Errorf("it drained %d a second beside their writes, and %d once they had stopped", yielding, drain.served())
	}
}

func TestANodeWithNoClientsUsesItsIdleCoresHoweverLongARoundTakes(t *testing.T) {
	n := newNode()
	n.perUnit, n.roundTrip = 10*time.Microsecond, 50*time.Millisecond
	drain := n.drain()
	machine.Every(n.m, 200*time.Millisecond, func() {
		n.Live.Begin(64)
		n.work(64, func() { n.Live.End(64, 0) })
	})
	if n.settle(drain); drain.served() < 50_000 {
		t.Errorf("it drained %d a second", drain.served())
	}
}

func TestACredentialGainsNothingBySpreadingBulkCommitsOverTenants(t *testing.T) {
	n := newNode()
	hog, neighbour := n.offer("hog", 3000, 2000, 1000), n.offer("shop", 5, 5, 100)
	hog.credential = "hog"
	if n.settle(hog, neighbour); neighbour.shed > 0 || neighbour.served() < 3 {
		t.Errorf("%d of the neighbour's bulk commits were shed, and %d a second served", neighbour.shed, neighbour.served())
	}
}

func TestACredentialThatFloodsATenantHoldsUpNoOtherCredentialThere(t *testing.T) {
	n := newNode()
	flood, neighbour := n.offer("shared", 4, 3*capacity, 1), n.offer("shared", 4, 100, 1)
	flood.credential, neighbour.credential = "importer", "shop"
	if n.settle(flood, neighbour); neighbour.shed > 0 || flood.shed == 0 || neighbour.p99() > 2*windowTime {
		t.Errorf("%d of the neighbour's writes were shed, and %d of the flood's; the neighbour's p99 was %v", neighbour.shed, flood.shed, neighbour.p99())
	}
}

func TestACredentialsCostlyWritesHoldUpNoOtherCredentialOfTheirTenant(t *testing.T) {
	n := newNode()
	neighbour := n.offer("shared", 1, 100, 1)
	var send func()
	send = func() {
		n.Write("importer", "shared0", 24, n.m.Now().Add(3*time.Second), costlyWrite{write{node: n, traffic: &traffic{}}})
		n.world.After(time.Millisecond, send)
	}
	send()
	if n.settle(neighbour); neighbour.shed > 0 || neighbour.p99() > 30*time.Millisecond {
		t.Errorf("%d of the neighbour's writes were shed, and %d served a second", neighbour.shed, neighbour.served())
	}
}

func TestATenantsFloodInOneRegionStarvesNoneOfItsWritesFromTheOther(t *testing.T) {
	for _, floodIsForwarded := range []bool{false, true} {
		n := newNode()
		flood, few := n.offer("shop", 1, 2*capacity, 1), n.offer("shop", 1, 100, 1)
		flood.forwarded, few.forwarded = floodIsForwarded, !floodIsForwarded
		n.settle(flood, few)
		if few.shed > 0 || len(few.waits) == 0 || flood.shed == 0 {
			t.Errorf("forwarded: %t; %d were made and %d shed, and %d of the flood were shed",
				few.forwarded, len(few.waits), few.shed, flood.shed)
		}
	}
}

func TestTwoLargeStepsGoAtOnceOnlyOnANodeWithNoClientsAndCoresToSpare(t *testing.T) {
	for name, test := range map[string]struct {
		otherCores   float64
		writes, want int
	}{"idle": {want: 2}, "full": {otherCores: 2, want: 1}, "with clients": {writes: 1000, want: 1}} {
		n := newNode()
		n.otherCores = test.otherCores
		n.offer("t", 1000, test.writes, 1)
		n.settle()
		n.finish(0) // for a review
		begun := 0
		for range 3 {
			n.Spare.Await(func() {
				n.Spare.Begin(4 * unprovenShare)
				begun++
			})
		}
		if n.world.Run(2 * longestRest); begun != test.want {
			t.Errorf("%s: %d steps are under way", name, begun)
		}
	}
}

// Idle cores widen a drain's window. The other region's entries wait behind that, and so do its `safe` and `both` writes.
// The bound is the four windows that an idle core adds.
func TestADrainOnIdleCoresHoldsUpTheOtherRegionsWritesForAMomentAtMost(t *testing.T) {
	for _, round := range []time.Duration{3 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		for _, idle := range []float64{0.5, 1, 2} {
			n := newNode()
			n.roundTrip, n.otherCores = round, 2-idle
			drain, theirs := n.drain(), &traffic{}
			machine.Every(n.m, 50*time.Millisecond, func() {
				sent := n.world.Now()
				n.Live.Begin(64)
				n.work(64, func() {
					n.Live.End(64, 0)
					theirs.waits = append(theirs.waits, n.world.Now()-sent)
				})
			})
			n.settle(drain, theirs)
			if added := theirs.p99() - round*3/2; added > 160*time.Millisecond || drain.served() < capacity/8 {
				t.Errorf("with rounds of %v and %.1f idle cores, it added %v to their writes, and drained %d a second",
					round, idle, added, drain.served())
			}
		}
	}
}
