package apply

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The key of a write whose delivery is not acknowledged cannot wait for an expiry to be (idempotency_expiry.go), or a cut would
// hold keys without bound. But the other region may have that write. If it took over, it would answer a retry of the
// key's next use from the last. So such a key expires by its age, and in the receiver first:
//
//   - A write carries its shard's age, and so does a batch. So the receiver knows how old a key already is when it
//     arrives.
//   - A batch also says which keys are shared: their writer knows that they have arrived, and will wait for an expiry.
//   - A receiver answers from no other key that is over an hour old. If it takes over, its entry is an expiry of those.
//
// A shard's age counts only the time in which it has had a leader, so it never makes a key older than it is. For the
// keys that may be older than that, see idempotency_doubts.go.
const (
	// receiverKeepsKey is an hour, and a margin for the ticks that date a key and for a clock that runs fast.
	receiverKeepsKey = 61 * time.Minute
	// writerKeepsKey leaves a quarter of an hour for the time that the receiver has not counted.
	writerKeepsKey = 77 * time.Minute
	bracketSeconds = 30
)

// dateKey notes when a write with an idempotency key was made.
func (c *Change) dateKey(origin pb.Region, offset uint64, e *shardpb.Entry) {
	ages, waited := &c.State.OutboxKeys, int64(0)
	if origin != c.Here {
		ages = &c.State.InboxKeys
		if e.AgeSeconds != 0 && e.AgeSeconds < c.sendersAge {
			waited = int64(c.sendersAge - e.AgeSeconds)
		}
	}
	made, since := int64(cache.AgeSeconds(c.State))-waited, clockSeconds(c.State)-waited
	if origin != c.Here {
		since -= int64(c.late)
	}
	brackets := (*ages).GetBrackets()
	if n := len(brackets); n > 0 && made < brackets[n-1].BeforeSeconds && since < brackets[n-1].SinceSeconds+bracketSeconds {
		return
	}
	if *ages == nil {
		*ages = &shardpb.KeyAges{}
	}
	(*ages).Brackets = append(brackets, &shardpb.KeyBracket{
		First: offset, BeforeSeconds: made + bracketSeconds, SinceSeconds: since,
	})
	c.Restated = true
}

// bracketsThrough returns where the brackets of a log end that are old, by some measure. The newest reaches to the end
// of the log.
func bracketsThrough(ages *shardpb.KeyAges, end uint64, old func(*shardpb.KeyBracket) bool) (through uint64, count int) {
	brackets := ages.GetBrackets()
	for count < len(brackets) && old(brackets[count]) {
		count++
	}
	switch count {
	case 0:
		return ages.GetEndedThrough(), 0
	case len(brackets):
		return end, count
	default:
		return brackets[count].First - 1, count
	}
}

func surelyOlder(state *shardpb.State, than time.Duration) func(*shardpb.KeyBracket) bool {
	return func(b *shardpb.KeyBracket) bool {
		return b.BeforeSeconds+int64(than.Seconds()) <= int64(cache.AgeSeconds(state))
	}
}

// ageKeys ends the brackets that have had their time.
func (c *Change) ageKeys() {
	age := func(ages *shardpb.KeyAges, end, shared uint64, kept time.Duration) {
		if through, count := bracketsThrough(ages, end, surelyOlder(c.State, kept)); count > 0 {
			ages.EndedThrough = through
			ages.Brackets = ages.Brackets[count:]
			c.Restated = true
			if through > shared {
				ages.OldThrough = through
			}
		}
	}
	age(c.State.OutboxKeys, c.ShardState.Outbox.End, 0, writerKeepsKey)
	age(c.State.InboxKeys, c.ShardState.Inbox.End, c.State.KeysShared, receiverKeepsKey)
}

// OldInboxKeys ends the writes whose keys the other region may have let expire without this one's word. It is nil if
// there are none.
func OldInboxKeys(state *shardpb.State) *shardpb.LogEnds {
	return EndsOf(state.ShardState.Region, 0, state.InboxKeys.GetOldThrough())
}

// keysEndedByTakeover is what a takeover lets expire. It includes the keys that are due here, since a peer shard that
// was re-seeded did not take those.
func keysEndedByTakeover(state *shardpb.State) *shardpb.LogEnds {
	return Furthest(OldInboxKeys(state), state.KeysDue)
}
