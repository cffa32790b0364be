package lease

import (
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A recovery is a word or an order on which a region or a shard goes on, though nobody may remember which epochs were
// used. It takes its generation from its date:
//
//  1. The regions agree some epoch bumps, and write under them.
//  2. West dies for good. East returns on disks from before step 1, and takes over.
//  3. Nothing that is left says how many bumps there were, so no margin is sure to pass them. The date is.
//
// The word "recovery" leaves that to an epoch bump, which both regions agree. An order to take over says that the other
// region is down, and so sets the generation at once. Nothing else may, since a region that runs on believes that it
// remembers:
//
//  1. East loses power in a cut, is vouched for, and writes in the generation of that date.
//  2. East loses its disks. West, which has its lease, confirms it with the generation after its own.
//
// So the date of a vouch for the region, which says that the disks are current, counts only for the next epoch bump.
// An order with no date is refused, even if it comes to need one only while it waits for the witness or a disk.

// dateSlack is how many generations a true date may be behind: those of a word that waits, and of calendars that
// differ.
const dateSlack = uint64(2 * time.Minute / generation.Period)

// DateOf returns the date of a word or an order, which is zero if it has none.
func DateOf(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

func unixMsOf(date time.Time) int64 {
	if date.IsZero() {
		return 0
	}
	return date.UnixMilli()
}

// highestEpochBumps returns the highest count that the region has heard of, even as a proposal.
func (k *keeper) highestEpochBumps() uint64 {
	return max(k.leaseRecord.GetReservation().GetProposed(), k.knownEpochBumps())
}

// refusesUndated returns nil unless the order would now be a recovery, and has no date.
func (k *keeper) refusesUndated(now machine.Instant, o *order) *pb.Error {
	recovers := k.waiting() || k.owesEpochBump() || !k.share.present(now)
	if !recovers || o.word == NoWord || !o.date.IsZero() {
		return nil
	}
	return NeedsDate(k.region)
}

// NeedsDate refuses an order that has none.
func NeedsDate(region pb.Region) *pb.Error {
	return pb.Errorf(pb.Code_CODE_INVALID, "%s may have forgotten which epochs were used, and counts them "+
		"from the order's date; repeat with the present time as unix_ms", region.Name())
}

// recoverByOrder makes the takeover that is being decided a recovery.
func (k *keeper) recoverByOrder(c *leasepb.LeaseRecord) {
	unixMs := unixMsOf(k.order.date)
	k.noteRecovery(c, unixMs)
	r := c.FailoverTerm
	if r.Skipped == 0 {
		leaveOut(r, 1) // so that no shard writes until the takeover's wait is over, and with it the generation's Period
	}
	r.EpochBumps = generation.OfRecovery(k.highestEpochBumps(), unixMs)
	r.RecoveredIn = r.Term
}

// noteRecovery keeps the date for the status, which alone can tell an operator that it was wrong.
func (k *keeper) noteRecovery(c *leasepb.LeaseRecord, unixMs int64) {
	c.Recovery = &leasepb.Recovery{UnixMs: unixMs, Behind: unixMs != 0 && k.isPast(unixMs)}
}

// isPast reports whether the region remembers a generation of a later date.
func (k *keeper) isPast(unixMs int64) bool {
	return generation.Next(k.highestEpochBumps()) > generation.OfDate(unixMs)+dateSlack
}

// noteWordOfRecovery is for the end of a wait.
func (k *keeper) noteWordOfRecovery(now machine.Instant, c *leasepb.LeaseRecord) {
	if k.hasRecoveryWord(now) {
		k.noteRecovery(c, unixMsOf(k.recovery.Date))
	}
}

// noteDateOfVouch has the next epoch bump pass any recovery that a mistaken vouch overlooks.
func (k *keeper) noteDateOfVouch(now machine.Instant, c *leasepb.LeaseRecord) {
	if k.waiting() || !k.share.present(now) {
		c.Reservation = c.GetReservation().Max(&leasepb.Reservation{Vouched: generation.OfDate(k.vouchUnixMs)})
	}
}

// RecoveryAlarm says what the epochs of a region's last recovery rest on. It is empty if there has been none.
func (s Standing) RecoveryAlarm(region pb.Region) string {
	const risk = "epochs may have fallen or been used again, and an older quota or home may replace a later one"
	switch r := s.Recovery; {
	case r == nil:
		return ""
	case r.UnixMs == 0:
		return fmt.Sprintf("%s last recovered on a word that had no date; if its disks were old, %s",
			region.Name(), risk)
	case r.Behind:
		return fmt.Sprintf("%s last recovered on a word dated %s, and its epochs were already past that date; "+
			"if its disks were old, %s", region.Name(), generation.FormatDate(r.UnixMs), risk)
	default:
		return fmt.Sprintf("%s last recovered on a word dated %s; if that date or an earlier recovery's was wrong, %s",
			region.Name(), generation.FormatDate(r.UnixMs), risk)
	}
}
