package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These tests ask each rule directly, since in a whole cluster some other rule usually covers for it.

// eastInTerm returns the state of a shard of East's that has written five entries, all in that term.
func eastInTerm(term ownership.Term) *ownership.ShardState {
	return &ownership.ShardState{
		Region: pb.East, Term: uint64(term), Inbox: &ownership.Log{},
		Outbox: &ownership.Log{End: 5, Spans: []*ownership.Span{{First: 1, Incarnation: 7, Term: uint64(term)}}},
	}
}

func TestALossyRestartIsNotProvedNorIsTheNextWhileItWaits(t *testing.T) {
	c := &apply.Change{ShardState: eastInTerm(ownership.FirstTerm)}
	for i, step := range []struct{ lossy, proved bool }{{false, true}, {true, false}, {false, false}} {
		c.ProbeRestart(replica.Restart{Whole: true, Lossy: step.lossy, Presumed: step.lossy, Unlisted: true})
		if c.ShardState.Proved != step.proved {
			t.Fatalf("after restart %d the state is %v", i, c.ShardState)
		}
	}
}

func TestAShardMayLackWritesUntilItsReseededPeerHasSpoken(t *testing.T) {
	c := &apply.Change{ShardState: eastInTerm(ownership.FirstTerm.NextRound(pb.East)), Workspace: &apply.Workspace{}}
	c.State = &shardpb.State{}
	if !c.MayLackWrites() {
		t.Error("it is sure of its keys before the peer shard could tell of a loss")
	}
	c.ShardState.Inbox = c.ShardState.Outbox.CloneVT()
	if c.MayLackWrites() {
		t.Error("it still doubts its keys after the re-seed")
	}
}

// A takeover on old disks may give a retry a lower epoch than its first try had.
func TestAWriteOfALaterTermIsNoOlderUseOfAKey(t *testing.T) {
	east, _ := peerShards(t)
	item := &shardpb.Item{Write: &shardpb.Entry{Tenant: "acme", Term: uint64(ownership.FirstTerm), Epoch: 4}}
	inForce := &keyspace.IdempotencyRecord{Origin: pb.East, Offset: 5, Epoch: 3}
	for term, want := range map[ownership.Term]bool{ownership.FirstTerm: true, ownership.TermOf(2, pb.East): false} {
		now := &apply.Change{ShardState: eastInTerm(term)}
		if older := east.source(east.Group.Store()).IsOlderUse(inForce, item, now); older != want {
			t.Errorf("that a write of term %d is an older use is %v", term.Number(), older)
		}
	}
}

func TestADecisionThatFollowsAnEpochBumpWasNotCutOffBeforeIt(t *testing.T) {
	group, lost := eastInTerm(ownership.FirstTerm), eastInTerm(ownership.FirstTerm)
	lost.Outbox.End = 3
	for bumped, want := range map[uint64]bool{3: true, 4: false} {
		d := &shardpb.Decision{Origin: pb.East, Term: group.Term, BumpedOffset: &bumped}
		if cutOff := rules.WasCutOff(d, lost, group); cutOff != want {
			t.Errorf("after a bump at offset %d, that it was cut off at offset 3 is %v", bumped, cutOff)
		}
	}
}

// No write can be read from the old keys, so only their logs show that the shard ever had any.
func TestKeysWithNoWriteStillNameTheLogsOfAShardThatBeganAgain(t *testing.T) {
	east, _ := peerShards(t)
	nothing := keyspace.Source{Keys: east.keys.OtherBank(), From: east.Group.Store()}
	old, named := replica.OldKeys{Unindexed: func() bool { return false }}, false
	a := salvage.NewAudit(nothing, apply.EveryKind{}, old, ownership.NewShardState(pb.East), func(_ uint64, write []byte) {
		item := &shardpb.Item{}
		named = named || item.UnmarshalVT(write) == nil && reads.OnlyNamesLogs(item)
	})
	own := eastInTerm(ownership.FirstTerm)
	own.Outbox.Trimmed = own.Outbox.End
	if err := a.OfLive(own); err != nil || !named {
		t.Fatalf("that the logs are named is %v, with the error %v", named, err)
	}
}
