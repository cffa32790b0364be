package lease

// A survivor's writes count as safe before they are delivered, since the reinstatement waits for them. But it does not
// wait for ever for a shard that has no leader. The reinstated region then takes over only on an order, until each of
// its shards has met its peer shard and caught up.

// mayLackOutage reports whether this region is in that state.
func (k *keeper) mayLackOutage() bool {
	r := k.leaseRecord.GetFailoverTerm()
	return r.GetUndelivered() && r.GetSurvivor() != k.region && k.leaseRecord.GetCaughtUpIn() != r.GetTerm()
}

// CaughtUp says that every shard has settled in the term. It does nothing except at the directory's leader.
func (s *Service) CaughtUp(term uint64) {
	if l := s.leadership(); l != nil {
		l.keeper.caughtUp = term
		l.advance()
	}
}
