package gate

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
)

func await(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

// begin returns a turn that has a slot.
func begin(g *Gate, kind Kind, credential string) *Turn {
	turn := g.NewTurn(nil)
	turn.Begin(kind, quota.AccountOf(credential, ""))
	return turn
}

func TestAFreeSlotGoesToWhoeverHasUsedLeast(t *testing.T) {
	usage := &quota.Usage{}
	usage.Charge(quota.AccountOf("busy", ""), 20*time.Millisecond)
	usage.Charge(quota.AccountOf("hog", ""), 100*time.Millisecond)
	g := New(usage, 1, 1)
	holder, served := begin(g, Reading, "holder"), make(chan string)
	for i, credential := range []string{"hog", "busy", "quiet"} {
		go func() {
			defer begin(g, Reading, credential).End()
			served <- credential
		}()
		await(func() bool { return g.Waiting(Reading) == i+1 })
	}
	holder.ChargeTo(quota.AccountOf("hog", "")) // A slow machine must not make the others' use be forgotten.
	holder.End()
	if first := <-served; first != "quiet" {
		t.Errorf("%s went first", first)
	}
	if rest := []string{<-served, <-served}; !slices.Contains(rest, "hog") {
		t.Errorf("the rest were %v", rest)
	}
}

func TestAQuotaAccountMayHaveAllThatNobodyElseWants(t *testing.T) {
	usage := &quota.Usage{}
	usage.Charge(quota.AccountOf("hog", ""), time.Hour)
	g := New(usage, 8, 32)
	for range 7 {
		if !g.NewTurn(nil).tryBegin(Reading, quota.AccountOf("hog", "")) {
			t.Fatal("it waits beside a free slot")
		}
	}
}

func TestMoreProcessorsSeatThoseWhoWaitAndFewerSeatNoMore(t *testing.T) {
	g, shop := New(&quota.Usage{}, 2, 2), quota.AccountOf("shop", "")
	for range 6 {
		g.NewTurn(nil).tryBegin(Reading, shop)
	}
	if g.Resize(8, 32); g.Holding(Reading) != 6 {
		t.Errorf("%d of 6 reads have a slot on eight processors", g.Holding(Reading))
	}
	if g.Resize(2, 2); g.NewTurn(nil).tryBegin(Reading, shop) {
		t.Error("a seventh got one on two")
	}
}

func TestStrangersWaitWhileCallersDoNot(t *testing.T) {
	g := New(&quota.Usage{}, 4, 16)
	begin(g, Stranger, "one")
	if g.NewTurn(nil).tryBegin(Stranger, quota.AccountOf("another", "")) || !g.NewTurn(nil).tryBegin(Serving, quota.AccountOf("shop", "")) {
		t.Error("a second stranger got a slot, or a caller got none")
	}
}

func TestReadsThatAreStuckLeaveASlotAndAreNotAddedTo(t *testing.T) {
	const reads = 4
	g, reading := New(&quota.Usage{}, 1000, reads), atomic.Int64{}
	for i := range 3 * reads {
		go func() {
			begin(g, Reading, fmt.Sprint(i))
			reading.Add(1)
		}()
	}
	await(func() bool { return g.Waiting(Reading) == 2*reads })
	time.Sleep(2 * stuckTurn)
	if turn := begin(g, Serving, "operator"); turn.TryReading() || reading.Load() > reads {
		t.Errorf("%d reads are under way, or another went ahead of those that wait", reading.Load())
	}
}

func TestAGateTellsOfReadsThatKeepWaiting(t *testing.T) {
	g := New(&quota.Usage{}, 1000, 1)
	first := begin(g, Reading, "first")
	go func() { begin(g, Reading, "second").End() }()
	await(g.ReadsQueue)
	first.End()
	await(func() bool { return !g.ReadsQueue() })
}

func TestSlotsAreAddedWhileTheirHoldersWaitForTheDisk(t *testing.T) {
	const reads = 16
	g := New(&quota.Usage{}, 3, reads)
	var all sync.WaitGroup
	for range reads {
		all.Go(func() { begin(g, Reading, "shop") })
	}
	all.Wait()
}

func TestATurnThatNeverEndsLosesItsSlotAndIsPaidFor(t *testing.T) {
	usage := &quota.Usage{}
	g := New(usage, 1, 1)
	begin(g, Stranger, "stuck")
	begin(g, Stranger, "next")
	if !usage.Less(quota.AccountOf("next", ""), quota.AccountOf("stuck", "")) {
		t.Error("it was free")
	}
}

// If a turn that computes lost its slot as a stuck one does, another would start every 20 ms, and each would slow the rest.
func TestATurnThatKeepsAThreadBusyKeepsItsSlot(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	g := New(&quota.Usage{}, 2, 1)
	holder, began := begin(g, Stranger, "one"), time.Now()
	defer holder.End()
	g.NewTurn(nil).tryBegin(Stranger, quota.AccountOf("another", ""))
	for time.Since(began) < 5*stuckTurn {
	}
	if g.Waiting(Stranger) == 0 && time.Since(began) < longestTurn {
		t.Error("a second stranger got a slot")
	}
}

// Slots were added for reads that waited for the disk. The disk then hangs, and the node's other work keeps its processors busy.
func TestReadsThatAreStuckLeaveASlotThoughNoProcessorIsIdle(t *testing.T) {
	const reads = 8
	g := New(&quota.Usage{}, 2, reads)
	for range reads {
		begin(g, Reading, "shop")
	}
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	for range 4 {
		busy.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	g.NewTurn(nil).tryBegin(Reading, quota.AccountOf("shop", "")) // The gate watches for as long as somebody waits.
	for range 5 {
		time.Sleep(50 * time.Millisecond)
		turn := g.NewTurn(ctx.Done())
		if !turn.Begin(Serving, quota.AccountOf("operator", "")) || ctx.Err() != nil {
			t.Fatal("the operator got no turn")
		}
		turn.End()
	}
}

func TestOneAddressCannotPutItsNewConnectionsBeforeAnothers(t *testing.T) {
	const flood = 100
	g := New(&quota.Usage{}, 1, 1)
	holder, served := begin(g, Stranger, ""), make(chan string, flood+1)
	for i := range flood + 1 {
		address := map[bool]string{true: "flood", false: "operator"}[i < flood]
		go func() {
			turn := g.NewTurnFrom(address, nil)
			turn.Begin(Stranger, quota.AccountOf("", address).Part(uint64(i)))
			served <- address
			time.Sleep(2 * time.Millisecond)
			turn.End()
		}()
		if i >= flood-1 { // The flood comes at once, and the operator behind it.
			await(func() bool { return g.Waiting(Stranger)+len(served) >= i+1 })
		}
	}
	holder.End()
	for range len(served) + flood/2 { // A slow machine's gate may have taken the slot from its holder.
		if <-served == "operator" {
			return
		}
	}
	t.Error("the operator waited for most of the flood")
}

// BenchmarkContendedTurns has more callers than slots, so that every turn passes through the queue.
func BenchmarkContendedTurns(b *testing.B) {
	g := New(&quota.Usage{}, runtime.GOMAXPROCS(0), 2)
	var callers atomic.Uint64
	b.SetParallelism(16)
	b.RunParallel(func(work *testing.PB) {
		turn, account := g.NewTurn(nil), quota.AccountOf("shop", "").Part(callers.Add(1))
		for work.Next() {
			turn.Begin(Serving, account)
			turn.End()
		}
	})
}
