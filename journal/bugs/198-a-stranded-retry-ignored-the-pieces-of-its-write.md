# 198. The stranded retry of a write ignored that write's pieces

**How it showed.** A lost commit of `a` and `b` was listed [whole and in pieces](171-pieces-of-a-write-stayed-open.md). Its client retried it, and a takeover stranded the retry.
An operator forced the piece for `a`, a client overwrote `a`, and the operator forced the stranded retry. That wrote the old `a` again.

**The cause.** Only the rescued item and [its stranded replays](197-a-stranded-replay-ignored-the-pieces-of-its-write.md) looked at the pieces. A retry does not descend from that item.

**The fix.** No item is replayed if it would write a record that a piece of a write with its key and content has made (`wholeWithForcedPiece` in `shard/pieces.go`). The answer names the whole, whose replay closes both.
As in [bug 188](188-a-retry-wrote-a-forced-piece-again.md), it does not leave the record out, since it may be a new use of the key.

**Holes in the first fix,** which looked only at an open whole. A tester closed the whole without a write, by a discard or by a replay after all its pieces were forced. The retry stayed open, and its replay wrote the old `a`.
A retry that was rescued, and not stranded, did so too. The rule now holds whatever the state of the whole, and however the retry came. And a replay that has nothing left to write closes the open retries, as one that writes does.

**The tests** have `DoesNotWriteAForcedPieceAgain` in their names, in `internal/core/shard`. One is of a write with no key that was rescued and then stranded, which had the same fault.

**The cost.** The operator must replay the other item. If that is closed, the operator must discard the retry and put any other records by hand, even if it was a new use of the key for the same documents.

**Found by** a developer, while fixing bug 197.
