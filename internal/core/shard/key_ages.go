package shard

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The key of a write whose delivery is not acknowledged cannot wait for an expiry to be (expiry.go), or a cut would hold keys without
// bound. But the other region may have that write. If it took over, it would answer a retry of the key's next use from the last.
// So such a key expires by its age, and in the receiver first:
//
//   - A write carries its shard's age, and so does a batch. So the receiver knows how old a key already is when it arrives.
//   - A batch also says which keys are shared: their writer knows that they have arrived, and will wait for an expiry.
//   - A receiver answers from no other key that is over an hour old. If it takes over, its entry is an expiry of those.
//
// A shard's age counts only the time in which it has had a leader, so it never makes a key older than it is.
const (
	// receiverKeepsKey is an hour, and a margin for the ticks that date a key and for a clock that runs fast.
	receiverKeepsKey = 61 * time.Minute
	// writerKeepsKey leaves a quarter of an hour for the time that the receiver has not counted.
	writerKeepsKey = 77 * time.Minute
	bracketSeconds = 30
)

// ageSeconds is never zero, which an entry of an earlier release has.
func ageSeconds(state *shardpb.State) uint64 { return state.AgeMs/1000 + 1 }

// dateKey notes when a write with an idempotency key was made.
func (c *change) dateKey(origin pb.Region, offset uint64, e *shardpb.Entry) {
	ages, made := &c.state.OutboxKeys, int64(ageSeconds(c.state))
	if origin != c.here {
		if ages = &c.state.InboxKeys; e.AgeSeconds != 0 && e.AgeSeconds < c.sendersAge {
			made -= int64(c.sendersAge - e.AgeSeconds)
		}
	}
	if brackets := (*ages).GetBrackets(); len(brackets) == 0 || made >= brackets[len(brackets)-1].BeforeSeconds {
		bracket := &shardpb.KeyBracket{First: offset, BeforeSeconds: made + bracketSeconds}
		*ages, c.restated = &shardpb.KeyAges{OldThrough: (*ages).GetOldThrough(), Brackets: append(brackets, bracket)}, true
	}
}

// lastOfFirstBracket needs a bracket. The newest reaches to the end of its log.
func lastOfFirstBracket(ages *shardpb.KeyAges, end uint64) uint64 {
	if len(ages.Brackets) > 1 {
		return ages.Brackets[1].First - 1
	}
	return end
}

// ageKeys ends the brackets that have had their time.
func (c *change) ageKeys() {
	age := func(ages *shardpb.KeyAges, end uint64, kept time.Duration) {
		for len(ages.GetBrackets()) > 0 && ages.Brackets[0].BeforeSeconds+int64(kept.Seconds()) <= int64(ageSeconds(c.state)) {
			ages.OldThrough, ages.Brackets, c.restated = lastOfFirstBracket(ages, end), ages.Brackets[1:], true
		}
	}
	age(c.state.OutboxKeys, c.shardState.Outbox.End, writerKeepsKey)
	age(c.state.InboxKeys, c.shardState.Inbox.End, receiverKeepsKey)
}

// forgetSharedKeys drops the brackets that are no longer needed.
func (c *change) forgetSharedKeys() {
	forget := func(ages *shardpb.KeyAges, end, shared uint64) {
		for len(ages.GetBrackets()) > 0 && lastOfFirstBracket(ages, end) <= shared {
			ages.Brackets = ages.Brackets[1:]
		}
	}
	forget(c.state.OutboxKeys, c.shardState.Outbox.End, c.shardState.UndoFloor)
	forget(c.state.InboxKeys, c.shardState.Inbox.End, c.state.KeysShared)
}

// oldInboxKeys ends the writes whose keys the other region may have let expire without this one's word. It is nil if there are none.
func oldInboxKeys(state *shardpb.State) *shardpb.LogEnds {
	switch through := state.InboxKeys.GetOldThrough(); {
	case through == 0:
		return nil
	case state.ShardState.Region == pb.East:
		return &shardpb.LogEnds{West: through}
	default:
		return &shardpb.LogEnds{East: through}
	}
}

// keysInDoubt is what a takeover lets expire. It includes the keys that are due here, since a peer shard that was re-seeded did not take those.
func keysInDoubt(state *shardpb.State) *shardpb.LogEnds {
	return furthest(oldInboxKeys(state), state.KeysDue)
}

// sendersKeys is what a batch says of its sender's keys.
type sendersKeys struct{ ageSeconds, shared uint64 }

// sendersKeysOf shares no more keys while an expiry is under way, since some of those that are delivered now may have expired before.
func sendersKeysOf(state *shardpb.State) sendersKeys {
	keys := sendersKeys{ageSeconds: ageSeconds(state)}
	if state.KeysDue == nil && state.KeysExpiring == nil {
		keys.shared = state.GetShardState().GetUndoFloor()
	}
	return keys
}
