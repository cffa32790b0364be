package mirror

import (
	"os"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
)

var lateClaims = strings.Contains(os.Getenv("HOMEPORT_TRIAL"), "claims")

// stepHandovers proposes one step of a takeover or an epoch bump after another. It yields to this node's clients.
func (s *stream) stepHandovers() {
	if lateClaims && s.shard.Claiming() {
		if s.claimsSeen == 0 {
			s.claimsSeen = s.m.Now()
		}
		if s.m.Now().Sub(s.claimsSeen) < 3*time.Second {
			return
		}
	}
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
