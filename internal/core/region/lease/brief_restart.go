package lease

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A process of the directory that starts while a voter is missing, or has rebooted, may be on a former machine
// (replica/absent.go). The witness would tell it so. With no witness, the other region may not have heard of the
// successor, which may have been vouched for in a cut.
//
// But a successor takes time. If the other region holds its lease, and heard this one's directory less than
// successorNeeds before the process started, then either there was none, or it is the directory that was heard. In that
// case the other region answers that this history is retired (retired.go).
//
// The time is on the other region's clock. This machine's own may have stood still, with the host that was given up.

// NoSuccessorIsHidden reports whether this process would be told if the directory had gone on elsewhere before it
// started. Call it on the loop.
func (s *Service) NoSuccessorIsHidden() bool {
	return s.view.link.startedInTime || s.Standing().WitnessAnswers
}

// noteRemoteDirectory runs at each tick.
func (l *link) noteRemoteDirectory(share *share) {
	if share.bulletin.GetRemoteUp() {
		l.remoteUpAt = share.bulletinAsked
	}
}

// remoteSilentFor is for a pong. It returns nil unless this node remembers.
func (v *view) remoteSilentFor(now machine.Instant) *int64 {
	if v.link.remoteUpAt == 0 || now >= v.share.expires || v.share.bulletin.GetWaiting() {
		return nil
	}
	return new(int64(now.Sub(v.link.remoteUpAt) + contactTimeout))
}

// noteOwnSilence takes the pong to a ping of the process that started then.
func (l *link) noteOwnSilence(started machine.Instant, pong *leasepb.Envelope) {
	if pong.RemoteSilentFor == nil || l.startedInTime {
		return
	}
	l.lastLed = machine.Instant(pong.GetPong().GetInstant()).Add(-stretch(time.Duration(pong.GetRemoteSilentFor())))
	l.startedInTime = started.Sub(l.lastLed) < successorNeeds
}
