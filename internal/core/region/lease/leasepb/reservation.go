package leasepb

// Lacks reports whether the other region's reservation would advance this one.
func (r *Reservation) Lacks(remote *Reservation) bool {
	return r.GetShared() < remote.GetProposed() || r.GetAgreed() < remote.GetShared()
}

// Hearing returns the reservation as it stands once its region knows of the other's.
func (r *Reservation) Hearing(remote *Reservation) *Reservation {
	return r.Max(&Reservation{Proposed: remote.GetProposed(), Shared: remote.GetProposed(), Agreed: remote.GetShared()})
}

// Max returns the higher of each count.
func (r *Reservation) Max(other *Reservation) *Reservation {
	return &Reservation{
		Proposed: max(r.GetProposed(), other.GetProposed()),
		Shared:   max(r.GetShared(), other.GetShared()),
		Vouched:  max(r.GetVouched(), other.GetVouched()),
		Agreed:   max(r.GetAgreed(), other.GetAgreed()),
	}
}
