package lease

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A node asks for its shards' grants three times a second, and nearly every answer would repeat the last with new times.
// So the leader names what its answers say of the shards, their edition, and gives that a new name at any change. A node
// tells which edition it has. If that is still the leader's, the answer has only the times, and the node renews all the
// grants of the full answer at once.
//
// So a renewal grants just what a full answer would have. It depends on nothing that the node must notice but a change
// in its list of shards.

// edition is all that a leadership's answers depend on, but for their times and dates.
type edition struct {
	// pageChanges counts the swaps of pages that have begun, and those that have ended.
	pageChanges          uint64
	incarnation, vouches uint64
	term, epochBumps     uint64
	confirmed            bool
}

// editionName returns zero below feature level 4. No name recurs, in this process or any other.
func (g *grantor) editionName() uint64 {
	s, k := g.l.s, g.l.keeper
	if s.directory.Level() < release.Rolling {
		return 0
	}
	allowance := g.allowance()
	now := edition{g.pageChanges, k.incarnation, k.leaseRecord.GetVouches(), allowance.Term, allowance.EpochBumps, !k.waiting()}
	if g.named == 0 || now != g.edition {
		s.editions++
		g.edition, g.named = now, s.m.Self().BootID+s.editions
	}
	return g.named
}

// grantTimes is how long the grants of one answer hold. Each is an Instant, which a renewal may raise.
type grantTimes struct{ until, leasedUntil, leasedAt atomic.Int64 }

// extend takes an answer's times. onOwnClock converts one that the leader has measured.
func (t *grantTimes) extend(asked machine.Instant, a *leasepb.Grants, onOwnClock func(time.Duration) time.Duration) {
	raise := func(instant *atomic.Int64, to machine.Instant) { instant.Store(max(instant.Load(), int64(to))) }
	end := func(left int64) machine.Instant {
		return asked.Add(onOwnClock(min(time.Duration(left), Longest.lasts())))
	}
	if a.GetRemaining() <= 0 {
		return
	}
	raise(&t.until, end(a.GetRemaining()))
	if a.GetLeased() > 0 {
		raise(&t.leasedUntil, end(a.GetLeased()))
	}
	if a.GetLeased() > 0 && !a.GetMayBeRetired() {
		raise(&t.leasedAt, asked)
	}
}

// roster is the last full answer that a node has taken.
type roster struct {
	edition uint64
	shards  []uint32
	asked   machine.Instant
	times   *grantTimes
	// whole says that every one of its grants has all of those times.
	whole    bool
	renewals int
}

// renewable reports whether an answer with no shards would do for these. A grant that has run out is given afresh.
func (r *roster) renewable(now machine.Instant, shards []uint32) bool {
	return r.edition != 0 && int64(now) < r.times.until.Load() && slices.Equal(r.shards, shards)
}

func newRoster(asked machine.Instant, a *leasepb.Grants, times *grantTimes) roster {
	r := roster{edition: a.GetEdition(), asked: asked, times: times, whole: true}
	for _, given := range a.GetShards() {
		r.shards = append(r.shards, given.GetShard())
		r.whole = r.whole && given.GetServed() && !given.GetWithheld()
	}
	return r
}
