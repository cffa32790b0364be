// Package numbering says which numbers a tenant's sequences give, as pure functions.
//
// A number is its sequence's count plus the tenant's shift. The count rises by one, is replicated with the write that
// took it, and is undone with that write. So after a takeover the survivor's count may lack numbers that buyers have
// seen. The shift passes them, by two rules:
//
//  1. An owner gives at most [limits.UnreplicatedNumbers] that the other region does not have.
//  2. Each change of epoch but a move raises the shift, by more than that for every epoch that it has passed.
//
// Two histories of a tenant that have parted therefore have counts that differ by less than one step of the shift. And
// they never share an epoch from after their parting, which takeovers, raises and epoch bumps already see to. So their
// numbers are apart, with no word between the regions and nothing to do at the takeover itself.
//
// journal/decisions/numbers.md has the whole argument, and its limits.
package numbering

import (
	"slices"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// PerEpoch is what the shift rises by for one epoch. A generation is worth its own generation.Step, since dates use
// nearly all of 53 bits. That is 9.618 of these: it passes eight forgotten epochs, and by the golden ratio no small
// count of generations lands where some count of epochs would.
const PerEpoch = 5_198_503

const _ = uint(PerEpoch - limits.UnreplicatedNumbers - limits.CommitOps)

func risen(epoch uint64, t *keyspace.Row) uint64 {
	return epoch - min(epoch, t.OriginalEpoch()+t.ImportedEpochs)
}

// worth returns the shift that a tenant's epoch stands for.
func worth(epoch uint64, t *keyspace.Row) uint64 {
	ofTakeovers := risen(epoch, t) % generation.Step
	return risen(epoch, t) - ofTakeovers + ofTakeovers*PerEpoch
}

// lastBreak returns the latest epoch that may have begun without all the writes before it. If the history does not
// reach back far enough to tell, it returns the oldest that the history has.
func lastBreak(n *shardpb.Numbers, t *keyspace.Row, history []*pb.EpochChange) uint64 {
	for _, change := range slices.Backward(history) {
		if change.Epoch <= n.Epoch {
			return n.ShiftedFor
		}
		if change.Cause != "move" {
			return change.Epoch
		}
	}
	if len(history) == 0 {
		return t.Epoch
	}
	return history[0].Epoch
}

// pass raises the shift for one break.
//
// A raise may take an epoch to a later generation with fewer takeovers, which is worth less. The shift then goes on as
// if the earlier one had had none.
func pass(n *shardpb.Numbers, t *keyspace.Row, epoch uint64) {
	if epoch <= n.ShiftedFor {
		return
	}
	was, now := worth(n.ShiftedFor, t), worth(epoch, t)
	if now < was+PerEpoch {
		was -= risen(n.ShiftedFor, t) % generation.Step * PerEpoch
	}
	n.Shift += max(now, was+PerEpoch) - was
	n.ShiftedFor = epoch
}

// passEach passes the breaks one by one, so that the shift does not depend on when numbers were taken. If the history
// does not reach back far enough, its oldest change counts as one.
func passEach(n *shardpb.Numbers, t *keyspace.Row, history []*pb.EpochChange) {
	if len(history) == 0 {
		pass(n, t, t.Epoch)
	}
	for i, change := range history {
		if change.Epoch > n.Epoch && (change.Cause != "move" || i == 0) {
			pass(n, t, change.Epoch)
		}
	}
}

// CatchUp raises a tenant's shift for the epochs that it has had since its last number. It asks for the tenant's
// history only if there are any. Unless eachBreak is set, it passes only the last, as release 0.4.0 does.
func CatchUp(
	n *shardpb.Numbers, t *keyspace.Row, logs *ownership.ShardState, history func() []*pb.EpochChange, eachBreak bool,
) {
	if n.Epoch == 0 {
		n.Epoch, n.ShiftedFor = t.OriginalEpoch(), t.OriginalEpoch()
	}
	// Until its shard has had a takeover or an epoch bump, a tenant has only moved, however long its history.
	onlyMoved := ownership.Term(logs.Term) == ownership.FirstTerm && logs.Outbox.EpochBumps+logs.Inbox.EpochBumps == 0
	if n.Epoch == t.Epoch || onlyMoved && t.ReplayedEpoch == 0 {
		n.Epoch = t.Epoch
		return
	}
	if eachBreak {
		passEach(n, t, history())
	} else if epoch := lastBreak(n, t, history()); epoch > n.ShiftedFor {
		was, now := worth(n.ShiftedFor, t), worth(epoch, t)
		n.Shift += max(now, was+PerEpoch) - was // An epoch bump may take keyspace.MostRise off again.
		n.ShiftedFor = epoch
	}
	n.Epoch = t.Epoch
}

// NoteDelivery takes in how far the other region has this one's log.
//
// It keeps no list of the writes that are on their way, but only the last and one earlier, which is replaced once it
// has arrived. So Delivered is behind by two round trips at most.
func NoteDelivery(n *shardpb.Numbers, here pb.Region, delivered uint64) {
	switch {
	case n.LastOrigin != here || n.LastOffset <= delivered:
		n.Delivered, n.Awaited, n.AwaitedOffset = n.Given, 0, 0
	case n.AwaitedOffset <= delivered:
		n.Delivered, n.Awaited, n.AwaitedOffset = max(n.Delivered, n.Awaited), n.Given, n.LastOffset
	}
}

// Highest returns a number that none of the tenant's sequences has passed.
func Highest(n *shardpb.Numbers) uint64 { return n.GetShift() + n.GetGiven() }

// RestoredShift returns the least shift of a tenant whose restore asks for one. It counts the tenant's takeovers, so
// that a request which is stranded and made again gives none of the numbers that its first attempt gave.
func RestoredShift(asked uint64, t *keyspace.Row) uint64 {
	return asked + risen(t.Epoch, t)%generation.Step*PerEpoch
}

// restoreMargin is for what a tenant was given while its backup was being taken.
const restoreMargin = 10_000_000_000

// AfterRestore returns the shift of a tenant that is restored from a backup, given the backup's Highest and two dates.
//
// Nothing tells what the backup's tenant has given since. But the calendar gains a generation every 5 s, which is more
// than any tenant's numbers can, by its writes, takeovers and epoch bumps together. The exception is a cluster's first
// bump, which is allowed for here. A cluster's first recovery reaches the calendar, so it is passed only if the tenant
// had not been restored before.
func AfterRestore(highest uint64, takenUnixMs, nowUnixMs int64) uint64 {
	taken, now := worthOfDate(takenUnixMs), worthOfDate(nowUnixMs)
	return max(highest+generation.Epochs(1), taken) + (now - min(now, taken)) + restoreMargin
}

// worthOfDate rises with each millisecond, so that a restore also passes one that was made in the same generation.
func worthOfDate(unixMs int64) uint64 {
	period := uint64(generation.Period.Milliseconds())
	return generation.Epochs(generation.OfDate(unixMs)) + uint64(unixMs)%period*(generation.Step/period)
}
