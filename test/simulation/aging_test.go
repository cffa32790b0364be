package simulation

import (
	"log/slog"
	"math/rand/v2"
	"slices"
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
	for _, item := range r.itemsIn(pb.East) {
		r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: item.Id, Discard: true}}})
	}
	r.leap(dayLeap)
	r.world.Run(time.Minute)
	for _, region := range regions {
		items := r.itemsIn(region)
		hasDocuments := func(item *pb.StrandedWrite) bool { return !item.Emptied && item.Kind != pb.KindCreation }
		if len(items) == 0 || slices.ContainsFunc(items, hasDocuments) {
			t.Errorf("after a day, the ledger in %s is %v", region.Name(), items)
		}
	}
	r.leap(dayLeap) // The region that empties its items first finds the other's, and looks again a day later.
	r.world.Run(time.Minute)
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

func (r *run) itemsIn(region pb.Region) []*pb.StrandedWrite {
	list := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Limit: 1000}}}
	return r.clients.ask(region, list).Response.GetListStranded().GetItems()
}
