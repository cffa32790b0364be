package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/recorder"
)

const (
	east, west = pb.East, pb.West

	// The load never touches these tenants, so a test knows all that happens to them.
	eastShop, westShop = "east-shop", "west-shop"

	loadTenants = 24
	loadRate    = 200
)

var regions = []pb.Region{east, west}

// run is one cluster under load.
type run struct {
	*recorder.Recorder
	t        *testing.T
	cluster  *harness.Cluster
	layout   *clusterfile.Layout
	stopLoad func()
	history  *history.History // set by finish

	mu      sync.Mutex
	undos   []func()
	written int
}

// start runs the test in parallel, on a new cluster under load.
func start(t *testing.T, options local.Options) *run {
	return startWith(t, options, recorder.Load{Seed: 1})
}

func startWith(t *testing.T, options local.Options, load recorder.Load) *run {
	t.Helper()
	t.Parallel()
	return startOn(t, harness.Start(t, options), load)
}

func startOn(t *testing.T, cluster *harness.Cluster, load recorder.Load) *run {
	t.Helper()
	r := &run{t: t, cluster: cluster}
	var err error
	r.layout, err = r.cluster.Layout()
	r.cluster.Must(err)
	r.Recorder, err = recorder.New(r.layout)
	r.cluster.Must(err)
	t.Cleanup(r.keepEvidence)
	if r.layout.Witness == nil {
		r.Alarms.Allow(cause.NoWitness)
	}

	r.create(eastShop, east)
	r.create(westShop, west)
	load.Prefix, load.Tenants, load.Rate = "shop", loadTenants, loadRate
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	r.stopLoad, err = r.Run(ctx, load)
	r.cluster.Must(err)
	t.Cleanup(r.stopLoad)
	r.traffic(east, west)
	return r
}

// finish undoes every fault, requires the cluster to recover, and judges the history.
func (r *run) finish() *history.Report {
	r.t.Helper()
	for _, undo := range slices.Backward(r.undos) {
		undo()
	}
	r.settled()
	r.traffic(east, west)
	r.stopLoad()
	r.everyNodeReady()
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*harness.Timeout)
	defer cancel()
	var err error
	r.history, err = r.Finish(ctx)
	r.cluster.Must(err)

	report := history.Check(r.history)
	r.t.Log(report)
	if err := errors.Join(report.Err(), r.Surprises()); err != nil {
		r.t.Fatal(err)
	}
	return report
}

// finishAfter is finish for a test that should have caused just so many takeovers.
func (r *run) finishAfter(takeovers int) *history.Report {
	r.t.Helper()
	report := r.finish()
	if report.Takeovers != takeovers {
		r.t.Fatalf("want %d takeovers, got: %v", takeovers, r.takeovers(east))
	}
	return report
}

// finishUnharmed is finish for faults that must cost only time.
func (r *run) finishUnharmed() {
	r.t.Helper()
	if report := r.finishAfter(0); report.Stranded+report.Lost+report.Unlogged > 0 {
		r.t.Fatalf("writes were stranded, lost, or missing from the logs: %v", report)
	}
}

func (r *run) keepEvidence() {
	if !r.t.Failed() {
		return
	}
	if r.history == nil {
		r.history = r.History()
	}
	path := filepath.Join(r.cluster.Dir, "history.jsonl")
	file, err := os.Create(path)
	r.cluster.Must(err)
	r.cluster.Must(errors.Join(r.history.Write(file), file.Close()))
	r.t.Logf("the history is in %s; its clock started at %s", path, r.Began().Format("15:04:05.000"))
}
