package replica

import (
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A comparison is an entry at which each replica notes its running checksum (checksum.go), and begins to sum up all its
// keys (key_scan.go). Heartbeats carry the results, and each replica judges only itself. Two running checksums count as
// different only once the scans have shown that the states are (acquittal.go). A replica has diverged if:
//
//   - Its running checksum differs from the proposer's, and was the same earlier in that term. Clients and the other
//     region have had the leader's outcomes since, so the leader is right even against all its followers.
//   - Or it differs from all the other voters, which agree, and the first rule condemns none of them.
//   - Or it differs from all of them, and one of them is the proposer.
//
// So one comparison never condemns them all. Two that differ while the third is down wait for it.
//
// A replica that may be the odd one does not wait for that verdict. If an earlier release wrote its keys, or it differs
// from a voter and no other sides with it, it is unbacked: it is neither current nor Leading, until a comparison finds
// another voter like it.
//
// A replica that has diverged records that in its log's head, and is held until a snapshot replaces it (hold.go). It
// keeps its files (unindexed.go). If it may have led since it was last like a leader (following.go), it may have
// acknowledged writes that the others lack under the same offsets. Only then does it set its writes aside (unfiled.go).

var errDiffers = fmt.Errorf("%w: %w: its checksum differs", engine.ErrDamaged, errDiverged)

// checker finds out whether a replica's state is its group's.
type checker struct {
	*Group

	checksums
	// compared is its part in the last comparison.
	compared *replicapb.Comparison
	scan     *keyScan
	sequel   *sequel // or nil
	// stateDiffers says that the last comparison found a voter with another state.
	stateDiffers bool
	// keysDiffer says that its keys were last found not to be its leader's.
	keysDiffer bool
	// contradicted says that it is unbacked because a voter differs from it.
	unbacked, contradicted bool
	// needed says that its leader wants a comparison, and that it had no part in that leader's last.
	needed bool
}

// open marks keys that an earlier release wrote. No running checksum says whether they have diverged already.
func (ck *checker) open() {
	_, can := ck.state.(Checksummer)
	if can && ck.applied.Index != 0 && ck.applied.Checksum == 0 && !ck.holder.stateless {
		ck.log.head.Uncompared = true
	}
	ck.unbacked = ck.log.head.Uncompared
	ck.holdIfDiverged()
}

// forget follows the replacement of the keys.
func (ck *checker) forget() {
	ck.endScan()
	*ck = checker{Group: ck.Group}
	ck.log.head.Diverged, ck.log.head.MayHaveLed = false, false
}

// disputed reports whether the replica follows a leader that has another state.
func (ck *checker) disputed() bool { return ck.lead == nil && (ck.differs || ck.keysDiffer) }

func (ck *checker) silenced() bool { return ck.disputed() || ck.unbacked }

func (ck *checker) wantsComparison() bool { return ck.disputed() || ck.log.head.Uncompared }

// comparable spares an unbacked replica that is catching up the wait for a second comparison.
func (ck *checker) comparable() bool { return ck.status.Ready || ck.unbacked && ck.usable() }

// Doubted reports whether the replica answers nobody because its checksums are not its leader's, or not its group's.
func (g *Group) Doubted() bool {
	return g.checker.disputed() || g.checker.contradicted || g.log.head.Diverged
}

// Differs reports whether scans have confirmed that doubt.
func (g *Group) Differs() bool {
	return g.log.head.Diverged || g.Doubted() && (g.checker.stateDiffers || g.checker.keysDiffer)
}

func (ck *checker) describe(s *replicapb.Standing) {
	s.Diverged = ck.log.head.Diverged
	if ck.status.Ready {
		s.Comparison, s.WantsComparison = ck.compared, ck.wantsComparison() || ck.needed
	}
	if s.Commit != 0 {
		s.AppliedIndex, s.Checksum = ck.applied.Index, ck.applied.Checksum
	}
}

// followLeader brings disputed up to date. The replica is ready.
func (ck *checker) followLeader() {
	if ck.leader == nil {
		ck.needed = false
		return
	}
	leader, _ := ck.prover.standingOf(ck.leader.Name)
	ck.needed = leader.GetWantsComparison() && ck.partIn(leader) == nil
	own, theirs := keysRead(ck.compared), keysBeside(ck.compared)(ck.partIn(leader))
	if own != 0 && theirs != 0 {
		ck.keysDiffer = theirs != own
	}
	ck.followChecksums(leader)
	if ck.disputed() {
		ck.recordDoubt()
	}
}

// recordDoubt is for a difference that nothing else would show again, after a restart or an election.
func (ck *checker) recordDoubt() {
	if !ck.log.head.Uncompared {
		ck.log.head.Uncompared = true
		ck.syncHead()
	}
}

// beginLeading keeps a replica silent that differed from its last leader.
func (ck *checker) beginLeading() {
	if ck.differs || ck.keysDiffer {
		ck.endScan()
		*ck = checker{Group: ck.Group, unbacked: true} // Its last comparison may be older than the difference.
	}
}

// partIn returns a member's part in this replica's last comparison, or nil.
func (ck *checker) partIn(s *replicapb.Standing) *replicapb.Comparison {
	if c := s.GetComparison(); c.GetNonce() == ck.compared.GetNonce() {
		return c
	}
	return nil
}

// tendChecks runs once a tick.
func (ck *checker) tendChecks() {
	if !ck.comparable() {
		ck.endScan()
		return
	}
	if ck.established() {
		ck.tendComparisons()
	}
	if ck.compared == nil {
		return
	}
	ck.adoptChecksum()
	var scanned, suspected []*replicapb.Comparison
	ck.stateDiffers = false
	for _, node := range without(ck.membership().GetVoters(), ck.host.name) {
		s, _ := ck.prover.standingOf(node)
		theirs := ck.partIn(s)
		ck.stateDiffers = ck.stateDiffers || likenessOf(ck.compared, theirs) == otherState
		judged := reconciled(ck.compared, theirs)
		scanned = append(scanned, judged)
		if judged == nil {
			// A running checksum that is yet to be confirmed may silence a replica, though not condemn it.
			judged = theirs
		}
		suspected = append(suspected, judged)
	}
	if hasDiverged(ck.compared, scanned) {
		ck.diverge()
		return
	}
	ck.reviewBacking(suspected)
	if !slices.ContainsFunc(scanned, func(c *replicapb.Comparison) bool { return !alike(ck.compared, c) }) {
		ck.log.head.Uncompared = ck.differs // which may be of a later entry
		ck.keysDiffer = false
	}
}

func (ck *checker) reviewBacking(others []*replicapb.Comparison) {
	switch {
	case isContradicted(ck.compared, others):
		ck.unbacked, ck.contradicted = true, true
		ck.recordDoubt()
	case ck.unbacked && isBacked(ck.compared, others):
		ck.unbacked, ck.contradicted = false, false
	default:
		return
	}
	ck.publish()
	ck.prover.proveCurrent()
	ck.pipeline.touch()
}

// isContradicted reports whether a voter that may be right differs from a replica, and none sides with the replica.
func isContradicted(own *replicapb.Comparison, others []*replicapb.Comparison) bool {
	others = slices.DeleteFunc(slices.Clone(others), func(other *replicapb.Comparison) bool {
		return own.Proposed && other.GetAgreed() && other.Running != own.Running
	})
	aloneBy := func(checksum func(*replicapb.Comparison) uint64) (alone bool) {
		for _, other := range others {
			if checksum(own) == 0 || checksum(other) == checksum(own) {
				return false
			}
			alone = alone || checksum(other) != 0
		}
		return alone
	}
	return aloneBy((*replicapb.Comparison).GetRunning) || aloneBy(keysBeside(own))
}

// isBacked reports whether another voter was found to be like a replica. Values that are damaged on both are left out,
// since one that is lost must not silence them. A scan that has not reached the last key shows nothing.
func isBacked(own *replicapb.Comparison, others []*replicapb.Comparison) bool {
	return len(others) == 0 || keysRead(own) != 0 && slices.ContainsFunc(others, func(other *replicapb.Comparison) bool {
		return keysRead(own) == keysRead(other) && own.Running == other.Running
	})
}

func alike(a, b *replicapb.Comparison) bool {
	return a.GetKeys() != 0 && a.Keys == b.GetKeys() && a.Running == b.Running
}

// hasDiverged applies the rules above. It is given each voter's part as reconciled returns it.
func hasDiverged(own *replicapb.Comparison, others []*replicapb.Comparison) bool {
	checksum := keysBeside(own)
	for _, other := range others {
		switch {
		case other == nil || other.Running == own.Running:
		case other.Proposed && own.Agreed:
			return true
		case own.Proposed && other.Agreed:
			return false
		default:
			checksum = (*replicapb.Comparison).GetRunning
		}
	}
	unanimous := len(others) > 1
	for _, other := range others {
		if checksum(own) == 0 || checksum(other) == 0 || checksum(other) == checksum(own) {
			return false
		}
		unanimous = unanimous && checksum(other) == checksum(others[0])
	}
	return unanimous || slices.ContainsFunc(others, (*replicapb.Comparison).GetProposed)
}

// diverge makes a last checkpoint, so that the files which are kept have all that the replica has applied.
func (ck *checker) diverge() {
	ck.logger().Error("the replica differs from the others, and will be rebuilt; see docs/runbooks/damaged-data.md")
	ck.log.head.Diverged, ck.log.head.MayHaveLed = true, !ck.onlyFollowed()
	ck.syncHead()
	ck.publish()
	ck.checkpointer.seal()
	ck.host.awaitSaved([]*Group{ck.Group}, ck.holdIfDiverged)
}

func (ck *checker) holdIfDiverged() {
	if ck.log.head.Diverged && !ck.eraser.abandoned() {
		ck.holder.hold(errDiffers)
		ck.holder.held, ck.holder.stateless = errDiffers, true // even if damage held it first
	}
}

func (ck *checker) syncHead() {
	ck.log.saveHead()
	ck.host.syncer.request()
	ck.host.turnSoon()
}
