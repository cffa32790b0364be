package replica

import "slices"

// A group that no replica can go on with is reassembled only if the other region has all that it has trimmed
// (reassemble.go). Otherwise it waits, since better disks may come to either region. If an operator says that none
// will, every replica is erased, and the group forms afresh, as after a loss of disks. The erased keys are abandoned
// like any others, so each replica sets aside what the other region lacks, for the ledger, and keeps a copy of its
// files if its index is damaged (unfiled.go).

// StuckWith returns the summaries of the group's replicas, if all of them were found stuck and none has got further
// since.
func (g *Group) StuckWith() [][]byte { return g.repairer.remedy.stuckWith }

// GiveUp erases the replica on that word.
func (g *Group) GiveUp() {
	g.eraser.erase("an operator has said that no sounder disks of the shard will come")
}

// noteStuck keeps StuckWith. That outlasts each new attempt at a merge, so that an operator's word finds every replica
// ready for it.
func (round *repairRound) noteStuck() {
	g, r := round.group, &round.group.repairer.remedy
	mayBeSound := func(node string) bool {
		reply := round.Replies[node]
		return reply == nil || !reply.Held && !reply.IndexDamaged
	}
	if round.noneCanGoOn() {
		r.stuckWith = nil
		for _, d := range round.donors() {
			r.stuckWith = append(r.stuckWith, d.LastSummary())
		}
	} else if slices.ContainsFunc(g.repairer.fellows(), mayBeSound) {
		r.stuckWith = nil
	}
}

// awaited returns the nodes that are down while the replica is held. Neither a void nor a reassembly can do without
// them.
func (rr *repairer) awaited() []string {
	if rr.holder.held == nil || rr.eraser.abandoned() || rr.remedy.source != "" {
		return nil
	}
	return slices.DeleteFunc(rr.fellows(), rr.host.Up)
}
