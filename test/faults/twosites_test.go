package faults

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/recorder"
	"tidewell.dev/homeport/test/releases"
)

var twoSites = local.Options{NoWitness: true}

func TestTwoSitesFailOverOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "frozen"} {
		t.Run(name, func(t *testing.T) {
			r := start(t, twoSites)
			last, heal := r.strand(east)
			undo := disasters[name](r, "east")
			outlastLease()
			r.refusal(west, failover(east), pb.Code_CODE_CONFLICT)
			r.refusedByAll(west, r.newWrite(eastShop))
			r.operate(west, confirmDown(east))
			r.writesAll(west, allTenants(east)...)

			undo() // while still cut off
			r.state(east, "fenced")
			r.refusedByAll(east, r.newWrite(eastShop))
			r.traffic(west)
			heal()
			r.returnAndFailBack(east)
			r.finishAfter(1)
			r.requireStranded(eastShop, last)
		})
	}
}

func TestFalseConfirmDown(t *testing.T) {
	r := start(t, twoSites)
	heal := r.cut()
	reconciled := r.Fault(history.FalseWord, "")
	r.operate(west, confirmDown(east))
	r.writesAll(west, allTenants(east)...)
	doomed := r.write(east, eastShop) // P2 is broken, as the documents say
	r.traffic(east, west)
	heal()
	r.settled()
	reconciled()
	if report := r.finishAfter(1); report.Excused == 0 {
		t.Error("the checker did not see two writers")
	}
	r.requireStranded(eastShop, doomed)
}

func TestEachSideTakesOverFromTheOther(t *testing.T) {
	r := startWith(t, twoSites, recorder.Load{Seed: 1, Reconcile: true})
	heal := r.cut()
	reconciled := r.Fault(history.FalseWord, "")
	revived := r.write(east, eastShop)
	r.operate(west, confirmDown(east))
	r.refusal(west, read(eastShop, "note", revived.Token), pb.Code_CODE_STRANDED) // the checker demands that it was provisional
	r.operate(east, confirmDown(west))
	doomed := map[string]*pb.CommitResponse{}
	for _, shop := range []string{eastShop, westShop} {
		r.write(east, shop)
		doomed[shop] = r.write(west, shop)
	}
	r.traffic(east, west)
	heal()
	r.settled()
	reconciled()

	for shop, last := range doomed { // East wins a tie
		if next := r.write(west, shop); next.Epoch <= last.Epoch || next.Epoch%2 != 1 {
			t.Errorf("after West's %v and the heal came %v", last, next)
		}
		r.requireStranded(shop, last)
	}
	r.finish()
}

func TestATenantCreatedOnBothSidesOfACut(t *testing.T) {
	t.Parallel()
	const tenants = 16
	t.Run("is refused by both", func(t *testing.T) {
		r := start(t, twoSites)
		r.cut()
		r.linkDown(east)
		r.linkDown(west)
		for i := range tenants {
			name := fmt.Sprint("twin-", i)
			for _, region := range regions {
				call := r.Ask(region, creation(name, region))
				if call.Code() != pb.Code_CODE_OWNER_UNREACHABLE || !call.NotApplied() {
					t.Fatalf("a creation in a cut was not refused: %v", call)
				}
			}
		}
		r.finishUnharmed()
	})
	t.Run("before the upgrade, has one history after a takeover", func(t *testing.T) {
		t.Parallel()
		r := startOn(t, releases.StartBeforeUpgrade(t, twoSites), recorder.Load{Seed: 1})
		r.cut()
		r.linkDown(east)
		doomed := map[string]*pb.CommitResponse{}
		for i := range tenants {
			if name := fmt.Sprint("twin-", i); r.Ask(east, creation(name, east)).OK() {
				doomed[name] = r.write(east, name)
			}
		}
		if len(doomed) == 0 {
			t.Fatal("East could create no tenant")
		}
		r.kill("east")
		r.operate(west, confirmDown(east))
		for name := range doomed {
			r.must(west, creation(name, east))
			r.owner(west, name, east, west)
			if first := r.write(west, name); first.Seq != 1 {
				t.Errorf("the first write to %s in West is %v", name, first)
			}
		}
		r.finishAfter(1)
		for name, write := range doomed {
			r.requireStranded(name, write)
		}
		if takeover := r.takeovers(east)[0]; takeover.UndoneCreations < uint64(len(doomed)) {
			t.Errorf("%d creations were undone, and the takeover says %v", len(doomed), takeover)
		}
	})
}
