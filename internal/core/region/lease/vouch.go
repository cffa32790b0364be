package lease

import (
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A vouch for the region covers a shard if two things hold, whichever nodes lead and however late they hear of it.
//
// The shard has lost nothing since. Its leader judges that on its own clock, so it needs the word's date on that clock.
// An age will not do: clocks drift, so a node that hears late must put the word before its own start. The directory
// therefore dates the word from each node's last ask before it, and stores those dates before it answers.
//
// No other history of the shard can have used the word. Each page says how many vouches had been given when its last
// predecessor was retired. A history that the same processes had begun, and that was never confirmed, is none: a group
// that changes leader as it starts may commit two Restarts.

// vouchHeldFor is the longest that a vouch waits for shards that are starting to claim their histories.
const vouchHeldFor = WordLasts / 2

// lastAsk is a node's latest ask for its share, and when this node got it.
type lastAsk struct {
	stamp *leasepb.Stamp
	heard machine.Instant
}

// holdsVouch reports whether a shard is about to retire a history, which would spend a vouch that was taken now.
func (l *leadership) holdsVouch(now machine.Instant) bool {
	return now < l.grantor.formingUntil && now.Sub(l.vouchGiven) < vouchHeldFor
}

// datesOf returns the present instant, or one a little earlier, on the clock of each node that has asked this one.
func (s *Service) datesOf(now machine.Instant) []*leasepb.VouchDate {
	dates := []*leasepb.VouchDate{{BootId: s.m.Self().BootID, Instant: int64(now)}}
	for _, name := range slices.Sorted(maps.Keys(s.lastAsks)) {
		ask := s.lastAsks[name]
		since := discount(min(now.Sub(ask.heard), contactTimeout)) // A node that is silent may have a stopped clock.
		date := &leasepb.VouchDate{BootId: ask.stamp.GetBootId(), Instant: ask.stamp.GetInstant() + int64(since)}
		dates = append(dates, date)
	}
	return dates
}

// storeVouchDates runs once the lease record has a vouch, and answers those who gave it.
func (l *leadership) storeVouchDates(dates []*leasepb.VouchDate) {
	callers := l.vouches
	l.vouches = nil
	document := &leasepb.VouchDates{Directory: l.keeper.incarnation, Dates: dates}
	_, version := l.s.directory.Document(vouchDatesName)
	l.s.directory.Swap(vouchDatesName, version, codec.Encode(document), func(err error) {
		var refusal *pb.Error
		if err != nil {
			refusal = pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v: send the request again", err)
		}
		for _, done := range callers {
			done(refusal)
		}
	})
}

const vouchDatesName = "lease/vouch-dates"

// vouchDates is that document, as a leader last read it.
type vouchDates struct {
	version, directory uint64
	byBootID           map[uint64]int64
}

// dateOfVouch returns the date of this directory's last vouch on the clock that made a stamp, or zero.
func (g *grantor) dateOfVouch(stamp *leasepb.Stamp) int64 {
	if value, version := g.l.s.directory.Document(vouchDatesName); version != g.dates.version {
		document := &leasepb.VouchDates{}
		if err := document.UnmarshalVT(value); err != nil {
			g.l.s.m.Fail(fmt.Errorf("the directory's record of the last vouch is damaged: %w", err))
		}
		g.dates = vouchDates{version: version, directory: document.GetDirectory(), byBootID: map[uint64]int64{}}
		for _, date := range document.GetDates() {
			g.dates.byBootID[date.GetBootId()] = date.GetInstant()
		}
	}
	if g.dates.directory != g.l.keeper.incarnation {
		return 0
	}
	return g.dates.byBootID[stamp.GetBootId()]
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
