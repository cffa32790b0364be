package simulation

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Random runs seldom give two of the checks anything to judge. These scripts do so every time.

// scripted puts a seed's cluster through a script whose fault is East's, and judges it as any run.
func scripted(t *testing.T, seed uint64, vouchAfter time.Duration, script func(*fault)) *run {
	r := drawRun(seed, slog.DiscardHandler)
	r.vouchAfter = vouchAfter
	r.logRetention, r.logBudgetBytes = time.Hour, 1<<30
	result := r.through(func() {
		r.clients.start()
		r.world.Run(time.Second)
		script(&fault{run: r, kind: "lose_region_disks", rand: rand.New(rand.NewPCG(seed, 1090)), region: pb.East})
		r.calmDown()
	})
	if result.Err != nil {
		t.Fatalf("seed %d: %s\n%v", seed, result.Setting, result.Err)
	}
	return r
}

func (f *fault) copyDisks() {
	for _, p := range f.nodes[f.region] {
		p.backUp(f.world.Now())
	}
}

// The word is false, and the writes of the cut are gone. A loss must be listed for them.
func TestDisksThatAreRestoredUnderTheStandingWord(t *testing.T) {
	t.Parallel()
	for i := range max(*seeds/5, 1) {
		scripted(t, *from+i, time.Second, func(east *fault) {
			east.impairUntilCalm(impairment{on: link, loss: 1})
			east.world.Run(time.Second)
			east.copyDisks()
			east.world.Run(5 * time.Second)
			east.swapRegionDisks(false)
			east.network.calm()
		})
	}
}

// takeOverOnOlderDisks has both regions go back, and East, which goes further, take over.
func takeOverOnOlderDisks(east *fault) {
	west := &fault{run: east.run, kind: east.kind, rand: east.rand, region: pb.West, lasts: 40 * time.Second}
	east.copyDisks()
	east.world.Run(10 * time.Second)
	west.copyDisks()
	west.swapRegionDisks(false)
	east.swapRegionDisks(false)
	east.awaitRecovery("East's takeover", func() error {
		tenants, err := east.clients.tenants(pb.East)
		return cmp.Or(err, east.clients.writeEach(tenants, func(*pb.Tenant) pb.Region { return pb.East }))
	})
}

// They must reach the ledger. The record is then changed to say that they did not, which the check must notice.
func TestBothWritesThatOnlyTheDeposedRegionKept(t *testing.T) {
	t.Parallel()
	noticed := false
	for i := range max(*seeds/5, 1) {
		r := scripted(t, *from+i, 0, takeOverOnOlderDisks)
		for _, call := range r.history.Calls {
			if call.Final && call.Code() == pb.Code_CODE_STRANDED {
				call.Response.GetError().Code = pb.Code_CODE_LOST
			}
		}
		r.checkBothWrites()
		noticed = noticed || len(r.errs) > 0
	}
	if !noticed {
		t.Error("the check lets every stranded write be lost")
	}
}
