package lease

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/machine"
)

// No generation may be used before the calendar has reached it:
//
//  1. A recovery at noon sets the generation to that of noon.
//  2. Shards restart one after another, and a minute later there have been twenty epoch bumps.
//  3. All disks go back. A recovery at one past noon is only twelve generations on, and uses epochs again.
//
// No node trusts its calendar, but each can measure a Period. So a directory's leader proposes a count only a Period
// after its node first saw the one before it, from either region. A node that has just started has seen it just now.

// pace is when a node may next propose an epoch bump.
type pace struct {
	// count is the highest that the node has seen, and nextAt when the calendar has surely reached the one after it.
	count  uint64
	nextAt machine.Instant
	// recoveredIn is the term of the last recovery by a takeover that it has seen.
	recoveredIn uint64
}

// see takes a count that the calendar reaches by that instant.
func (p *pace) see(count uint64, reachedBy machine.Instant) {
	if count > p.count && !generation.Wide(count) {
		p.count = count
		p.nextAt = max(p.nextAt, reachedBy.Add(generation.Period))
	}
}

// keepPace shows the pace the failover term. A recovery's takeover commits its count first, and then waits out the
// Period.
func (s *share) keepPace(now machine.Instant) {
	r := s.failoverTerm
	if r.GetRecoveredIn() != 0 && !r.GetReinstated() && s.pace.recoveredIn != r.GetRecoveredIn() {
		s.pace.recoveredIn = r.GetRecoveredIn()
		now = now.Add(generation.Period)
	}
	s.pace.see(r.GetEpochBumps(), now)
}

// keepPace shows the pace all that the next proposal would pass, which includes an operator's date.
func (k *keeper) keepPace(now machine.Instant) {
	k.share.keepPace(now)
	k.share.pace.see(k.highestEpochBumps(), now)
	if next := k.nextEpochBumps(); next > generation.Next(k.highestEpochBumps()) {
		k.share.pace.see(next-1, now)
	}
}
