package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// These tests ask one shard, since in a whole cluster an order's date usually passes every margin.

func TestARaiseAddsNothingToATenantThatAllowsForItsEpochBumps(t *testing.T) {
	east, _ := peerShards(t)
	east.bumpEpochs(1)
	east.finishHandovers()
	if acme := east.rowOf("acme"); acme.Epoch < 1000 || acme.RaisedEpoch(1) != acme.Epoch {
		t.Fatalf("one epoch bump gave the epoch %d, and its repeat would give %d", acme.Epoch, acme.RaisedEpoch(1))
	}
}

// A rival may have had a tenant of that name in any term that was left out.
func TestACreationBeginsAboveTheTermsThatATakeoverLeftOut(t *testing.T) {
	_, west := peerShards(t)
	west.takeOverIn(50)
	west.finishHandovers()
	west.createNewco(&shardpb.Create{})
	west.wantNewcoAbove(48 * apply.EpochsPerTerm)
}

// The shard may have forgotten what it did in the last term, and no bump has passed that.
func TestATakeoverThatStandsInForAnEpochBumpAddsAMarginForEachTerm(t *testing.T) {
	_, west := peerShards(t)
	west.takeOverIn(2)
	west.finishHandovers()
	before := west.rowOf("acme").Epoch
	west.changeState(func(s *shardpb.State) { s.ShardState.NeedsEpochBump, s.ShardState.StartedAfresh = true, false })
	west.takeOverIn(3)
	west.finishHandovers()
	if after := west.rowOf("acme").Epoch; after < before+apply.EpochsPerTerm {
		t.Fatalf("the epoch went from %d to %d", before, after)
	}
}
