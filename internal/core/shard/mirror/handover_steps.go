package mirror

import "tidewell.dev/homeport/internal/core/shard"

// stepHandovers proposes one step of a takeover or an epoch bump after another. It yields to this node's clients.
func (s *stream) stepHandovers() {
	s.tending = true
	s.proposeSpare(shard.HandoverStepTenants, shard.HandoverStep(), s.stepped)
}

// stepped goes on with a long task at once, unless its last step failed.
func (s *stream) stepped(r shard.Result) {
	s.tending = false
	if r.Response == nil {
		s.tend(s.mirror.lease.Standing())
	}
}
