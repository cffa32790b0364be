package lease

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// Grant is what the directory last told this node of a shard. Only a renewal changes it, and only its times. See histories.go.
type Grant struct {
	history, directory uint64
	// given is nil if that answer gave it no time. Its part of the lease counts only if it is Served.
	given *grantTimes
	// These are what it had from earlier answers. leasedAt is when the node last asked and was given a lease.
	until, leasedUntil, leasedAt machine.Instant

	// SucceededAt is when the node first heard that this history had taken another's place, or zero if it took none.
	SucceededAt machine.Instant
	// VouchSpent says that another history may have used the last vouch for the region.
	VouchSpent bool
	// Confirmed says that the directory was.
	Confirmed bool
	// Served says that the directory has noted that the shard is no longer new.
	Served bool
	// Allowance may be nil.
	Allowance *leasepb.Allowance
}

// Admitted reports whether the directory has named the history as the shard's present one.
func (g *Grant) Admitted() bool { return g.history != 0 }

// Held reports whether the history is the shard's present one, and no other holds a grant. The region need have no lease.
func (g *Grant) Held(now machine.Instant) bool { return now < g.HeldUntil() }

// HeldUntil returns when that ends, unless it is renewed.
func (g *Grant) HeldUntil() machine.Instant {
	if g.given == nil {
		return g.until
	}
	return max(g.until, machine.Instant(g.given.until.Load()))
}

// lease returns until when it has its part of the lease, and when the node last asked and was given that.
func (g *Grant) lease() (until, asked machine.Instant) {
	if g.given != nil && g.Served {
		return max(g.leasedUntil, machine.Instant(g.given.leasedUntil.Load())), max(g.leasedAt, machine.Instant(g.given.leasedAt.Load()))
	}
	return g.leasedUntil, g.leasedAt
}

// Leased reports whether it also has its part of the lease that was given to its directory. That comes only once the
// shard is noted to have served: one that then loses its disks in both regions cannot pass for new.
func (g *Grant) Leased(now machine.Instant) bool {
	until, _ := g.lease()
	return now < until
}

// LeasedSince reports whether the directory gave it a lease in answer to an ask from after that instant.
// One that may yet turn out to be retired does not count.
func (g *Grant) LeasedSince(at machine.Instant) bool {
	_, asked := g.lease()
	return asked > at
}

// Claimant is a node's shards. Its methods run on the loop.
type Claimant interface {
	// Shards lists them all. The list is never changed.
	Shards() []uint32
	// Claims has a claim for each that the node leads, and names those that are forming. Of those that rest it need have only a part.
	Claims(part, parts int) *leasepb.GrantAsk
	// Granted tells that a shard has been given a grant, and had none.
	Granted(shard uint32, g *Grant)
	// EndHistory has a shard begin a history, if it is still in this one.
	EndHistory(shard uint32, history uint64)
}

// grantee is a node's part in the grants. They travel with its share of the lease, and so cost no packet.
type grantee struct {
	claimant Claimant
	grants   [limits.Shards]atomic.Pointer[Grant]
	askDue   bool
	roster   roster
	// editions counts those that this process has named as a leader.
	editions uint64
	// claimed lists the shards of the last ask.
	claimed []uint32
	// reaskAt paces the asks that answers call for. Two directories may both answer each one.
	reaskAt machine.Instant
}

var noGrant = &Grant{}

// claimParts is over how many renewals the claims of resting shards are spread. Those take far less than Longest.Silence.
const claimParts = 6

// SetClaimant must be called before the loop's next turn, on a node that has shards.
func (s *Service) SetClaimant(c Claimant) { s.claimant = c }

// Grant implements Holder.
func (s *Service) Grant(shard uint32, history uint64) *Grant {
	if g := s.lastGrant(shard); g.history == history {
		return g
	}
	return noGrant
}

func (s *Service) lastGrant(shard uint32) *Grant {
	if g := s.grants[shard].Load(); g != nil {
		return g
	}
	return noGrant
}

// AskForGrants has the node ask at once, instead of at its next turn. Call it on the loop.
func (s *Service) AskForGrants() {
	if s.askDue {
		return
	}
	s.askDue = true
	s.m.Soon(func() {
		s.askDue = false
		if l := s.leadership(); l != nil {
			l.grantOwnShards()
		} else if leader, known := s.directory.Leader(); known && leader != s.m.Self().Peer {
			s.askShare(leader)
		}
	})
}

// renewOwnGrants follows every event at the directory's leader. If it has many shards, it asks for them only as often as
// another node would, unless they may now do more.
func (l *leadership) renewOwnGrants() {
	s := l.s
	many := len(s.claimed) > rota.Few || s.config.ActsLarge && len(s.claimed) > 0
	if many && s.m.Now().Sub(l.grantedOwnAt) < s.config.Length.shareEvery(s.directory.Near()) {
		had, has := s.lastGrant(s.claimed[0]).Allowance, l.grantor.allowance()
		if had.GetTerm() == has.Term && had.GetEpochBumps() == has.EpochBumps && !s.lacksGrants() {
			return
		}
	}
	s.AskForGrants()
}

func (l *leadership) grantOwnShards() {
	s, self := l.s, l.s.m.Self()
	asked := s.m.Now()
	l.grantedOwnAt = asked
	grants := l.grantor.answer(self.Name, self.Address, s.stamp(asked), s.grantAsk())
	s.acceptGrants(asked, grants, func(d time.Duration) time.Duration { return d })
}

func (s *Service) grantAsk() *leasepb.GrantAsk {
	if s.claimant == nil {
		return nil
	}
	s.claimed = s.claimant.Shards()
	var ask *leasepb.GrantAsk
	if s.roster.renewable(s.m.Now(), s.claimed) {
		ask = s.claimant.Claims(s.roster.renewals%claimParts, claimParts)
		ask.Edition = s.roster.edition
	} else {
		ask = s.claimant.Claims(0, 1)
	}
	ask.Shards = s.claimed
	for _, claim := range ask.GetClaims() {
		seen := s.lastGrant(claim.GetShard())
		claim.SeenPresent, claim.SeenDirectory = seen.history, seen.directory
	}
	return ask
}

// lacksGrants reports whether some shard has much less of the lease than the node has.
func (s *Service) lacksGrants() bool {
	enough := s.view.share.expires.Add(-s.config.Length.beat())
	if r := &s.roster; r.whole && int64(enough) < r.times.leasedUntil.Load() && slices.Equal(r.shards, s.claimed) {
		return false
	}
	return slices.ContainsFunc(s.claimed, func(shard uint32) bool {
		return !s.lastGrant(shard).Leased(enough)
	})
}

// acceptGrants takes the answer to an ask of this boot. onOwnClock converts a time that the leader has measured.
func (s *Service) acceptGrants(asked machine.Instant, a *leasepb.Grants, onOwnClock func(time.Duration) time.Duration) {
	now := s.m.Now()
	s.view.share.learnDates(now, a)
	switch r := &s.roster; {
	case a == nil:
	case !a.GetRenews():
		s.acceptFull(now, asked, a, onOwnClock)
	case a.GetEdition() == r.edition && asked >= r.asked && r.renewable(now, s.claimed):
		r.times.extend(asked, a, onOwnClock)
		r.asked = asked
		r.renewals++
	}
	for _, claim := range a.GetEnded() {
		s.claimant.EndHistory(claim.GetShard(), claim.GetHistory())
	}
}

func (s *Service) acceptFull(now, asked machine.Instant, a *leasepb.Grants, onOwnClock func(time.Duration) time.Duration) {
	if asked < s.roster.asked {
		return
	}
	times := &grantTimes{}
	times.extend(asked, a, onOwnClock)
	s.roster = newRoster(asked, a, times)
	for _, given := range a.GetShards() {
		g := &Grant{
			history: given.GetPresent(), directory: a.GetDirectory(),
			Confirmed: a.GetConfirmed(), Served: given.GetServed(),
			Allowance: a.GetAllowance(), VouchSpent: given.GetVouchSpent(),
		}
		if given.GetDisplaces() {
			g.SucceededAt = now
		}
		if !given.GetWithheld() && a.GetRemaining() > 0 {
			g.given = times
		}
		if given.GetShard() < limits.Shards {
			s.keepGrant(now, given.GetShard(), g)
		}
	}
}

func (s *Service) keepGrant(now machine.Instant, shard uint32, g *Grant) {
	was := s.lastGrant(shard)
	renews := g.history == was.history && g.directory == was.directory
	if renews {
		if g.given == nil {
			g.Allowance = was.Allowance // The history may be about to be retired, with the allowance that it has had.
		}
		g.SucceededAt = was.SucceededAt
		g.until = was.HeldUntil()
		g.leasedUntil, g.leasedAt = was.lease()
	}
	s.grants[shard].Store(g)
	switch {
	case g.Held(now) && (!renews || !was.Held(now)):
		s.claimant.Granted(shard, g)
	case !renews && now >= s.reaskAt:
		s.reaskAt = now.Add(s.config.Length.beat())
		s.AskForGrants() // Its claim had not seen this page.
	}
}

// relayAsk passes an ask on to the directory's leader, which the node may be unable to reach. Only the leader can grant.
func (s *Service) relayAsk(from machine.Sender, ask *leasepb.ShareAsk) {
	leader, known := s.directory.Leader()
	if known && leader != from.Peer && leader != s.m.Self().Peer && len(ask.GetGrants().GetShards()) > 0 {
		relay := &leasepb.Relay{Name: from.Name, Address: from.Address, Asked: ask.GetStamp(), Ask: ask.GetGrants()}
		s.sendRelay(leader, relay)
	}
}

// receiveRelay takes an ask at the leader, or its answer at the node between or at the one that asked.
func (s *Service) receiveRelay(from machine.Sender, r *leasepb.Relay) {
	switch l := s.leadership(); {
	case r.GetAsk() != nil && l != nil:
		s.lastAsks[r.GetName()] = lastAsk{r.GetAsked().CloneVT(), s.m.Now()}
		grants := l.grantor.answer(r.GetName(), r.GetAddress(), r.GetAsked(), r.GetAsk())
		s.sendRelay(from.Peer, &leasepb.Relay{Address: r.GetAddress(), Asked: r.GetAsked(), Grants: grants})
	case r.GetAsk() != nil:
	case r.GetAddress() != "":
		asker := machine.Peer{Site: from.Site, Address: r.GetAddress()}
		s.sendRelay(asker, &leasepb.Relay{Asked: r.GetAsked(), Grants: r.GetGrants()})
	case s.stamped(r.GetAsked()):
		s.acceptGrants(machine.Instant(r.GetAsked().GetInstant()), r.GetGrants(), discount)
	}
}

func (s *Service) sendRelay(to machine.Peer, r *leasepb.Relay) {
	s.send(to, &leasepb.Envelope{Body: &leasepb.Envelope_Relay{Relay: r}})
}
