package shard

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// twoReplicas have applied the same commands, and reached release.Rolling. The follower differs as an upgrade from
// 0.2.0 could leave it.
type twoReplicas struct{ leader, follower *lone }

func newTwoReplicas(t *testing.T) twoReplicas {
	var r twoReplicas
	r.leader, _ = peerShards(t)
	r.follower, _ = peerShards(t)
	for _, l := range []*lone{r.leader, r.follower} {
		l.changeState(func(state *shardpb.State) { state.Level, state.Aligned = 0, false })
	}
	r.follower.changeState(func(state *shardpb.State) { state.ForkedAtAgeMs = 7 })
	r.apply(&shardpb.Command{Level: uint32(release.Rolling)})
	return r
}

func (l *lone) changeState(edit func(*shardpb.State)) {
	edit(l.Work.State)
	l.adoptState(true)
}

// apply reports whether a command added the same to both running checksums.
func (r twoReplicas) apply(command *shardpb.Command) (same bool) {
	command.AfterSecondRelease = true
	command.Body = &shardpb.Command_NoteDelivery{NoteDelivery: &shardpb.Step{}}
	r.leader.apply(replica.Entry{Data: codec.Encode(command)})
	r.follower.apply(replica.Entry{Data: codec.Encode(command)})
	return r.leader.TakeEffects() == r.follower.TakeEffects()
}

func (r twoReplicas) seemAlike() bool {
	running := r.apply(&shardpb.Command{TimePassed: &shardpb.TimePassed{AtMostMs: 1}})
	if compared := r.leader.ChecksumOfMemory() == r.follower.ChecksumOfMemory(); compared != running {
		r.leader.t.Fatalf("a comparison finds them alike: %v; the running checksums: %v", compared, running)
	}
	return running
}

func TestReplicasCompareTheirWholeStatesOnceTheyAreAligned(t *testing.T) {
	r := newTwoReplicas(t)
	if !r.seemAlike() {
		t.Fatal("they would be condemned for what an upgrade left")
	}
	r.apply(&shardpb.Command{LeadersState: r.leader.stateToAlignWith()})
	if !proto.Equal(r.leader.State(), r.follower.State()) || !r.seemAlike() || r.leader.stateToAlignWith() != nil {
		t.Fatalf("the states are\n%v\n%v", r.leader.State(), r.follower.State())
	}
	r.follower.changeState(func(state *shardpb.State) { state.IdempotencyGeneration++ })
	if r.seemAlike() {
		t.Error("a later difference goes unseen")
	}
}

func TestALeadersStateIsIgnoredIfAnEntryCameBetween(t *testing.T) {
	r := newTwoReplicas(t)
	stale := r.leader.stateToAlignWith()
	r.apply(&shardpb.Command{TimePassed: &shardpb.TimePassed{AtMostMs: 5}})
	clock := r.leader.State().ClockMs
	r.apply(&shardpb.Command{LeadersState: stale})
	if state := r.leader.State(); state.Aligned || state.ClockMs != clock {
		t.Errorf("the entry was undone: %v", state)
	}
}

func TestAligningHidesNoDivergence(t *testing.T) {
	r := newTwoReplicas(t)
	r.follower.changeState(func(state *shardpb.State) { state.StrandedOpen++ })
	r.apply(&shardpb.Command{LeadersState: r.leader.stateToAlignWith()})
	if r.seemAlike() {
		t.Error("the follower passes for sound")
	}
}
