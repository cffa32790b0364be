package faults

import (
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/history"
)

// mustRecover runs the command once, and returns what it said.
func mustRecover(t *testing.T, c *harness.Cluster, flags ...string) string {
	t.Helper()
	said, err := harness.Run(t, append([]string{"recover", "--yes", "--cluster", c.LayoutPath()}, flags...)...)
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	t.Log(said)
	return said
}

func (r *run) mustRecover() string {
	r.t.Helper()
	r.Alarms.Allow(cause.Word)
	return mustRecover(r.t, r.cluster)
}

// waits returns once the region lists a wait, with an alarm that names the command.
func (r *run) waits(region pb.Region, code string) {
	r.t.Helper()
	r.status(region, "lists "+code, func(s *pb.StatusResponse) bool {
		return slices.ContainsFunc(s.Alarms, func(alarm string) bool {
			return strings.HasPrefix(alarm, code) && strings.Contains(alarm, "`homeport recover")
		})
	})
}

// writesAtOnce demands that the first attempt at a write succeeds, since the command has said that it would.
func (r *run) writesAtOnce(region pb.Region, tenants ...string) {
	r.t.Helper()
	for _, tenant := range tenants {
		if call := r.AskNode(region.Name()+"-0", r.newWrite(tenant)); !call.OK() {
			r.t.Fatalf("after the recovery: %v", call)
		}
	}
}

func TestOneCommandRecoversBothRegionsFromAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]local.Options{"a witness": {}, "two sites": twoSites} {
		t.Run(name, func(t *testing.T) {
			r := start(t, options)
			restartWest := r.powerOff("west")
			r.powerOff("east")
			restartWest()
			r.cluster.Must(r.cluster.Start("east-0"))
			r.cluster.Must(r.cluster.Start("east-1"))
			r.waits(east, pb.WaitVotersMissing)
			r.refusedByAll(west, r.newWrite(westShop))
			r.mustRecover()
			r.writesAtOnce(east, allTenants(east)...)
			r.writesAtOnce(west, allTenants(west)...)
			r.finishUnharmed()
		})
	}
}

// East loses power. West takes over, writes, and dies. The witness runs throughout.
func TestOneCommandRecoversFromTheDeathOfTheSurvivor(t *testing.T) {
	r := start(t, local.Options{})
	restart := r.powerOff("east")
	r.writesAll(west, eastShop)
	last := r.write(west, eastShop)
	r.kill("west")
	restart()
	r.waits(east, pb.WaitRegionUnconfirmed)
	r.refusedByAll(east, r.newWrite(eastShop))
	r.Fault(history.Rivals, "west") // East is to take over without having rejoined West's takeover.
	if said := r.mustRecover(); !strings.Contains(said, "west is down") || strings.Contains(said, "the witness is") {
		t.Errorf("it must assume that West is down, and nothing of the witness:\n%s", said)
	}
	r.writesAtOnce(east, slices.Concat(allTenants(east), allTenants(west))...)
	if next := r.write(east, eastShop); next.Epoch <= last.Epoch {
		t.Errorf("after West's %v came %v", last, next)
	}
	r.finish()
}
