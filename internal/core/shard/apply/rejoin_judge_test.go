package apply

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestOnlyAPeerShardThatRemembersOrAWordConfirms(t *testing.T) {
	type hello = shardpb.Reconcile
	for name, c := range map[string]struct {
		change   func(*hello)
		confirms bool
	}{
		"it remembers":             {func(*hello) {}, true},
		"its disks are proved":     {func(m *hello) { m.PeerShard.Waiting, m.PeerShard.Proved = true, true }, true},
		"it has forgotten too":     {func(m *hello) { m.PeerShard.Waiting = true }, false},
		"it is behind":             {func(m *hello) { m.PeerShard.MayHaveShown = 1 }, false},
		"it is damaged":            {func(m *hello) { m.PeerShard.Damaged = true }, false},
		"it has no grant":          {func(m *hello) { m.PeerStanding.Granted = false }, false},
		"an operator has spoken":   {func(m *hello) { m.PeerShard.Waiting, m.Word = true, &shardpb.Word{} }, true},
		"0.1.0 logged the command": {func(m *hello) { m.PeerShard.Waiting, m.PeerStanding = true, nil }, true},
	} {
		own, peer := ownership.NewShardState(pb.East), ownership.NewShardState(pb.West)
		own.Hollow = false
		peer.Hollow, peer.Waiting = false, false
		m := &hello{PeerShard: peer, PeerStanding: &shardpb.PeerStanding{Granted: true}}
		c.change(m)
		j := Judge(&shardpb.State{ShardState: own}, m)
		if (j.Verdict == ownership.Confirm) != c.confirms || j.AwaitsRecovery != (!c.confirms && m.PeerStanding.GetGranted()) {
			t.Errorf("%s: the judgement is %+v", name, j)
		}
	}
}

func TestASurrenderIsAnsweredOnlyPastTheOldLeaseAndTheLastEpochBump(t *testing.T) {
	for m, want := range map[*shardpb.Reconcile]ownership.Verdict{
		{}:                     ownership.TakeOver,
		{OldLeaseMayRun: true}: ownership.CarryOn,
		{LacksEpochBump: true}: ownership.CarryOn,
	} {
		own, peer := ownership.NewShardState(pb.East), ownership.NewShardState(pb.West)
		own.Hollow, own.Waiting = false, false
		peer.Phase, peer.SurrenderedTo = ownership.Phase_PHASE_SURRENDERED, own.Term
		m.PeerShard, m.PeerStanding = peer, &shardpb.PeerStanding{}
		if got := Judge(&shardpb.State{ShardState: own}, m).Verdict; got != want {
			t.Errorf("the verdict on %v is %v, and should be %v", m, got, want)
		}
	}
}

// A word now gives these margins too, so no story misses them. They remain for a shard that goes on without one.
func TestAVerdictPassesOnTheDoubtsOfASurvivorOnOldDisks(t *testing.T) {
	deposed, survivor := ownership.NewShardState(pb.East), ownership.NewShardState(pb.West)
	survivor.Term = uint64(ownership.TermOf(2, pb.West))
	for _, old := range []bool{false, true} {
		survivor.NeedsEpochBump, survivor.StartedAfresh = old, old
		for name, doubts := range map[string]bool{
			"the survivor's confirmation": survivorMayBeOld(survivor, deposed, ownership.Confirm),
			"a rejoin":                    survivorMayBeOld(deposed, survivor, ownership.Rejoin),
			"a re-seed":                   bothMayHaveForgotten(deposed, survivor, ownership.Reseed),
		} {
			if doubts != old {
				t.Errorf("that %s leaves doubts is %v, and should be %v", name, doubts, old)
			}
		}
	}
}
