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

// disksVouch is a term, and an instant before any shard took over in it on an operator's word for its disks.
type disksVouch struct {
	term uint64
	at   machine.Instant
}

// VouchDisks is an operator's word that this region's disks are current, or all that is left. It does nothing except at the
// directory's leader. For a directory that waits it ends with that leadership, as any restart of the directory ends that.
func (s *Service) VouchDisks() {
	if l := s.leadership(); l != nil {
		l.keeper.disksVouched = true
		if l.keeper.current() && l.keeper.isSurvivor() {
			l.keeper.disksVouchedIn = l.keeper.leaseRecord.GetFailoverTerm().GetTerm()
			l.advance()
		}
	}
}

func (k *keeper) mustNoteDisksVouch(c *leasepb.LeaseRecord) bool {
	return k.disksVouchedIn == c.GetFailoverTerm().GetTerm() && c.GetDisksVouchedIn() != k.disksVouchedIn
}

func (s *share) learnDisksVouch(v disksVouch) {
	if v.term > s.disksVouch.term || v.term == s.disksVouch.term && v.at > s.disksVouch.at {
		s.disksVouch = v
	}
}

// disksVouchedAt returns the instant of the present term's note, or zero if none is known.
func (s *share) disksVouchedAt() machine.Instant {
	if s.disksVouch.term == 0 || s.disksVouch.term != s.failoverTerm.GetTerm() {
		return 0
	}
	return s.disksVouch.at
}
