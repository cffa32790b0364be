package lease

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// share is one node's part of its region's right to write. It is a value: the loop changes its own
// and publishes replicas.
type share struct {
	region pb.Region
	// failoverTerm is the highest heard from anyone, so it may be ahead of the directory's lease record.
	failoverTerm *leasepb.FailoverTerm
	// lastDeposedTerm is the last term in which the region was deposed. It never falls.
	lastDeposedTerm uint64
	expires         machine.Instant
	// earned is the end of as much of the lease as this node was given while it has led the directory. Only that goes
	// into grants. The rest came from other nodes, and may be the lease of a directory that has replaced this one.
	earned machine.Instant
	// passesUntil is the end of as much of the lease as the node may pass on. See acceptShare.
	passesUntil machine.Instant
	// heldAt is when the node last had a lease, and overlapUntil is how long it tells that that was too late. See overlap.go.
	heldAt, overlapUntil machine.Instant
	// inEffectAt is when the node first heard that its region's latest takeover was in effect, or zero.
	inEffectAt machine.Instant
	// shardsTerm is the highest that any shard is known to have. It never falls either.
	shardsTerm uint64
	// continuousUptime is until when the region is known not to have been down. See uptime.go.
	continuousUptime machine.Instant
	// vouchedAt is no later than the last vouch for the region, or zero if none is known.
	vouchedAt machine.Instant
	// vouchedFor is the incarnation that it was for. A share may come from a node of another founding.
	vouchedFor uint64
	// disksVouch is before any shard took over in its term on an operator's word for its disks, and decision before any did at all.
	disksVouch, decision termEvent
	// wantedEpochBumps is the highest count that any shard is known to have asked for. See EpochBumpSince.
	wantedEpochBumps uint64
	// restartEpochBumps is the count with which the directory's last restart on unproved disks ended. It never falls.
	restartEpochBumps uint64
	// proposal is the last that the region is known to have made.
	proposal epochBumpProposal
	pace     pace

	// bulletin is the leader's latest, and bulletinAsked is when it was asked for.
	bulletin      *leasepb.Bulletin
	bulletinAsked machine.Instant
}

func (s *share) holds(now machine.Instant, term uint64) bool {
	return now < s.expires && term >= s.lastDeposedTerm
}

// learn adopts a higher failover term. That may have begun before the latest epoch bump, which still counts.
func (s *share) learn(r *leasepb.FailoverTerm) {
	if !r.Outranks(s.failoverTerm) {
		return
	}
	another := r.Follows(s.failoverTerm)
	if r.GetEpochBumps() > s.failoverTerm.GetEpochBumps() && s.bulletin.GetRemoteFounding() != nil {
		s.bulletin = s.bulletin.CloneVT()
		s.bulletin.RemoteFounding = nil // the directory may have forgotten it
	}
	s.failoverTerm, s.lastDeposedTerm = r.WithEpochBumps(s.failoverTerm.GetEpochBumps()), max(s.lastDeposedTerm, r.LastDeposedTerm(s.region))
	if r.Deposed() == s.region {
		s.expires, s.passesUntil = 0, 0
		s.earned = 0
	}
	if another {
		s.inEffectAt = 0
	}
	if another && s.bulletin.GetOldLeaseExpired() {
		s.bulletin = s.bulletin.CloneVT()
		s.bulletin.OldLeaseExpired = false // it was said of another failover term
	}
}

// dateOfVouch returns an instant no later than the last vouch for that incarnation, or zero.
func (s *share) dateOfVouch(incarnation uint64) machine.Instant {
	if s.vouchedFor != incarnation {
		return 0
	}
	return s.vouchedAt
}

func (s *share) learnVouch(at machine.Instant, incarnation uint64) {
	if at > s.vouchedAt {
		s.vouchedAt, s.vouchedFor = at, incarnation
	}
}

func (s *share) learnShardsTerm(term uint64) { s.shardsTerm = max(s.shardsTerm, term) }

// extend takes a lease that was given to the directory which this node leads. It counts from asked.
func (s *share) extend(asked machine.Instant, lasts time.Duration) {
	s.borrow(asked, lasts)
	s.earned = max(s.earned, min(asked.Add(lasts), s.expires))
}

// borrow takes a lease from anyone.
func (s *share) borrow(asked machine.Instant, lasts time.Duration) {
	if lasts > 0 && s.failoverTerm.Deposed() != s.region {
		s.expires, s.passesUntil = max(s.expires, asked.Add(lasts)), max(s.passesUntil, asked.Add(lasts))
	}
}

// offer passes on what is left. Any node may, however stale: the other region waits out the whole
// lease, wherever in this one it has got to.
func (s *share) offer(now machine.Instant, ask *leasepb.ShareAsk) *leasepb.Share {
	offer := &leasepb.Share{
		Asked: ask.GetStamp(), FailoverTerm: s.failoverTerm,
		Remaining: int64(max(s.passesUntil.Sub(now), 0)), ContinuousUptime: int64(max(s.continuousUptime.Sub(now), 0)),
		OverlapShownFor: int64(max(s.overlapUntil.Sub(now), 0)), RestartEpochBumps: s.restartEpochBumps,
	}
	if s.proposal.count != 0 {
		offer.ProposedEpochBumps, offer.ProposalAge = s.proposal.count, int64(now.Sub(s.proposal.at))
	}
	if s.disksVouch.term != 0 {
		offer.DisksVouchedIn, offer.DisksVouchAge = s.disksVouch.term, int64(now.Sub(s.disksVouch.at))
	}
	if s.decision.term != 0 {
		offer.DecidedTerm, offer.DecisionAge = s.decision.term, int64(now.Sub(s.decision.at))
	}
	if s.vouchedAt != 0 {
		offer.VouchAge, offer.VouchedFor = new(int64(now.Sub(s.vouchedAt))), s.vouchedFor
	}
	return offer
}

// accept takes another node's offer, which answers an ask of this boot.
func (s *share) accept(offer *leasepb.Share) {
	if s.failoverTerm.Outranks(offer.GetFailoverTerm()) {
		return
	}
	s.learn(offer.GetFailoverTerm())
	s.restartEpochBumps = max(s.restartEpochBumps, offer.GetRestartEpochBumps())
	asked := machine.Instant(offer.GetAsked().GetInstant())
	s.borrow(asked, discount(min(time.Duration(offer.GetRemaining()), Longest.lasts())))
	s.extendUptime(asked, discount(min(time.Duration(offer.GetContinuousUptime()), uptimeLasts)))
	s.learnProposal(epochBumpProposal{offer.GetProposedEpochBumps(), asked.Add(-stretch(max(time.Duration(offer.GetProposalAge()), 0)))})
	if left := time.Duration(offer.GetOverlapShownFor()); left > 0 {
		s.overlapUntil = max(s.overlapUntil, asked.Add(discount(min(left, overlapShown))))
	}
	s.decision.learn(termEvent{offer.GetDecidedTerm(), asked.Add(-stretch(max(time.Duration(offer.GetDecisionAge()), 0)))})
	s.disksVouch.learn(termEvent{offer.GetDisksVouchedIn(), asked.Add(-stretch(max(time.Duration(offer.GetDisksVouchAge()), 0)))})
	s.learnVouch(DateWord(asked, offer.VouchAge), offer.GetVouchedFor())
	if offer.GetBulletin() != nil && asked >= s.bulletinAsked {
		s.bulletin, s.bulletinAsked = offer.GetBulletin(), asked
	}
}

// A node's former machine may still run. Its shards get no grants (histories.go), but with its successors' lease it would
// pass for a part of the region in all else. So a node gives the lease to no machine that its cluster map has at another
// address or on a later disk, and to one that is no member only if that holds no shard.

// acceptShare takes another node's offer. A node that cannot reach the directory's leader gets the lease from others, but no cluster map, and
// so may take a former machine for a member. It therefore passes on only what it got from a node that has the same members.
func (s *Service) acceptShare(offer *leasepb.Share) {
	share := &s.view.share
	passed := share.passesUntil
	if share.accept(offer); offer.GetMembers() != s.directory.Near().MembersDigest() {
		share.passesUntil = min(share.passesUntil, passed)
	}
}
