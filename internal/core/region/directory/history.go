package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

// presumedRestarts bounds the power losses in a row that the standing word covers, if none of them is confirmed.
const presumedRestarts = 16

func (s *state) beginHistory(r replica.Restart) {
	var since []uint64
	if r.Presumed {
		since = slices.Concat(s.counters.PresumedSince, []uint64{s.counters.RestartNonce})
	}
	s.counters.PresumedSince = since[max(0, len(since)-presumedRestarts):]
	s.counters.RestartNonce = r.Nonce
	s.counters.ProvedRestart = 0
}

// ProvedRestart returns the nonce of the directory's last restart, or zero if that began a history.
// Call it at the leader.
func (s *Service) ProvedRestart() uint64 { return s.state.counters.ProvedRestart }

// MajorityMetAt is replica.Group.MajorityMetAt. Call it at the leader.
func (s *Service) MajorityMetAt() machine.Instant { return s.state.group.MajorityMetAt() }

// KeepUptimeDate is replica.Host.KeepUptimeDate.
func (s *Service) KeepUptimeDate(date time.Time) { s.host.KeepUptimeDate(date) }

// UptimeDate is replica.Host.UptimeDate.
func (s *Service) UptimeDate() (date time.Time, kept bool) { return s.host.UptimeDate() }

// PresumedWholeSince reports whether the directory has lost nothing since an earlier history, if the standing word is
// true that no disk is ever restored.
func (s *Service) PresumedWholeSince(history uint64) bool {
	return history != 0 && s.state != nil && slices.Contains(s.state.counters.PresumedSince, history)
}

// BeginHistory has the directory go on as after a restart on disks that may be old. Call it at the leader.
func (s *Service) BeginHistory(done func(error)) {
	s.propose(&directorypb.Command{BeginHistory: s.m.Random() | 1}, done)
}

// PredatesGrants reports whether the directory's history began under disk format 16, whose IDs are half a nonce.
func (s *Service) PredatesGrants() bool {
	return s.state != nil && s.state.group.History() == uint64(uint32(s.state.counters.RestartNonce))
}
