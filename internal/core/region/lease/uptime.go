package lease

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A region that has been down may have been taken over on an operator's word. If it grants its own lease, as a survivor
// does and as both regions do with no witness, nothing would stop it:
//
//  1. East is the survivor, and freezes.
//  2. An operator truthfully confirms that East is down. West takes over, and writes.
//  3. East thaws, and renews its own lease. Both write.
//
// So to grant its own lease, or to ask for a vote, a region needs proof of continuous uptime: that it has not been down
// since it last knew that it was not taken over. The proof expires. A directory's leader extends it at every beat,
// but never once it has expired. A region whose proof has expired is absent, until one of three things happens:
//
//   - The other region concedes, that is, shows by a quorum read that it has not taken over.
//   - The witness grants a lease. No takeover passes a running witness unseen: an operator's word goes ahead only once
//     the witness has recorded it, or if the operator has stopped the witness. A new boot of the witness grants nothing
//     until it has read both lease records.
//   - An operator gives their word.
//
// A region that is only cut off, from anyone and for any length of time, stays present.

// uptimeLasts is the longest lease, which is what a takeover on an operator's word waits out. It is no
// shorter where leases are, since a stall that outlasts it may take an operator to mend.
const uptimeLasts = time.Duration(Longest)

func (s *share) present(now machine.Instant) bool { return now < s.continuousUptime }

func (s *share) extendUptime(from machine.Instant, lasts time.Duration) {
	if lasts > 0 {
		s.continuousUptime = max(s.continuousUptime, from.Add(lasts))
	}
}

// concedes reports whether the other region may go on as if this one had not taken over. It must
// follow a quorum read. A region that was deposed while it wrote concedes only once its nodes' leases
// have run out, since the survivor may be a rival that has already done its waiting. One that owes an epoch bump
// may have taken over and forgotten it. One whose log holds a takeover on an operator's word will have taken over as soon
// as its disks let it, and a quorum read needs no disk.
func (k *keeper) concedes() bool {
	return k.current() && !k.isSurvivor() && !k.leaseRecord.GetLingering() && !k.owesEpochBump() && k.wordProposed == 0
}
