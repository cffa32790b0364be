package apply

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A survivor may have a key that the other region has let expire, and has used again in a write that is now stranded. A
// commit under that key is then either a repeat of the first write, which must write nothing, or the retry of the
// second, which must be written. Nothing here tells which, so it is refused. A key is in doubt only if both of these
// hold as the shard takes over:
//
//   - It may be over an hour old. No region lets a younger one be used again.
//   - It is unguarded: the other region need not have waited for this one's word. That is so of a key that is not
//     shared (idempotency_ages.go), of one that an earlier takeover had in doubt, and of all keys if the other region may have
//     taken over unheard, or these disks may be old.
//
// The doubt ends when the ledger has all that was stranded, or when the key is surely over an hour old, and so may
// expire.
//
// A shard's age errs toward too little, so the first condition needs a second clock, State.ClockMs, which errs toward
// too much. Its leaders say how much time has passed. A new one says it also for the time between leaders, or says that
// it may have been hours.
const (
	// survivorTrustsKey is receiverKeepsKey, less the ticks by which the two regions may date a key wrongly.
	survivorTrustsKey = receiverKeepsKey - 2*ClockPeriod
	// nonOwnerTrustsKey leaves out the other region's takeover, after which this one has no lease to answer under.
	nonOwnerTrustsKey = liveGenerationsAge - 2*ClockPeriod

	liveGenerationsAge = (cache.LiveGenerations - 1) * cache.GenerationAge
	ClockPeriod        = 10 * time.Second
	// UnknownTime is enough to put every key in doubt.
	UnknownTime = 2 * time.Hour
)

func clockSeconds(state *shardpb.State) int64 { return int64(state.ClockMs / 1000) }

// keysThrough returns where the keys of both logs end that are old, by some measure.
func keysThrough(state *shardpb.State, old func(*shardpb.KeyBracket) bool) (outbox, inbox uint64) {
	outbox, _ = bracketsThrough(state.OutboxKeys, state.ShardState.Outbox.End, old)
	inbox, _ = bracketsThrough(state.InboxKeys, state.ShardState.Inbox.End, old)
	return outbox, inbox
}

// EndsOf returns nil if both are zero.
func EndsOf(here pb.Region, outbox, inbox uint64) *shardpb.LogEnds {
	switch {
	case outbox == 0 && inbox == 0:
		return nil
	case here == pb.East:
		return &shardpb.LogEnds{East: outbox, West: inbox}
	default:
		return &shardpb.LogEnds{East: inbox, West: outbox}
	}
}

func SurelyOldKeys(state *shardpb.State) *shardpb.LogEnds {
	outbox, inbox := keysThrough(state, surelyOlder(state, receiverKeepsKey))
	return Furthest(EndsOf(state.ShardState.Region, outbox, inbox), state.KeysDue)
}

// findDoubts returns the unguarded keys that may be older than trusted, or nil if there are none.
func findDoubts(state *shardpb.State, trusted time.Duration, unguarded *shardpb.LogEnds) *shardpb.KeyDoubts {
	here, older := state.ShardState.Region, surelyOlder(state, trusted)
	outbox, inbox := keysThrough(state, func(b *shardpb.KeyBracket) bool {
		return b.SinceSeconds+int64(trusted.Seconds()) <= clockSeconds(state) || older(b)
	})
	doubts := &shardpb.KeyDoubts{
		Through: EndsOf(here, min(outbox, keyspace.EndOf(unguarded, here)),
			min(inbox, keyspace.EndOf(unguarded, here.Other()))),
	}
	if inbox > max(state.KeysShared, state.InboxKeys.GetOldThrough()) {
		doubts.InboxAfter, doubts.InboxThrough = state.KeysShared, inbox
	} else if doubts.Through == nil {
		return nil
	}
	return doubts
}

// DoubtsOfNonOwner names the keys whose repeats are left to the tenant's owner, if that is the other region.
func DoubtsOfNonOwner(state *shardpb.State) *shardpb.KeyDoubts {
	return findDoubts(state, nonOwnerTrustsKey, state.KeysUnguarded)
}

// doubtKeys is for a takeover, whose entry must tell the other region what it returns: these keys may now expire here
// unannounced.
func (c *Change) doubtKeys(allUnguarded bool) *shardpb.LogEnds {
	unguarded := c.State.KeysUnguarded
	if allUnguarded {
		unguarded = c.logEnds()
	}
	doubts := findDoubts(c.State, survivorTrustsKey, unguarded)
	c.State.KeyDoubts = doubts
	return Furthest(doubts.GetThrough(), EndsOf(c.Here, 0, doubts.GetInboxThrough()))
}

// adoptKeyAges is for the end of a re-seed. The survivor's brackets are those of the other log here, and are set to
// this shard's clocks.
func (c *Change) adoptKeyAges(survivor *shardpb.State) {
	state := c.State
	adopt := func(ages *shardpb.KeyAges) *shardpb.KeyAges {
		for _, b := range ages.GetBrackets() {
			b.BeforeSeconds += int64(cache.AgeSeconds(state)) - int64(cache.AgeSeconds(survivor)) + 1
			b.SinceSeconds += int64(state.SeedBeganMs/1000) - clockSeconds(survivor) - int64(ClockPeriod.Seconds())
		}
		return &shardpb.KeyAges{Brackets: ages.GetBrackets(), EndedThrough: ages.GetEndedThrough()}
	}
	state.OutboxKeys, state.InboxKeys, state.KeysUnguarded = adopt(survivor.InboxKeys), adopt(survivor.OutboxKeys), survivor.KeysUnguarded
}

func errKeyInDoubt(here pb.Region) *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a write with this idempotency key is in force, but may be over an hour old, and %s may have made another with it "+
		"before %s took over. Read the records, and use a new key if you still want the write; or try again once %[1]s has rejoined. "+
		"The key expires within about an hour, and a repeat is then a new write",
		here.Other().Name(), here.Name())
}

// The second use of a key may also be lost with its disks, and then no ledger will tell its retry from a repeat:
//
//  1. East is cut off from West, and makes a write. Over an hour later it lets the key be used again.
//  2. It comes back on disks from between the two. To East that is like any power loss, and the key is young.
//
// But West knows when it last had all of East's log. If that was LongBehind ago, or its processes have restarted and
// cannot say, the keys on those disks are refused until they expire. To clear the loss does not say that nothing was
// lost.

// LongBehind is less than any key is kept, with a margin for clocks that drift.
const LongBehind = 58 * time.Minute

// doubtKeysBeforeLoss is for a shard that is being confirmed. The mark is in the list of losses, so the peer shard gets
// it too.
func (c *Change) doubtKeysBeforeLoss() {
	if a := c.ShardState; a.Recovery.MayHaveLostWritesAfter(a.Position(c.Here, a.Outbox.End)) {
		return // They are refused already.
	}
	for _, record := range c.State.Losses {
		if loss := record.Loss; loss.Region == c.Here && !loss.Cleared && loss.Window.AfterOffset == c.ShardState.Outbox.End {
			record.KeysDoubtedIn = c.ShardState.Term
		}
	}
}

// lossThatMayHaveUsed returns a loss in which a key may have been used again, or nil. After a re-seed, offsets are used
// again in a later term.
func (c *Change) lossThatMayHaveUsed(r *keyspace.IdempotencyRecord) *pb.Loss {
	for _, record := range c.State.Losses {
		if record.Loss.Cleared && !record.KeysStayDoubted || wasYoungThroughout(r, record) {
			continue
		}
		if loss := record.Loss; record.KeysDoubtedIn != 0 && r.Origin == loss.Region && r.Offset <= loss.Window.AfterOffset &&
			uint64(c.ShardState.Position(r.Origin, r.Offset).Term) <= record.KeysDoubtedIn {
			return loss
		}
	}
	return nil
}

// wasYoungThroughout reports whether a key could not have been used again while the region was down. The calendar is
// believed here, since it alone has shown that there was such a time. One that has gone back shows nothing.
func wasYoungThroughout(r *keyspace.IdempotencyRecord, record *shardpb.LossRecord) bool {
	window, used := record.Loss.Window, int64(r.UnixSeconds)*1000
	inOrder := window.FromUnixMs != 0 && used <= window.ToUnixMs
	return record.Downtime && inOrder && window.ToUnixMs-used < LongBehind.Milliseconds()
}

func errKeyBeforeLoss(loss *pb.Loss) *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a write with this idempotency key is in force, but may be over an hour old, and %s may have made another with it and lost that. "+
		"Read the records, and use a new key if you still want the write. "+
		"The key expires within about an hour, and a repeat is then a new write. See the possible loss %s",
		loss.Region.Name(), loss.Id)
}

// West's word is not always to be had. It may have been down too, or East may go on by a vouch, or have lost a whole
// takeover. But a key is used again only once it is over an hour old, and no answer is promised to so late a repeat. So
// a shard that may lack writes answers from no such key.
//
// The shard's age does not count the time that was lost with the disks. Only a calendar can show that, so one is
// believed here if two machines have it. It can only cause a refusal.

// MayLackWrites reports whether a possible loss is open, or may yet be listed. The peer shard tells of its losses
// before it sends the entry that ends a re-seed, or the one that raises its epochs.
func (c *Change) MayLackWrites() bool {
	a := c.ShardState
	reseeding := a.ForkOpen() && ownership.Term(a.Term).Round() > 0
	return OpenLosses(c.State.Losses) > 0 || reseeding || a.Inbox.EpochBumps < a.Outbox.EpochBumps
}

func (c *Change) overAnHourOld(r *keyspace.IdempotencyRecord) bool {
	byCalendar := c.calendarAgreed && r.UnixSeconds != 0 && c.unixMs/1000-int64(r.UnixSeconds) >= int64(survivorTrustsKey.Seconds())
	return byCalendar || r.Within(SurelyOldKeys(c.State))
}

func errOldKeyAfterLoss() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a write with this idempotency key is in force, but is over an hour old, and another may have been made with it and lost. "+
		"Read the records, and use a new key if you still want the write; or try again once an operator has cleared the possible losses in /v1/losses")
}

// If a shard that may have forgotten goes on by a word, no process can say how much time was lost, and the calendars
// may be wrong too. Every key from before then is refused until it expires, or until an operator has said of both
// regions that their disks were current.

func (c *Change) isFromBeforeRecovery(r *keyspace.IdempotencyRecord) bool {
	return c.ShardState.Recovery.MayHaveLostWritesAfter(c.ShardState.Position(r.Origin, r.Offset))
}

func errKeyBeforeRecovery() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a write with this idempotency key is in force, but its shard "+
		"has since been recovered from disks that may be old, and another may have been made with it and lost. "+
		"Read the records, and use a new key if you still want the write. "+
		"The key expires within about an hour, and a repeat is then a new write")
}
