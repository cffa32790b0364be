package lease

import (
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A vouch, or a decision to take over, counts only for the replicas that were open by then. So each node needs its date
// on its own clock. An age will not do: clocks drift, so a node that hears late must put the date before its own start,
// and an age is lost with a leader that dies before it has told it. The directory therefore dates the event from each
// node's last ask before it, and stores those dates. Only a node that had not asked goes by the age.

// The documents that have them.
const (
	vouchDatesName      = "lease/vouch-dates"
	decisionDatesName   = "lease/decision-dates"
	disksVouchDatesName = "lease/disks-vouch-dates"
)

// lastAsk is a node's latest ask for its share, and when this node got it.
type lastAsk struct {
	stamp *leasepb.Stamp
	heard machine.Instant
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

func (l *leadership) storeDates(name string, term uint64, dates []*leasepb.VouchDate, done func(error)) {
	document := &leasepb.VouchDates{Directory: l.keeper.incarnation, Term: term, Dates: dates}
	_, version := l.s.directory.Document(name)
	l.s.directory.Swap(name, version, codec.Encode(document), done)
}

// storeTermDates runs just before an amendment is proposed, so that no leader has that without them. They stay true if
// the amendment fails, since all that they say is that it had yet to happen.
func (l *leadership) storeTermDates(now machine.Instant, a *amendment) {
	term := a.leaseRecord.GetFailoverTerm().GetTerm()
	if a.takesOver {
		l.storeDates(decisionDatesName, term, l.s.datesOf(now), func(error) {})
	}
	if a.notesDisksVouch {
		l.storeDates(disksVouchDatesName, term, l.s.datesOf(now), func(error) {})
	}
}

// storedDates is such a document, as a leader last read it.
type storedDates struct {
	version, directory, term uint64
	byBootID                 map[uint64]int64
}

// dateOf returns what a document of this directory says for the clock that made a stamp, or nil.
func (g *grantor) dateOf(name string, stamp *leasepb.Stamp) *leasepb.TermDate {
	dates := g.dates[name]
	if value, version := g.l.s.directory.Document(name); version != dates.version {
		document := &leasepb.VouchDates{}
		if err := document.UnmarshalVT(value); err != nil {
			g.l.s.m.Fail(fmt.Errorf("the directory's document %s is damaged: %w", name, err))
		}
		dates = storedDates{version, document.GetDirectory(), document.GetTerm(), map[uint64]int64{}}
		for _, date := range document.GetDates() {
			dates.byBootID[date.GetBootId()] = date.GetInstant()
		}
		g.dates[name] = dates
	}
	instant, dated := dates.byBootID[stamp.GetBootId()]
	if !dated || dates.directory != g.l.keeper.incarnation {
		return nil
	}
	return &leasepb.TermDate{Term: dates.term, Instant: instant}
}

// learnDates takes those that come with a node's grants.
func (s *share) learnDates(now machine.Instant, a *leasepb.Grants) {
	event := func(date *leasepb.TermDate) termEvent {
		return termEvent{date.GetTerm(), min(machine.Instant(date.GetInstant()), now)}
	}
	s.learnVouch(min(machine.Instant(a.GetVouchedAt()), now), a.GetDirectory())
	s.decision.learn(event(a.GetDecision()))
	s.disksVouch.learn(event(a.GetDisksVouch()))
}
