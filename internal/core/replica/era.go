package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/replica/replicapb"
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
// messages, and one that was left behind is erased.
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

// followEra moves the copy into a later era, and reports whether it survived that.
func (g *Group) followEra(era *replicapb.Era) bool {
	if era.GetNumber() <= g.era() || g.installing {
		return true
	}
	i := slices.Index(era.Heirs, g.host.name)
	heir := i >= 0 && i < len(era.HeirNonces) && era.Number == g.era()+1
	if !heir && g.log.last().index != 0 {
		g.erase("the group went on without it")
		return false
	}
	if heir {
		g.enterEra(era)
		g.vouched = era.HeirNonces[i] == g.nonce
		return true
	}
	if g.compared {
		g.suspect()
	}
	g.log.head.Era = era
	return true
}

// enterEra carries the copy over, and with it what the other heirs have reported.
func (g *Group) enterEra(era *replicapb.Era) {
	for _, node := range era.Heirs {
		if r := g.answer(node); r != nil {
			r.Era = era
		}
	}
	g.log.head.Era = era
	g.log.saveHead()
	g.wrote = g.host.syncer.request()
	g.host.turnSoon()
}
