package lease

import (
	"time"

	"tidewell.dev/homeport/internal/core/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A region that has been down may have been taken over on an operator's word, and the witness need
// not know of that:
//
//  1. East freezes, and West cannot reach the witness.
//  2. An operator truthfully confirms that East is down. West takes over, and writes.
//  3. East thaws. The witness has heard nothing from West, so it renews East's lease. Both write.
//
// So besides a lease a region needs presence, which is proof that it has not been down since the
// other region last conceded, that is, showed by a quorum read that it had not taken over. A
// directory's leader extends its own region's presence at every beat, but never one that has run out.
// A region whose presence has run out is absent: it takes no lease and asks for no vote until the
// other region concedes again, directly or through the witness, or an operator gives their word.
//
// A region that is only cut off, from anyone and for any length of time, stays present.

// presenceLasts is the longest lease, which is what a takeover on an operator's word waits out. It is no
// shorter where leases are, since a stall that outlasts it may take an operator to mend.
const presenceLasts = time.Duration(Longest)

func (s *share) present(now machine.Instant) bool { return now < s.presence }

func (s *share) extendPresence(from machine.Instant, lasts time.Duration) {
	if lasts > 0 {
		s.presence = max(s.presence, from.Add(lasts))
	}
}

// concedes reports whether the other region may go on as if this one had not taken over. It must
// follow a quorum read. A region that was deposed while it wrote concedes only once its nodes' leases
// have run out, since the ruler may be a rival that has already done its waiting. One that owes a doubt
// may have taken over and forgotten it.
func (k *keeper) concedes() bool {
	return k.current() && !k.rules() && !k.charter.GetLingering() && !k.charter.GetDoubtOwed()
}

// presenceFromWitness takes the witness's report of when the other region last conceded, or this one
// was last present, which carries it through a quick restart. The witness measured that on its own
// clock, after this region had asked.
func (k *keeper) presenceFromWitness(asked machine.Instant, a *leasepb.WitnessAnswer) {
	if a.AccountedFor != nil {
		k.share.extendPresence(asked, discount(presenceLasts)-max(time.Duration(a.GetAccountedFor()), 0))
	}
}
