package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A vouch for the region covers a shard if two things hold, whichever nodes lead and however late they hear of it.
//
// The shard has lost nothing since. Its leader judges that on its own clock, so it needs the word's date on that clock.
// The directory stores those dates before it answers: see dates.go.
//
// No other history of the shard can have used the word. Each page says how many vouches had been given when its last
// predecessor was retired. A history that the same processes had begun, and that was never confirmed, is none: a group
// that changes leader as it starts may commit two Restarts.

// vouchHeldFor is the longest that a vouch waits for shards that are starting to claim their histories.
const vouchHeldFor = WordLasts / 2

// holdsVouch reports whether a shard is about to retire a history, which would spend a vouch that was taken now.
func (l *leadership) holdsVouch(now machine.Instant) bool {
	return now < l.grantor.formingUntil && now.Sub(l.vouchGiven) < vouchHeldFor
}

// storeVouchDates runs once the lease record has a vouch, and answers those who gave it.
func (l *leadership) storeVouchDates(dates []*leasepb.VouchDate) {
	callers := l.vouches
	l.vouches = nil
	l.storeDates(vouchDatesName, 0, dates, func(err error) {
		var refusal *pb.Error
		if err != nil {
			refusal = pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v: send the request again", err)
		}
		for _, done := range callers {
			done(refusal)
		}
	})
}

// spentVouches returns how many of a directory's vouches are of no use to a claim that it admits now.
func spentVouches(page *leasepb.Histories, claim *leasepb.Claim, directory, vouches uint64) uint64 {
	switch {
	case page.GetDirectory() != directory:
		return 0
	case page.GetProcesses() != 0 && page.GetProcesses() == claim.GetProcesses():
		return page.GetSpentVouches()
	default:
		return vouches
	}
}
