package simulation

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestLeapsAgeTheShards(t *testing.T) {
	r := drawRun(agedSeeds+1, slog.DiscardHandler)
	r.shards = 1
	r.form()
	defer r.shutDown()
	r.passGenerations(7)
	r.sufferLongOutage(rand.New(rand.NewPCG(1, 1)))
	r.recover()
	r.reconcile()
	for range 2 { // The region that empties its items first finds the other's, and looks again a day later.
		r.leap(dayLeap)
		r.world.Run(time.Minute)
	}
	if len(r.errs) > 0 {
		t.Fatal(r.errs)
	}
	for _, region := range []pb.Region{pb.East, pb.West} {
		state := r.running(region)[0].placedReplica(0).State()
		old := state.AgeMs > uint64(dayLeap.Milliseconds()) && state.IdempotencyGeneration >= 7
		if !old || state.KeysExpired == nil || !state.AllEmptied {
			t.Errorf("%s's shard has not grown old: %v", region.Name(), state)
		}
	}
}
