package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A proposal may be committed that no replica can apply, since it needs a value that is damaged on them all. Waiting
// would then cost the whole group, for the sake of one value. But if no replica has ever applied the proposal, nobody
// has been told that it took effect, and it may as well have been lost on its way to the leader. So the leader commits
// a void: an entry which says that every replica is to skip that one proposal. Held replicas look ahead in the log for
// it.
//
// All rests on "no replica has ever". Every member must say that it is held on that very proposal, and that it met it
// for the first time: not while it applied its log again, after a restart or a hold, since it may have acknowledged
// the write before the damage came. In saying so it promises not to resume until it knows whether the void was
// committed, even if the other region supplies the value meanwhile.
//
// A restart forgets the promise, and an old disk may have the value. Such a replica may apply the proposal before it
// sees the void. It is not ready until it has passed the void, and there it finds that it did not skip what it
// should have. It then waits for a snapshot.

// proposalID names a proposal by the index of its entry and its place in that. The zero value names none.
type proposalID struct{ index, place uint64 }

func (p proposalID) encode() *replicapb.ProposalID {
	return &replicapb.ProposalID{Index: p.index, Place: p.place}
}

func proposalIDOf(p *replicapb.ProposalID) proposalID { return proposalID{p.GetIndex(), p.GetPlace()} }

// void is one in the log.
type void struct {
	index uint64
	of    proposalID
}

func voidIn(e *raftpb.Entry) *void {
	data := e.GetData()
	if len(data) != 17 || data[0] != kindVoid {
		return nil
	}
	return &void{e.GetIndex(), proposalID{binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:])}}
}

// committedVoids returns those that are not yet applied.
func (l *raftLog) committedVoids() []void {
	return slices.DeleteFunc(slices.Clone(l.voids), func(v void) bool { return v.index > l.head.Commit })
}

func findVoid(voids []void, of proposalID) int {
	return slices.IndexFunc(voids, func(v void) bool { return v.of == of })
}

// skips reports whether a proposal is void, and notes that the void was heeded.
func (j *applyJob) skips(p proposalID) bool {
	i := findVoid(j.voids, p)
	if i >= 0 {
		j.applied.Heeded = append(slices.Clip(j.applied.Heeded), j.voids[i].index)
	}
	return i >= 0
}

var errDiverged = errors.New("its state is not the group's")

// pass takes the void's own entry.
func (j *applyJob) pass(v *void) bool {
	j.diverged = !slices.Contains(j.applied.Heeded, v.index) && j.applied.Marker == nil
	if !j.diverged {
		j.applied.Heeded = slices.DeleteFunc(slices.Clone(j.applied.Heeded), func(index uint64) bool {
			return index == v.index
		})
	}
	return !j.diverged
}

// noteFailure records what a job failed on, before the replica is held for it.
func (hd *holder) noteFailure(j *applyJob) {
	switch {
	case j.diverged:
		hd.stateless = true
		j.err = fmt.Errorf("%w: %w: it has applied a proposal that was made void, or one of the two was reassembled",
			engine.ErrDamaged, errDiverged)
	case isDamage(j.err) && hd.held == nil:
		hd.failedOn, hd.firstTime = j.failedOn, hd.verifier.sound && j.failedOn.index > max(hd.shown, hd.verifier.bestLog.index)
	}
}

// voidable returns the proposal that the replica is held on, if it has never applied that.
func (hd *holder) voidable() proposalID {
	if hd.held == nil || !hd.firstTime || !hd.verifier.sound {
		return proposalID{}
	}
	return hd.failedOn
}

// promise has the replica stay held until it knows whether a leader's next entry was a void.
func (hd *holder) promise(next position) {
	if hd.promised.before(next) {
		hd.promised = next
	}
}

func (hd *holder) boundByPromise() bool {
	term, _ := hd.log.Term(hd.log.head.Commit)
	return position{term, hd.log.head.Commit}.before(hd.promised)
}

// LacksAReplica reports whether some node of the group is out of reach, so that nothing could be made void.
func (g *Group) LacksAReplica() bool {
	return slices.ContainsFunc(g.repairer.fellows(), func(node string) bool { return !g.host.Up(node) })
}

// nextEntry returns where a leader's void would go, or zero if it has none to propose.
func (hd *holder) nextEntry() position {
	if hd.lead == nil || hd.voidable() == (proposalID{}) || findVoid(hd.log.voids, hd.failedOn) >= 0 || hd.node.HasReady() {
		return position{}
	}
	return position{hd.term(), hd.log.last().index + 1}
}

// askForPromise adds the void that a leader has in mind to its question for another replica.
func (round *repairRound) askForPromise(request *replicapb.RepairRequest) {
	if at := round.voidAt; at != (position{}) {
		request.Voidable = round.group.holder.voidable().encode()
		request.VoidTerm, request.VoidIndex = at.term, at.index
	}
}

// proposeVoid does so if every other member has promised, in its present boot, and nothing has changed here since they
// were asked.
func (round *repairRound) proposeVoid() {
	g := round.group
	if round.voidAt == (position{}) || round.voidAt != g.holder.nextEntry() {
		return
	}
	for _, node := range g.repairer.fellows() {
		if reply := round.Replies[node]; proposalIDOf(reply.GetVoidable()) != g.holder.failedOn ||
			reply.BootId != g.host.peer(node).BootID() {
			return
		}
	}
	g.logger().Error("no replica can apply a write, which was never acknowledged; dropping it", "index",
		g.holder.failedOn.index, "error", g.holder.held)
	g.holder.promise(round.voidAt)
	_ = g.node.Propose(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kindVoid}, g.holder.failedOn.index), g.holder.failedOn.place))
	g.pipeline.touch()
}
