package lease

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// The standing word lets two directories that have both forgotten go on with nobody there. That is a recovery, and
// needs a date like any other, since the word may be false:
//
//  1. East dies. West takes over on a dated order, and writes in the generation of that date.
//  2. West is restored from disks that are older, and East returns. To both, the power has failed.
//  3. If they counted on from what they remember, they would write far below West's epochs.
//
// No one calendar can give that date. One that is behind passes nothing, and one that is ahead spoils the next
// recovery. So the directory's leader compares its own with the other leader's and the witness's. It takes the latest,
// and waits until the earliest has reached that, which is right if any of the three is. While they are far apart, or
// say what cannot be true, it waits for an operator.

// calendarsApart is how far the three may differ.
const calendarsApart = 30 * time.Second

// calendars is what the other two sites last told of theirs.
type calendars struct{ remoteCalendar, witnessCalendar calendarReading }

// calendarReading is what a calendar said at some time between two instants.
type calendarReading struct {
	unixMs       int64
	asked, heard machine.Instant
}

// CalendarFor returns what an answer says of its site's calendar, which is zero if the asker has no use for it.
func CalendarFor(ask *leasepb.Ask, wall time.Time) (unixMs int64) {
	if !ask.GetWaiting() || !ask.GetFounding().GetHasOnlyDisks() {
		return 0
	}
	return wall.UnixMilli()
}

// agreedDates returns the earliest and the latest that any of the calendars can say now, if they agree.
func (c calendars) agreedDates(now machine.Instant, wall time.Time) (earliest, latest time.Time, agree bool) {
	dates := []time.Time{time.UnixMilli(wall.UnixMilli())}
	for _, r := range []calendarReading{c.remoteCalendar, c.witnessCalendar} {
		said := time.UnixMilli(r.unixMs)
		dates = append(dates, said.Add(now.Sub(r.heard)), said.Add(now.Sub(r.asked)))
	}
	earliest = slices.MinFunc(dates, time.Time.Compare)
	latest = slices.MaxFunc(dates, time.Time.Compare)
	return earliest, latest, latest.Sub(earliest) <= calendarsApart
}

// recoverOnStandingWord gives the word for a recovery, if that rule allows. It runs before each amendment.
func (k *keeper) recoverOnStandingWord(now machine.Instant, wall time.Time) {
	if !k.waiting() || !k.hasOnlyDisks() || k.unfounded() || k.mayBeConfirmed() {
		return
	}
	earliest, latest, agree := k.agreedDates(now, wall)
	count := generation.OfDate(latest.UnixMilli())
	if !agree || count == 0 || k.isPast(latest.UnixMilli()) {
		return
	}
	k.share.pace.see(count, now.Add(latest.Sub(earliest)))
	k.hear(now, OperatorWord{Recovery: true, Date: latest})
}
