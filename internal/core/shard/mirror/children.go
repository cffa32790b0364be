package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// childWait is how long a parent waits for an answer, besides the time that a large question takes.
const childWait = 3 * time.Second

// askChild puts a question to the leader of a shard of this region. It calls done with nil if it has found none.
func (mr *Mirror) askChild(q *mirrorpb.ChildQuestion, done func(*mirrorpb.ChildAnswer)) {
	to, known := mr.likelyLeader(q.Shard)
	if !known {
		mr.m.Soon(func() { done(nil) })
		return
	}
	deadline := mr.m.Now().Add(childWait + limits.TimeForSize(q.SizeVT()))
	mr.children.Ask(to, q, deadline, func(a *mirrorpb.ChildAnswer) {
		if !a.GetLeading() {
			mr.childTurns[q.Shard]++
			a = nil
		}
		done(a)
	})
}

// likelyLeader goes by this node's replica, or else takes the shard's nodes in turn.
func (mr *Mirror) likelyLeader(id uint32) (_ machine.Peer, known bool) {
	near := mr.geography.Near()
	if k := mr.replicas[id]; k != nil && k.shard.Status().Leader != "" && !k.shard.MovedAway() {
		leader := near.Member(k.shard.Status().Leader).Peer
		return leader, leader.Address != ""
	}
	isDown := func(member int) bool { return near.Members[member].Down }
	members := slices.DeleteFunc(slices.Clone(replicasOf(near, replica.GroupID(id))), isDown)
	if len(members) == 0 {
		return machine.Peer{}, false
	}
	return near.Members[members[mr.childTurns[id]%len(members)]].Peer, true
}

// serveParent needs no grant, since a child has none until its parent has divided.
func (mr *Mirror) serveParent(_ machine.Sender, q *mirrorpb.ChildQuestion, answer func(*mirrorpb.ChildAnswer)) {
	s := mr.stream(q.Shard)
	if s == nil {
		answer(&mirrorpb.ChildAnswer{})
		return
	}
	reply := func(done bool) { answer(&mirrorpb.ChildAnswer{Leading: true, Done: done}) }
	switch {
	case q.Piece != nil:
		s.stage(q.Piece, func(r shard.Result) {
			answer(&mirrorpb.ChildAnswer{Leading: r.Term != 0, Done: r.Response == nil})
		})
	case len(q.Rescued) > 0 && s.granted():
		s.shard.Rescue(q.Rescued, func(ok, _ bool) { reply(ok) })
	case len(q.Rescued) > 0:
		reply(false)
	default:
		answer(&mirrorpb.ChildAnswer{
			Leading: true, ShardState: s.shard.ShardState().CloneVT(), LastCopy: s.shard.Descent().GetLastCopy(),
			Blank: s.shard.Blank(), Granted: s.grant().Held(mr.m.Now()),
		})
	}
}

// stage proposes a piece of the parent's copy. The bulk of it yields to this node's clients, and leaves them room on the disks.
func (s *stream) stage(piece *shardpb.CopyPiece, done func(shard.Result)) {
	command, size := &shardpb.Command{Body: &shardpb.Command_CopyPiece{CopyPiece: piece}}, piece.SizeVT()
	switch {
	case s.shard.Space().Room.Inbox < int64(replica.DiskCopies*size):
		done(shard.Result{})
	case piece.MayWait:
		s.proposeSpare(admission.CostOf(size/recordBytes, size), command, done)
	default:
		s.shard.Propose(command, done)
	}
}

// bear has a child take its tenants, once its grant says how its parent gave them up.
// It reports whether the shard is yet to be born.
func (s *stream) bear() (unborn bool) {
	release, layout := s.grant().Release, s.mirror.geography.Near().PlannedLayout()
	if s.shard.IsBorn(release) {
		return false
	}
	if s.bearing || release == nil || layout.BirthOf(s.shard.ID) == nil {
		return true
	}
	s.bearing = true
	birth := &shardpb.Birth{Layout: layout.Through(s.shard.ID + 1), Release: release, Incarnation: s.m.Random() | 1}
	s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Birth{Birth: birth}}, func(shard.Result) {
		s.bearing, s.dividedAt = false, s.m.Now()
		s.mirror.Reconciled(s.shard.ID)
	})
	return true
}

// Expects reports whether a shard is the child of a split that is under way, and has no tenants yet.
// It is then neither behind nor in trouble, however long the split takes.
func (mr *Mirror) Expects(s *shard.Shard) bool {
	near := mr.geography.Near()
	return !s.IsBorn(nil) && near != nil && s.ID >= near.FinishedShards
}

// followBirth also lends a child its parent's lag probes, which are true of its tenants until the parent divides.
// So it knows its lag from the moment that it is born.
func (mr *Mirror) followBirth(k *lagProbes) {
	k.expected = mr.Expects(k.shard)
	if !k.expected {
		return
	}
	split := mr.geography.Near().PlannedLayout().BirthOf(k.shard.ID)
	parent := mr.replicas[split.GetParent()]
	if split != nil && parent != nil && parent.shard.ShardState().ShardCount <= k.shard.ID {
		k.received.reached, k.delivered.reached = parent.received.reached, parent.delivered.reached
	}
}
