# 198. The stranded replay of a write ignored that write's pieces

**How it showed.** A lost commit of `a`, `b` and `c` was listed [whole and in pieces](171-pieces-of-a-write-stayed-open.md). An operator forced the whole, and a takeover stranded that replay.
The operator forced the piece for `a`, a client overwrote `a`, and the operator forced the stranded replay. That wrote the old `a` again. A stranded retry did the same.

The reverse lost a record. If the piece and then the whole were forced, and both replays were stranded, the second had only `b` and `c`. To force it closed every item of the write, and `a` was never written.
And the stranded replay of a piece stayed open after the whole was replayed.

**The cause.** Only the rescued item looked at its pieces.

**The fix.** A stranded replay or retry is refused if the whole is open and would write other records than it has (`wholeToReplayInstead` in `shard/pieces.go`).
The answer names the whole, whose replay closes both. A piece that is superseded takes its stranded replays with it.

**The tests** are `TestAStrandedRepeatOfAWholeWriteDoesNotWriteAForcedPieceAgain` and the two named `TestTheStrandedReplayOf…` in `internal/core/shard/pieces_test.go`.

**The cost.** The operator must replay the other item.

**Found by** an independent tester of the fixes, on real processes. The lost record was found by a developer, while fixing it.
