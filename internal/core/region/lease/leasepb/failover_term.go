// Package leasepb holds the messages and the document of the right to write, and the order of failover terms.
package leasepb

import (
	"cmp"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Outranks reports whether r supersedes other: by a higher term, then East over West, then by
// the reinstatement, and then by more epoch bumps. A nil failover term is below all others.
func (r *FailoverTerm) Outranks(other *FailoverTerm) bool {
	switch {
	case r.GetTerm() != other.GetTerm():
		return r.GetTerm() > other.GetTerm()
	case r.GetSurvivor() != other.GetSurvivor():
		return r.GetSurvivor() == pb.East
	case r.GetReinstated() != other.GetReinstated():
		return r.GetReinstated()
	default:
		return r.GetEpochBumps() > other.GetEpochBumps()
	}
}

// Follows reports whether r outranks other by more than its epoch bumps, which change nothing about who may hold a lease.
func (r *FailoverTerm) Follows(other *FailoverTerm) bool {
	return r.Outranks(other.WithEpochBumps(r.GetEpochBumps()))
}

// WithEpochBumps returns the failover term with at least that count of epoch bumps.
func (r *FailoverTerm) WithEpochBumps(epochBumps uint64) *FailoverTerm {
	if epochBumps <= r.GetEpochBumps() {
		return r
	}
	r = cmp.Or(r, &FailoverTerm{}).CloneVT()
	r.EpochBumps = epochBumps
	return r
}

// Deposed returns the region that was taken over and is not yet reinstated, if any.
func (r *FailoverTerm) Deposed() pb.Region {
	if !r.GetSurvivor().Valid() || r.GetReinstated() {
		return pb.Region_REGION_UNSPECIFIED
	}
	return r.GetSurvivor().Other()
}

// IsSurvivor reports whether the region has taken over and not yet reinstated the other.
func (r *FailoverTerm) IsSurvivor(region pb.Region) bool { return r.Deposed() == region.Other() }

// LastDeposedTerm returns the last term in which the region was deposed, or 0. What it committed under an
// earlier term may have been stranded.
func (r *FailoverTerm) LastDeposedTerm(region pb.Region) uint64 {
	if r.GetSurvivor() == region.Other() {
		return r.GetTerm()
	}
	return r.GetSurvivorLastDeposed()
}
