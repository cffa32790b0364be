package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A takeover's epochs follow from its term and from the shard's records, so a shard must not carry one out twice from old records:
//
//  1. East has taken over. A shard comes back on disks from before that, is vouched for, takes over again, and writes.
//  2. It goes back to the same disks, is vouched for again, and gives out the same epochs and seqs.
//
// The shard cannot remember step 1, so the lease record notes the first such word of each term, before any shard uses it. A replica that
// opened later waits for an order that begins a new term. The word cannot begin one by itself: the other region may be only cut off,
// and its own later takeover leaves out just one term. If the directory forgets the note, it goes on only in a new term or past an epoch bump.

// termEvent is a term, and an instant no later than something that happens once in it.
type termEvent struct {
	term uint64
	at   machine.Instant
}

// hearOfDisks takes the word, given in that term, that this region's disks are current or all that is left.
func (k *keeper) hearOfDisks(term uint64) {
	k.disksVouched = true
	if k.current() && k.isSurvivor() {
		k.disksVouchedIn = term
	}
	if k.mayLackOutage() {
		k.outageGivenUpIn = term
	}
}

func (k *keeper) mustNoteDisksVouch(c *leasepb.LeaseRecord) bool {
	return k.disksVouchedIn == c.GetFailoverTerm().GetTerm() && c.GetDisksVouchedIn() != k.disksVouchedIn
}

func (e *termEvent) learn(other termEvent) {
	if other.term > e.term || other.term == e.term && other.at > e.at {
		*e = other
	}
}

// in returns the event's instant if it is of that term, and otherwise zero.
func (e termEvent) in(term uint64) machine.Instant {
	if e.term == 0 || e.term != term {
		return 0
	}
	return e.at
}
