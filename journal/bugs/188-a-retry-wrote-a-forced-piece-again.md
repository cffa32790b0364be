# 188. A retry wrote the record of a forced piece again

**How it showed.** A commit of `a` and `b` was lost in both regions. Returning disks listed it [whole, and as one `incomplete` item for each record](171-pieces-of-a-write-stayed-open.md).
An operator forced the piece for `a`, and a client overwrote `a`. The first client then repeated its commit, which wrote the old `a` again.

**The cause.** A replay of the whole left out what its pieces had made. A retry did not look at them.

**The fix.** Such a retry is refused as `unavailable`, with its outcome unknown (`repeatsForcedPiece` in `shard/pieces.go`). Once the operator has replayed the whole, it gets that replay's answer.
If the whole is discarded, or had nothing left to write, the refusal ends when the key of the piece's replay expires, in about an hour.

We did not have the retry leave that record out. It may be a new use of the key, and a part of an acknowledged write would then be lost silently.

**The test** is `TestARetryDoesNotWriteTheRecordOfAForcedPieceAgain` in `internal/core/shard`.

**The cost.** That one write waits for the operator, or needs a new key. Once a shard's ledger has had a decision, each write with a key asks its Bloom filter twice more.

**A piece with no whole** is part of [bug 171](171-pieces-of-a-write-stayed-open.md).

**Found by** an independent tester of the core, on real processes.
