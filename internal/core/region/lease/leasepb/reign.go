// Package leasepb holds the messages and the document of the right to write, and the order of reigns.
package leasepb

import pb "tidewell.dev/homeport/proto/homeportv1"

// Outranks reports whether r supersedes other: by a higher term, then East over West, then by
// the reinstatement, and then by more doubts. A nil reign is below all others.
func (r *Reign) Outranks(other *Reign) bool {
	switch {
	case r.GetTerm() != other.GetTerm():
		return r.GetTerm() > other.GetTerm()
	case r.GetRuler() != other.GetRuler():
		return r.GetRuler() == pb.East
	case r.GetReinstated() != other.GetReinstated():
		return r.GetReinstated()
	default:
		return r.GetDoubts() > other.GetDoubts()
	}
}

// WithDoubts returns the reign with at least that count of doubts.
func (r *Reign) WithDoubts(doubts uint64) *Reign {
	if doubts <= r.GetDoubts() {
		return r
	}
	r = r.CloneVT()
	r.Doubts = doubts
	return r
}

// Deposed returns the region that was taken over and is not yet reinstated, if any.
func (r *Reign) Deposed() pb.Region {
	if !r.GetRuler().Valid() || r.GetReinstated() {
		return pb.Region_REGION_UNSPECIFIED
	}
	return r.GetRuler().Other()
}

// Rules reports whether the region has taken over and not yet reinstated the other.
func (r *Reign) Rules(region pb.Region) bool { return r.Deposed() == region.Other() }

// Floor returns the last term in which the region was deposed, or 0. What it committed under an
// earlier term may have been stranded.
func (r *Reign) Floor(region pb.Region) uint64 {
	if r.GetRuler() == region.Other() {
		return r.GetTerm()
	}
	return r.GetRulerFloor()
}
