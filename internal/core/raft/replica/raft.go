package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// Bounds on what Raft sends and hands over for applying at a time.
const (
	appendBytes   = 1 << 20
	inflightBytes = 4 << 20
	inflightCount = 512
	applyBytes    = 128 << 10
	// backlogBytes is what a follower may have committed and not applied. Past it, it takes no more
	// entries, so that a leader cannot outrun both its followers for long.
	backlogBytes = 8 << 20
)

// startRaft has the replica take part in Raft, from what its log and state say.
func (g *Group) startRaft() {
	g.log.saveHeadWith(g.applied)
	g.pipeline.wrote = g.host.syncer.request()
	// A replica that is held may have the best log, and then only it can be elected. Raft would not let it stand with a
	// change of members unapplied, so it is told that all are. It is started afresh before anything is applied.
	applied := g.applied.Index
	g.memberKeeper.heldMembership = nil
	if g.holder.held != nil {
		applied = g.log.head.Commit
		g.memberKeeper.heldMembership, _ = g.memberKeeper.committedMembership()
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:      raftID(g.host.name),
		Storage: raftStorage{g.log, g, g.membership()},
		Applied: applied,
		Logger:  raftLogger{},

		// Only leaders are ticked, and only to send a heartbeat. So a follower that knows a leader
		// refuses every vote until it is told to forget that leader.
		HeartbeatTick: 1,
		ElectionTick:  1 << 30,
		CheckQuorum:   true,
		PreVote:       true,

		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             appendBytes,
		MaxInflightBytes:          inflightBytes,
		MaxInflightMsgs:           inflightCount,
		MaxCommittedSizePerReady:  applyBytes,
	})
	g.host.must(err, "starting Raft")
	g.node, g.pipeline.acked = node, position{}
	g.elector.awaitElection(1)
	g.pipeline.touch()
}

// stopRaft drops all that Raft has not yet handed over, as a crash would.
func (g *Group) stopRaft() {
	g.replicator.endLeadership()
	g.node = nil
	g.setLeader(nil)
	g.applier.committed = nil
}

// step gives Raft a message. Raft refuses only what comes from strangers or at the wrong time, and
// to lose a message is always allowed.
func (g *Group) step(m *raftpb.Message) {
	_ = g.node.Step(m)
	g.pipeline.touch()
}

// raftStorage is a log together with the membership that Raft starts from.
type raftStorage struct {
	*raftLog
	group      *Group
	membership *replicapb.Membership
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(s.head.Term), Vote: new(s.head.Vote), Commit: new(s.head.Commit)}
	members := &raftpb.ConfState{
		Voters: raftIDs(s.membership.GetVoters()), Learners: raftIDs(s.membership.GetLearners()), AutoLeave: new(false),
	}
	return hard, members, nil
}

// raftLogger drops Raft's commentary, which knows neither groups nor names, and keeps its assertions.
type raftLogger struct{}

func (raftLogger) Debug(...any)                   {}
func (raftLogger) Debugf(string, ...any)          {}
func (raftLogger) Info(...any)                    {}
func (raftLogger) Infof(string, ...any)           {}
func (raftLogger) Warning(...any)                 {}
func (raftLogger) Warningf(string, ...any)        {}
func (raftLogger) Error(...any)                   {}
func (raftLogger) Errorf(string, ...any)          {}
func (raftLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
