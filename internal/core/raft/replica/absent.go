package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// A replica that has restarted compares logs with every other voter, because a majority is not enough:
//
//  1. c is slow, so a write is acknowledged by a and b alone.
//  2. All three lose power. b comes back on an older disk, and a is slow to boot.
//  3. b and c go on without the write, which a still has.
//
// b and c see exactly the same if b's disk is current and a is gone for good. So they may do without a
// only if something else shows that neither has forgotten anything. Each committed entry is then on one
// of them, and plain Raft is safe. There are three kinds of evidence, from the strongest:
//
//   - Proof. The replica has stayed up since it caught up, or the watermark proves its disk current.
//   - An operator's standing word that disks are never replaced by older copies (Config.VouchAfter). It
//     says nothing of emptied disks, so each log records whether its replica has caught up since it was empty.
//   - An operator's word on this occasion, which covers any disk (recovery_generation.go).
//
// Only proof rules a loss out. On either word the group's Restart is Lossy, and a loss window is reported. Neither
// word covers a voter that runs, though it cannot compare logs: it may have the write, and its disk may yet answer.
//
// Even proof speaks only of what ran on that machine:
//
//  1. c is away. b is moved to another machine, and goes on with a on an operator's word. They acknowledge a write.
//  2. Both die. b is started on its former machine, whose watermark still proves its folder, and c returns.
//  3. Nothing that b or c has tells of the write.
//
// They see the same if b never moved, so they go on. But their Restart is Lossy, and the shard raises its epochs. It does not help
// that c has stayed up, and heard b a moment ago: c may have been paused, with its clock stopped. Nor does it help that a answers,
// if it is on an empty or an old disk, since only its own could have told of the move.
//
// That guess is needless where somebody outside the group keeps its histories: step 1 began one, and retired b's and c's.
// The Restart is then not Lossy. It is still made, so that a directory which may have lost that record doubts the shard.

// successorsAreRecorded reports whether that is so. The directory does it for a shard. The witness does it for the
// directory, and so does the other region after a brief restart.
func (vf *verifier) successorsAreRecorded() bool {
	_, grantee := vf.state.(Grantee)
	noneIsHidden := vf.host.config.NoSuccessorIsHidden
	return grantee || noneIsHidden != nil && noneIsHidden()
}

// mayHaveHadSuccessor reports whether this replica, which has just opened, may have gone on from another machine unknown to all that answer.
func (vf *verifier) mayHaveHadSuccessor(voters []string) bool {
	return !vf.compared && len(vf.lacking(proved, without(voters, vf.host.name))) > 0
}

// latecomersWait is how long even proved replicas wait for a silent voter. Without its report they could
// not tell that it has stayed up, and would commit a Restart that says that none has. If that Restart would be Lossy,
// they wait for longer, so that nodes which are started together need not start in the same second.
const latecomersWait, lossyLatecomersWait = second, 3 * second

// lateWitnessWait is for a witness that is started after the nodes, where to go on without it would need an operator.
const lateWitnessWait = 30 * second

// awaitsOtherSites reports whether only their silence would make a Restart Lossy, and they have had no time to answer.
// Replicas that open together hear each other sooner than they hear the witness or the other region.
func (vf *verifier) awaitsOtherSites(voters []string) bool {
	waited, config := vf.host.now-vf.suspectSince, &vf.host.config
	early := config.NoSuccessorIsHidden != nil && waited < latecomersWait ||
		config.HasWitness && vf.lingering && waited < lateWitnessWait
	return early && vf.mayHaveHadSuccessor(voters) && !vf.mayHaveLost(voters) && !vf.successorsAreRecorded()
}

// shouldLinger reports whether a replica that has just opened does better to wait for a silent voter, however long that takes.
// To go on without it is a Lossy Restart. In a cut, between two sites, or if both regions are starting, the group
// would then wait for an operator, whereas the voter may yet return with its proof.
// This only ever delays a comparison, and proves nothing.
func (vf *verifier) shouldLinger() bool {
	if vf.successorsAreRecorded() {
		return false
	}
	h := vf.host
	return !vf.compared && vf.log.last().index != 0 && !vf.Vouched() && h.now >= h.hurriedUntil && h.config.Isolated != nil && h.config.Isolated()
}

// Hurry says that an operator has told the region to go on alone, so that its replicas must not linger. It vouches for no disk.
func (h *Host) Hurry() {
	silent := func(name string) bool { p := h.peers[raftID(name)]; return p == nil || !p.Heard() }
	h.hurriedUntil = h.now + vouchLasts
	for _, g := range h.sorted {
		g.verifier.nextPoll, g.verifier.hurried = 0, slices.ContainsFunc(without(g.membership().GetVoters(), h.name), silent)
	}
}

// Hurried reports whether that word has lately come, and found a voter silent. Its next Restart may then follow from the word.
func (g *Group) Hurried() bool { return g.verifier.hurried && g.host.now < g.host.hurriedUntil }

// unheardTerms is how far a group raises its term when it goes on without a voter on an operator's word.
//
// If the word is false, the absent voter has been through terms that the others have forgotten. Say b is on an old disk,
// and goes on with c in term 6, while a was only paused and still leads term 13. On its return Raft would prefer a and
// its log, and so undo all that b and c had acknowledged meanwhile, and with it the Restart that reports the first loss.
//
// The amount is drawn from the nonces of those that go on, since a may have gone on without c in the same way.
// A fixed amount would then put both histories in one term, where Raft takes them for one.
func (vf *verifier) unheardTerms(others []string) uint64 {
	const least = 1 << 20
	drawn := vf.nonce
	for _, node := range others {
		drawn ^= vf.answer(node).Nonce
	}
	return least + drawn%least
}

func proved(r *replicapb.Report) bool { return r.GetSound() || r.GetIntact() }

func presumed(r *replicapb.Report) bool { return proved(r) || r.GetPresumedIntact() }

// lacking returns the voters for which there is no such evidence. That includes any that has not answered.
func (vf *verifier) lacking(evidence func(*replicapb.Report) bool, voters []string) []string {
	return slices.DeleteFunc(slices.Clone(voters), func(node string) bool {
		if node == vf.host.name {
			return evidence(vf.report())
		}
		return evidence(vf.answer(node))
	})
}

// mayHaveLost reports whether a committed entry could be gone. Each was on two voters at least, unless the
// group has only one, so that takes two which may have forgotten it.
func (vf *verifier) mayHaveLost(voters []string) bool {
	unproved := len(vf.lacking(proved, voters))
	return unproved > 1 || unproved == len(voters)
}

// presumedWhole reports whether the standing word rules out the loss that no proof does.
func (vf *verifier) presumedWhole(voters []string) bool {
	doubted := len(vf.lacking(presumed, voters))
	return vf.host.config.VouchAfter > 0 && doubted <= 1 && doubted < len(voters) && !vf.log.head.Forked
}

// canSpare reports whether the group needs no operator to go on without this voter.
func (vf *verifier) canSpare(node string, voters []string) bool {
	others, waited := without(voters, node), vf.host.now-vf.suspectSince
	if (waited >= lossyLatecomersWait && !vf.lingering || waited >= latecomersWait && vf.compared) && len(vf.lacking(proved, others)) == 0 {
		return true
	}
	if vf.lingering && !vf.host.config.HasWitness {
		return false // Between two sites its new history would wait for an operator, whatever the standing word.
	}
	after := vf.host.config.VouchAfter
	silentForLong := time.Duration(waited)*tick >= after && !slices.ContainsFunc(others, vf.host.justHeard)
	return after > 0 && silentForLong && !vf.host.runs(node) && len(vf.lacking(presumed, others)) == 0
}

// vouchedGone reports whether an operator's word lets the group go on without this voter.
func (vf *verifier) vouchedGone(node string) bool {
	return (vf.vouched || vf.Vouched()) && !vf.host.runs(node)
}

// justHeard reports whether a peer has only just come up. This node may itself have been cut off, and be about to hear
// the voter that it takes for silent.
func (h *Host) justHeard(node string) bool {
	p := h.peers[raftID(node)]
	return p != nil && p.Up() && p.Unchanged() < latecomersWait
}

// quorumOf returns those of the nodes that have answered, this one included, and whether they are
// enough: all of them, or a majority, if the rest are down and can be spared or were vouched to be gone.
func (vf *verifier) quorumOf(nodes []string) (present []string, enough bool) {
	enough = true
	for _, node := range nodes {
		if node == vf.host.name || vf.answer(node) != nil {
			present = append(present, node)
		} else if vf.host.Up(node) || !vf.vouchedGone(node) && !vf.canSpare(node, nodes) {
			enough = false
		}
	}
	return present, enough && 2*len(present) > len(nodes)
}

// cannotElect reports whether the nodes are a majority only by a membership that none of them has in its log:
//
//  1. The group moves from c to d. a dies, and only c has the entry that removes c.
//  2. c tells b and d of the new membership. But their Raft counts four voters, and c never votes.
//
// They must not begin a recovery generation. It could elect nobody, and would shut c out, without whom a could not
// compare logs on its return. So the start of a would no longer end the wait.
func (vf *verifier) cannotElect(p picture, present []string) bool {
	best := vf.report()
	for _, node := range without(present, vf.host.name) {
		if r := vf.answer(node); holdsRestartID(r, p.restartID) && lastOf(best).before(lastOf(r)) {
			best = r
		}
	}
	if best.Membership == nil || best.LastIndex >= p.informant.Membership.GetIndex() {
		return false
	}
	haveMajority := func(m *replicapb.Membership) bool { return 2*len(without(m.Voters, present...)) < len(m.Voters) }
	return !haveMajority(best.Membership) && !slices.ContainsFunc(best.Pending, haveMajority)
}

// waitsInVain reports whether a voter that answered has since died, and the group may go on without it.
//
// Say c reported the longest log and was then destroyed. Its report would keep the best log ahead of a and b
// for ever, and neither could lead. So they must compare afresh, without it.
// So must empty replicas whose founder has died and been taken out of the placement. They can then found the group.
func (vf *verifier) waitsInVain(voters []string) bool {
	return slices.ContainsFunc(voters, func(node string) bool {
		if vf.answer(node) == nil || vf.host.Up(node) {
			return false
		}
		unformed := vf.bestLog.index == foundingIndex && vf.placement != nil
		return vf.Vouched() && !vf.host.runs(node) || vf.canSpare(node, voters) || unformed && !slices.Contains(vf.placement, node)
	})
}

// noteCaughtUp records in the log that the replica, whatever it may have lost before, now lacks nothing.
// Its next answer waits for the note, since the leader may then make it a voter that the group cannot do without.
func (vf *verifier) noteCaughtUp() {
	if !vf.log.head.CaughtUp {
		vf.log.head.CaughtUp = true
		vf.log.saveHead()
		vf.pipeline.wrote = vf.host.syncer.request()
		vf.host.turnSoon()
	}
}

// noteForgotten is the opposite of noteCaughtUp.
func (l *raftLog) noteForgotten() {
	l.head.CaughtUp = false
	l.saveHead()
}

// AwaitedVoter is a silent node that one of this node's replicas cannot go on without.
type AwaitedVoter struct {
	Node    string
	Group   GroupID
	History uint64
	// Needed says that no operator's word can stand in for the node.
	Needed bool
	// Runs says that the node is not silent, but cannot compare logs. No word stands in for it either.
	Runs bool
}

// Awaited lists them all.
func (h *Host) Awaited() (awaited []AwaitedVoter) {
	for _, g := range h.rota.Stirred() {
		if g.verifier.sound || g.verifier.outsider || g.leader != nil || h.now-g.verifier.suspectSince < 2*latecomersWait {
			continue
		}
		p := g.verifier.picture()
		present, _ := g.verifier.quorumOf(p.voters)
		needed := 2*len(present) > len(p.voters) && g.verifier.cannotElect(p, present)
		for _, node := range slices.DeleteFunc(slices.Clone(p.voters), h.Up) {
			awaited = append(awaited, AwaitedVoter{node, g.id, g.historian.newestRestartID(), needed, h.runs(node)})
		}
	}
	return awaited
}
