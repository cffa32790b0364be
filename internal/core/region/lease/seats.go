package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
)

// The other region takes a founding at the seats that it has recorded for the end of the one before (founding.go). This
// region must keep that true:
//
//  1. East moves its directory to new machines during a cut.
//  2. Those are cut off, and the former ones start on empty disks. To West, East has lost its disks, so West re-seeds it.
//  3. If the first East granted its own lease, nothing would stop it. Both would write.
//
// So the lease record keeps the seats that the other region has recorded, and a directory that could have a quorum without
// them grants itself no lease. The witness may still do so, since a re-seed waits for the witness.

// movedUnseen reports whether this directory could outlive a founding at the seats that the other region knows.
func (k *keeper) movedUnseen() bool { return hasQuorumBeyond(k.seats, k.leaseRecord.GetKnownSeats()) }

// maySit reports whether the directory could move to these seats and still grant its own lease. Call it at the directory's leader.
func (s *Service) maySit(seats []string) bool {
	l := s.leadership()
	return l != nil && !hasQuorumBeyond(seats, l.keeper.leaseRecord.GetKnownSeats())
}

func hasQuorumBeyond(seats, known []string) bool {
	return len(known) > 0 && 2*countBeyond(seats, known) > len(seats)
}

// displaces reports whether a founding's seats show that another has ended. That one may have exchanged a seat unseen,
// so empty disks must be at all of them.
func displaces(f, named *leasepb.Founding) bool {
	if f.GetEmpty() {
		return hasAllSeats(f.GetSeats(), named)
	}
	return 2*countBeyond(named.GetSeats(), f.GetSeats()) < len(named.GetSeats())
}

func hasAllSeats(seats []string, of *leasepb.Founding) bool {
	return len(of.GetSeats()) > 0 && countBeyond(of.GetSeats(), seats) == 0
}

func countBeyond(seats, others []string) int {
	return len(slices.DeleteFunc(slices.Clone(seats), func(seat string) bool { return slices.Contains(others, seat) }))
}
