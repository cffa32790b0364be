package replica

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// vouchLasts covers the copies that are only created once the directory is running again.
const vouchLasts = 30 * second

// VouchDisks is an operator's word that the voters that are down will not be back. Copies that wait
// for them go on with a majority, and whatever only the absent voters held is lost.
func (h *Host) VouchDisks() {
	h.vouchedUntil = h.now + vouchLasts
	for _, g := range h.sorted {
		g.nextPoll = 0
	}
}

// Vouched reports whether that word still holds. The directory asks too, since a copy that it places
// on the strength of the word can go on only on the same word.
func (h *Host) Vouched() bool { return h.now < h.vouchedUntil }

// beginEra goes on without some voters. Should one return after all, its log may hold committed
// entries that ours contradict, which Raft cannot mend. So copies of different eras exchange no Raft
// messages, and one that was left out is erased once the others have replaced it.
func (g *Group) beginEra(heirs []string) {
	era := &replicapb.Era{Number: g.era() + 1, Heirs: heirs}
	for _, node := range heirs {
		nonce := g.nonce
		if node != g.host.name {
			nonce = g.reports[node].Nonce
		}
		era.HeirNonces = append(era.HeirNonces, nonce)
	}
	g.logger().Warn("going on without some voters, as vouched for", "with", heirs)
	g.enterEra(era)
	g.vouched = true
}

// followEra moves the replica into a later era, unless it was left out of that and has a log.
func (g *Group) followEra(era *replicapb.Era) {
	if era.GetNumber() <= g.era() || g.installing {
		return
	}
	i := slices.Index(era.Heirs, g.host.name)
	if i >= 0 && i < len(era.HeirNonces) && era.Number == g.era()+1 {
		vouched := era.HeirNonces[i] == g.nonce
		if g.compared && g.log.last().before(g.floor) { // its floor may be the log of a voter that is now left out
			g.suspect()
			g.publish()
		}
		g.enterEra(era)
		g.vouched = vouched
		return
	}
	if g.compared {
		g.suspect()
		g.publish()
	}
	if g.log.last().index == 0 {
		g.log.head.Era = era
	} else if era.Number > g.leftOutOf.GetNumber() {
		g.leftOutOf = era
	}
}

// judgeLeftOut decides what becomes of a replica that was left out of an era. To erase it at once would lose a
// write although both of the disks that were vouched for are current:
//
//  1. b is slow, so a write is acknowledged by a and c alone. All three lose power, and a stays down.
//  2. b begins an era with c, and c's disk dies before b has been sent the write.
//  3. a returns with the only copy.
//
// So it stays out of Raft, and keeps what it has, until the heirs have committed the era's Restart. Two of them then
// hold all that any of them had. If they cannot get that far, they have written nothing that its log could contradict,
// and it joins the era as it is.
func (g *Group) judgeLeftOut() {
	lacks := func(lineage []uint32) bool { return !g.holdsMark(lastMark(lineage)) }
	for _, node := range slices.Sorted(maps.Keys(g.reports)) {
		if r := g.reports[node]; r.Era.GetNumber() > g.era() && lacks(r.Lineage) {
			g.noteFork(r)
			g.erase("the group went on without it")
			return
		}
	}
	heirs, heardAll := g.remainingHeirs()
	stalled := len(heirs) < len(g.leftOutOf.Heirs) || slices.ContainsFunc(heirs, (*replicapb.Report).GetSuspect)
	working := !stalled && slices.ContainsFunc(heirs, func(r *replicapb.Report) bool { return !r.Sound })
	switch {
	case !heardAll || working:
	case slices.ContainsFunc(heirs, func(r *replicapb.Report) bool { return !lacks(r.PendingLineage) }):
		g.logger().Warn("rejoining a group that could not go on without this replica")
		g.enterEra(g.leftOutOf)
	default:
		g.erase("the group may have gone on without it") // whoever committed that Restart is gone, or has forgotten
	}
}

// remainingHeirs returns the reports of the era's other heirs, less any that an operator has since said will not be back.
func (g *Group) remainingHeirs() (heirs []*replicapb.Report, heardAll bool) {
	for _, node := range without(g.leftOutOf.Heirs, g.host.name) {
		switch r := g.reports[node]; {
		case g.host.Up(node) && r.GetEcho() == g.nonce:
			heirs = append(heirs, r)
		case g.host.Up(node) || !g.host.Vouched():
			return nil, false
		}
	}
	return heirs, len(heirs) > 0
}

// enterEra carries the copy over, and with it what the other heirs have reported.
func (g *Group) enterEra(era *replicapb.Era) {
	for _, node := range era.Heirs {
		if r := g.answer(node); r != nil {
			r.Era = era
		}
	}
	g.log.head.Era, g.leftOutOf = era, nil
	g.log.saveHead()
	g.wrote = g.host.syncer.request()
	g.host.turnSoon()
}
