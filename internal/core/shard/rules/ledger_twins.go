package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// A rescued write that had no idempotency key is known by its date and its content, since one disk may have its command
// and another its entry. But two clients may send the same add in one millisecond. Their items are *twins*: they share
// the key that is made up for them, and are different writes, as if that key had been used twice (ledger_same_key.go).

// AreTwins reports whether two items of one key are such writes.
func (s *Source) AreTwins(a, b *shardpb.Item) bool {
	return s.Allows(release.TwinsKeptApart) && areTwins(a, b)
}

// areTwins goes by where each was found. A command and an entry cannot be told apart, and count as one write.
func areTwins(a, b *shardpb.Item) bool {
	if !mayHaveTwin(a) || !mayHaveTwin(b) {
		return false
	}
	// A command's item has the command's ID as its offset, and an entry's has its log's incarnation.
	isCommand := func(item *shardpb.Item) bool { return item.WrittenEpoch == 0 && item.Offset != item.LogIncarnation }
	isEntry := func(item *shardpb.Item) bool { return item.WrittenEpoch != 0 && ledger.IsPlaced(item) }
	return a.Origin == b.Origin &&
		(isCommand(a) && isCommand(b) && a.Offset != b.Offset || isEntry(a) && isEntry(b) && a.LogOffset != b.LogOffset)
}

func mayHaveTwin(item *shardpb.Item) bool {
	return ledger.IsRescued(item) && !ledger.IsCreation(item) && item.Write.IdempotencyKey == "" && !item.Write.Incomplete
}

// replayedTwinAt reports whether the write at a seq is the replay of an item's twin. It asks the items themselves, since
// a twin may be filed after its tenant's watch has ended.
func (s *Source) replayedTwinAt(seq uint64, item *shardpb.Item) bool {
	first := s.Original(item)
	return mayHaveTwin(first) && s.Allows(release.TwinsKeptApart) &&
		slices.ContainsFunc(s.othersWithKeyOf(item), func(other *shardpb.Item) bool {
			return other.State == ledger.Replayed && other.RemadeBy == seq && areTwins(s.Original(other), first)
		})
}

// HasOpenTwin reports whether a replay of an item below that level would close another write.
func (s *Source) HasOpenTwin(item *shardpb.Item) bool {
	first := s.Original(item)
	return mayHaveTwin(first) && slices.ContainsFunc(s.othersWithKeyOf(item), func(other *shardpb.Item) bool {
		return other.State == ledger.Open && areTwins(other, first)
	})
}
