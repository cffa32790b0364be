# 198. The stranded retry of a write ignored that write's pieces

**How it showed.** A lost commit of `a` and `b` was listed [whole and in pieces](171-pieces-of-a-write-stayed-open.md). Its client retried it, and a takeover stranded the retry.
An operator forced the piece for `a`, a client overwrote `a`, and the operator forced the stranded retry. That wrote the old `a` again.

**The cause.** Only the rescued item and [its stranded replays](197-a-stranded-replay-ignored-the-pieces-of-its-write.md) looked at the pieces. A retry does not descend from that item.

**The fix.** Its replay is refused while the whole is open and has other records left to write (`wholeToReplayInstead` in `shard/pieces.go`). The answer names the whole, whose replay closes both.
As in [bug 188](188-a-retry-wrote-a-forced-piece-again.md), it does not leave the record out, since it may be a new use of the key.

**The tests** are the two named `Test…DoesNotWriteAForcedPieceAgain` in `internal/core/shard`. The second is of a write with no key that was rescued and then stranded, which had the same fault.

**The cost.** The operator must replay the other item.

**Found by** a developer, while fixing bug 197.
