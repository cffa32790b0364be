package members

import (
	"errors"
	"fmt"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func TestEveryFounderIsExchangedForANewMachine(t *testing.T) {
	r := startFor(t, local.Options{}, cause.Blackout)
	founders := []string{"east-0", "east-1", "east-2"}
	if err := r.change("drain", founders[0], ""); client.Code(err) != pb.Code_CODE_CONFLICT {
		t.Fatalf("draining one of three nodes: %v", err)
	}
	r.grow(3)
	r.holding(6, 6, 6, 6, 6, 6)
	for _, name := range founders {
		r.Must(r.change("drain", name, ""))
	}
	r.holding(0, 0, 0, 12, 12, 12)
	for _, name := range founders {
		r.Must(r.change("remove", name, ""))
		r.Must(r.Wipe(name))
	}
	r.holding(12, 12, 12)
	r.traffic()

	// No address in the configuration of either region now names a node of East.
	r.stop()
	for _, act := range []func(string) error{r.Kill, r.Start} {
		for _, target := range []string{"east-3", "east-4", "east-5", "west"} {
			r.Must(act(target))
		}
	}
	r.Must(r.WaitServing(t.Context()))
	r.converge()
}

func TestAMachineThatStaysAwayIsReplaced(t *testing.T) {
	r := start(t, local.Options{Nodes: 4, Settings: []string{"replace-after=3s"}})
	r.Must(r.Wipe("east-0"))
	r.holding(0, 12, 12, 12)
	r.Must(r.Start("east-0"))
	r.holding(9, 9, 9, 9)
	r.finish()
}

func TestADeadMachineIsRemoved(t *testing.T) {
	r := start(t, local.Options{Nodes: 4})
	r.Must(r.Wipe("east-1"))
	r.until("east-1 is down", func(nodes []*pb.Node) bool { return nodes[1].State == "down" })
	r.Must(r.change("remove", "east-1", ""))
	r.holding(12, 12, 12)
	// Only if every group has three replicas again can the region spare another machine.
	r.Must(r.Kill("east-0"))
	r.finish()
}

func TestAGrownRegionOutlivesAnyZone(t *testing.T) {
	r := start(t, local.Options{Nodes: 4, Zones: 3})
	r.grow(2)
	r.holding(6, 6, 6, 6, 6, 6)
	for zone := range 3 {
		names := []string{fmt.Sprint("east-", zone), fmt.Sprint("east-", zone+3)}
		r.Must(errors.Join(r.Kill(names[0]), r.Kill(names[1])))
		r.traffic()
		r.Must(errors.Join(r.Start(names[0]), r.Start(names[1])))
		r.ready(names...)
		r.holding(6, 6, 6, 6, 6, 6)
	}
	r.finish()
}

func TestARollingRestartLosesNoRequest(t *testing.T) {
	r := start(t, local.Options{Nodes: 4})
	layout, err := r.Layout()
	r.Must(err)
	for _, n := range layout.Servers() {
		r.Must(r.Stop(n.Name))
		r.Must(r.Start(n.Name))
		r.ready(n.Name)
		r.traffic()
	}
	r.holding(9, 9, 9, 9)
	r.finish()
}

func (r *region) ready(names ...string) {
	r.t.Helper()
	for _, name := range names {
		harness.Eventually(r.t, name+" is ready", func() error { return r.Do(name, "GET", "/readyz", "").OK() })
	}
}
