package replica

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// vouchLasts covers the replicas that are only created once the directory is running again.
const vouchLasts = 30 * second

// VouchDisks is an operator's word that the voters that are down will not be back. Replicas that wait
// for them go on with a majority, and whatever only the absent voters held is lost.
// It holds for the groups whose histories it covers, and reports whether this node has one, or has no group at all.
func (h *Host) VouchDisks(covers func(history uint64) bool) (taken bool) {
	h.disksWord = disksWord{covers, h.now + vouchLasts}
	for _, g := range h.sorted {
		g.verifier.nextPoll = 0
		if history := g.historian.newestRestartID(); history != 0 && covers(history) {
			g.verifier.vouchedUntil = h.disksWord.until // It also holds for the history that it brings about.
		}
		taken = taken || g.Vouched()
	}
	return taken || len(h.sorted) == 0
}

// disksWord is the last such word.
type disksWord struct {
	covers func(history uint64) bool
	until  ticks
}

// Vouched reports whether that word still holds for the group. The directory asks too, since a replica that it places
// on the strength of the word can go on only on the same word. A replica with no history goes by those of the others.
func (g *Group) Vouched() bool {
	word := g.host.disksWord
	if g.host.now >= word.until {
		return false
	}
	if g.host.now < g.verifier.vouchedUntil {
		return true
	}
	for _, r := range g.verifier.reports {
		if !word.covers(wal.LastRestartID(slices.Concat(r.GetLineage(), r.GetPendingLineage()))) {
			return false
		}
	}
	return word.covers(g.historian.newestRestartID())
}

// beginRecoveryGeneration goes on without some voters. Should one return after all, its log may hold committed
// entries that ours contradict, which Raft cannot mend. So replicas of different recovery generations exchange no Raft
// messages, and one that was left out is erased once the others have replaced it.
func (hs *historian) beginRecoveryGeneration(heirs []string) {
	recoveryGeneration := &replicapb.RecoveryGeneration{Number: hs.recoveryGeneration() + 1, Heirs: heirs}
	for _, node := range heirs {
		nonce := hs.verifier.nonce
		if node != hs.host.name {
			nonce = hs.verifier.reports[node].Nonce
		}
		recoveryGeneration.HeirNonces = append(recoveryGeneration.HeirNonces, nonce)
	}
	hs.logger().Warn("going on without some voters, as vouched for", "with", heirs)
	hs.enterRecoveryGeneration(recoveryGeneration)
	hs.verifier.vouched = true
}

// followRecoveryGeneration moves the replica into a later recovery generation, unless it was left out of that and has a
// log.
func (hs *historian) followRecoveryGeneration(recoveryGeneration *replicapb.RecoveryGeneration) {
	if recoveryGeneration.GetNumber() <= hs.recoveryGeneration() || hs.snapshotter.installing {
		return
	}
	i := slices.Index(recoveryGeneration.Heirs, hs.host.name)
	if i >= 0 && i < len(recoveryGeneration.HeirNonces) && recoveryGeneration.Number == hs.recoveryGeneration()+1 {
		vouched := recoveryGeneration.HeirNonces[i] == hs.verifier.nonce
		if hs.verifier.compared && hs.log.last().before(hs.verifier.bestLog) {
			// the best log may be that of a voter that is now left out
			hs.verifier.suspect()
			hs.publish()
		}
		hs.enterRecoveryGeneration(recoveryGeneration)
		hs.verifier.vouched = vouched
		return
	}
	if hs.verifier.compared {
		hs.verifier.suspect()
		hs.publish()
	}
	if hs.log.last().index == 0 {
		hs.log.head.RecoveryGeneration = recoveryGeneration
	} else if recoveryGeneration.Number > hs.verifier.leftOutOf.GetNumber() {
		hs.verifier.leftOutOf = recoveryGeneration
	}
}

// judgeLeftOut decides what becomes of a replica that was left out of a recovery generation. To erase it at once would
// lose a write although both of the disks that were vouched for are current:
//
//  1. b is slow, so a write is acknowledged by a and c alone. All three lose power, and a stays down.
//  2. b begins a recovery generation with c, and c's disk dies before b has been sent the write.
//  3. a returns with the only copy of the write.
//
// So it stays out of Raft, and keeps what it has, until the heirs have committed the generation's Restart. Two of them
// then hold all that any of them had. If they cannot get that far, they have written nothing that its log could
// contradict, and it joins the generation as it is.
func (hs *historian) judgeLeftOut() {
	lacks := func(lineage []uint64) bool { return !hs.holdsRestartID(wal.LastRestartID(lineage)) }
	for _, node := range slices.Sorted(maps.Keys(hs.verifier.reports)) {
		if r := hs.verifier.reports[node]; r.RecoveryGeneration.GetNumber() > hs.recoveryGeneration() && lacks(r.Lineage) {
			hs.noteFork(r)
			hs.eraser.erase("the group went on without it")
			return
		}
	}
	heirs, heardAll := hs.remainingHeirs()
	if !heardAll {
		return
	}
	working := !hs.areStalled(heirs) && slices.ContainsFunc(heirs, func(r *replicapb.Report) bool { return !r.Sound })
	switch {
	case working:
	case slices.ContainsFunc(heirs, func(r *replicapb.Report) bool { return !lacks(r.PendingLineage) }):
		hs.logger().Warn("rejoining a group that could not go on without this replica")
		hs.enterRecoveryGeneration(hs.verifier.leftOutOf)
	default:
		hs.eraser.erase("the group may have gone on without it") // whoever committed that Restart is gone, or has forgotten
	}
}

// areStalled reports whether the heirs cannot commit their Restart as they are. If damage holds the one that must lead,
// they wait for this replica, since a group is reassembled only once all its replicas have compared logs.
func (hs *historian) areStalled(heirs []*replicapb.Report) bool {
	best := heirs[0]
	for _, r := range heirs {
		if lastOf(best).before(lastOf(r)) {
			best = r
		}
	}
	someAreGone := len(heirs) < len(hs.verifier.leftOutOf.Heirs)
	return someAreGone || best.Stuck || slices.ContainsFunc(heirs, (*replicapb.Report).GetSuspect)
}

// remainingHeirs returns the reports of the recovery generation's other heirs, less any that an operator has since said
// will not be back.
func (hs *historian) remainingHeirs() (heirs []*replicapb.Report, heardAll bool) {
	for _, node := range without(hs.verifier.leftOutOf.Heirs, hs.host.name) {
		switch r := hs.verifier.reports[node]; {
		case hs.host.Up(node) && r.GetEcho() == hs.verifier.nonce:
			heirs = append(heirs, r)
		case hs.host.runs(node) || !hs.Vouched():
			return nil, false
		}
	}
	return heirs, len(heirs) > 0
}

// enterRecoveryGeneration carries the replica over, and with it what the other heirs have reported.
func (hs *historian) enterRecoveryGeneration(recoveryGeneration *replicapb.RecoveryGeneration) {
	for _, node := range recoveryGeneration.Heirs {
		if r := hs.verifier.answer(node); r != nil {
			r.RecoveryGeneration = recoveryGeneration
		}
	}
	hs.log.head.RecoveryGeneration, hs.verifier.leftOutOf = recoveryGeneration, nil
	hs.log.saveHead()
	hs.pipeline.wrote = hs.host.syncer.request()
	hs.host.turnSoon()
}
