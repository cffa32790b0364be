package lease

import pb "tidewell.dev/homeport/proto/homeportv1"

// A survivor's writes count as safe before they are delivered, since the reinstatement waits for them. But it does not
// wait for ever for a shard that has no leader. The reinstated region then does not take over until each of its shards
// has met its peer shard and caught up, unless an operator gives those writes up, and orders it.

// mayLackOutage reports whether this region is in that state.
func (k *keeper) mayLackOutage() bool {
	r := k.leaseRecord.GetFailoverTerm()
	return r.GetUndelivered() && r.GetSurvivor() != k.region && k.leaseRecord.GetCaughtUpIn() != r.GetTerm()
}

// refusesWithoutOutage returns nil unless a takeover could strand such writes, and nobody has given them up.
func (k *keeper) refusesWithoutOutage() *pb.Error {
	if !k.current() || !k.mayLackOutage() || k.outageGivenUpIn == k.leaseRecord.GetFailoverTerm().GetTerm() {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_CONFLICT, "%[1]s may lack writes that the change feed has shown, from shards of %[2]s "+
		"that have had no leader since it took over; start the missing nodes of %[2]s. "+
		"To give those writes up, vouch for the disks of %[1]s first", k.region.Name(), k.region.Other().Name())
}

// CaughtUp says that every shard has settled in the term. It does nothing except at the directory's leader.
func (s *Service) CaughtUp(term uint64) {
	if l := s.leadership(); l != nil {
		l.keeper.caughtUp = term
		l.advance()
	}
}
