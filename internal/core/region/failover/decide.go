package failover

import (
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
)

// Facts is all that a shard's leader knows when it decides.
type Facts struct {
	Shard    *ownership.ShardState
	Standing lease.Standing
	// HoldsLease says that the region has a lease at this instant, in its present term.
	HoldsLease bool
	// PeerSilent says that the leader has listened for its peer shard, and heard nothing for a while.
	PeerSilent bool
	// Opened is when the leader's replica was opened or, if later, when it saw the shard's other replicas restart.
	Opened machine.Instant
	// Vouched says that an operator's word for the region covers the shard.
	Vouched bool
	// DisksVouchedIn is the term in which an operator said that this region's disks are all that is left, or zero.
	DisksVouchedIn uint64
	// UndoLost says that a shard which is rejoining has lost some of what would undo its stranded writes.
	UndoLost bool
}

// Decision is what a shard's leader does next about who owns its tenants.
type Decision int

// The decisions.
const (
	// CarryOn leaves ownership as it is, and the leader free for its routine work.
	CarryOn Decision = iota
	// Wait proposes nothing at all.
	Wait
	// Rejoin takes the next step of a rejoin, which undoes some of the stranded writes.
	Rejoin
	// Resume ends the wait after a restart, without the peer shard's confirmation.
	Resume
	// TakeOver takes the other region's tenants.
	TakeOver
	// TakeOverWithWhatIsLeft does so from records that may be old, and gives up whatever only the other region had.
	TakeOverWithWhatIsLeft
	// TakeOverUnseeded is the same for a shard that must first give up a re-seed.
	TakeOverUnseeded
)

// Decide says whether a shard takes over, goes on with its rejoin, or resumes alone. It is a pure function.
//
// Two decisions come before it. Package lease decides that the region takes over (lease/takeover.go), and says so in
// the standing. A rejoin begins when the shard hears of the takeover from its peer shard, which package ownership
// judges.
func Decide(f Facts) Decision {
	a, due := f.Shard, f.takeoverDue()
	needsNoPeer := f.mayGoOnAlone() || f.provedCurrent() || f.presumedCurrent()
	switch {
	case a.Phase == ownership.Phase_PHASE_UNDOING && f.UndoLost:
		return Wait // The step would fail on every replica. The peer shard's next hello turns the rejoin into a re-seed.
	case a.Phase == ownership.Phase_PHASE_UNDOING:
		return Rejoin
	case a.Waiting && needsNoPeer && a.Phase == ownership.Phase_PHASE_SOUND:
		return Resume
	case due && !f.HoldsLease:
		return Wait // The region may have been down since it decided, and the other truly told so.
	case due && a.MayBeOld() && f.allThatIsLeft():
		return TakeOverWithWhatIsLeft
	case due && a.Behind() && !f.mayGoOnAlone():
		return CarryOn // To take over would strand writes that were acknowledged because both regions had them.
	case due && (a.Readable() || f.mayGoOnAlone() && a.MayTakeOver()):
		return TakeOver
	case due && f.peerGone() && f.allThatIsLeft() && a.AwaitsSeed():
		return TakeOverUnseeded
	default:
		return CarryOn
	}
}

// takeoverDue reports whether the region has taken over, the other's last lease has expired, and this shard has yet to
// follow.
func (f Facts) takeoverDue() bool {
	a, standing := f.Shard, f.Standing
	behind := uint64(ownership.TermOf(standing.Term, a.Region)) > a.Term
	return standing.OldLeaseExpired && standing.Survivor == a.Region && behind &&
		!standing.Skip.Miscounts(ownership.Term(a.Term).Number())
}

func (f Facts) peerGone() bool { return f.PeerSilent && !f.Standing.LinkUp }

// HeldBack reports whether a takeover waits for a silent peer shard, because the records may be old.
func (f Facts) HeldBack() bool { return f.takeoverDue() && f.Shard.MayBeOld() && f.PeerSilent }

// allThatIsLeft reports whether an operator has given up whatever only the peer shard has.
func (f Facts) allThatIsLeft() bool {
	return f.PeerSilent && f.DisksVouchedIn == f.Standing.Term && f.Standing.DisksVouchedAt > f.Opened
}

// NeedsNewTerm reports whether a takeover waits because the shard may have carried it out from the same old records,
// and forgotten that.
func (f Facts) NeedsNewTerm() bool {
	mayHaveUsedWord := f.Standing.DisksVouched && f.Standing.DisksVouchedAt <= f.Opened
	return mayHaveUsedWord && f.takeoverDue() && f.PeerSilent && (f.Shard.MayBeOld() || f.Shard.AwaitsSeed())
}

// mayGoOnAlone reports whether an operator's word stands in for the peer shard's.
//
// A restarted shard may be missing writes, so it normally waits for its peer shard to confirm it. If that is gone, it
// goes on only on an operator's word. Not even its own takeover is enough: these disks could be older than writes that
// it has since acknowledged, or sent to the peer shard, and a later takeover would strand those. An order to take over
// is no such word, even for a shard that was rejoining: its disks may have been copied during a rejoin of long ago.
//
// A vouch holds even if the link is up, since the peer shard's replicas may be waiting for a machine that will never
// return. What they hold cannot confirm this shard in its place: the missing machine may have a write that they lack.
func (f Facts) mayGoOnAlone() bool { return f.PeerSilent && f.Vouched }

// provedCurrent reports whether a restarted shard needs nobody's word.
//
// A shard on proved disks is no worse off than one that was frozen. It has listened for its peer shard only so as not
// to serve records that a takeover has outdated. A lease rules that out. Between two sites nothing can, and a cut must
// not stop reads. But one that has met a fork goes on waiting, since the other side may be serving the same tenants.
func (f Facts) provedCurrent() bool {
	notDeposed := f.HoldsLease || f.Standing.Witness == "none" && f.Standing.Deposed != f.Shard.Region
	return f.Shard.Proved && !f.Shard.Forked && f.PeerSilent && notDeposed
}

// presumedCurrent reports whether `vouch-after` stands in for a vouch. It says that the disks are current,
// and the lease shows that the region was not taken over. Should the word be false, the disks may lack a move, so it
// counts only where the other region can write nothing.
func (f Facts) presumedCurrent() bool {
	a := f.Shard
	alone := f.Standing.Deposed == a.Region.Other() && f.Standing.OldLeaseExpired
	return a.PresumedIntact && !a.Behind() && !a.Forked && f.peerGone() && f.HoldsLease && alone
}
