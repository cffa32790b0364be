# 171. The pieces of a write stayed open once it was in force again

**How it showed.** On real processes. Both regions went on from old disks, and their former disks returned, with trimmed logs. Lost writes were listed [whole, and as one `incomplete` item for each record](114-a-write-that-was-listed-twice-was-made-twice.md).
Clients retried some. The whole items were closed, but 54 of their pieces were still listed and counted as open, and a discard of one would have answered `discarded`. A forced replay of one wrote nothing.

**The cause.** A piece has no idempotency key, so no retry closes it. It looked for its whole only when it was filed or replayed.

**The fix.** The entry that replays or supersedes a whole item also supersedes its open pieces (`withOtherListings` in `shard/namesakes.go`). If a takeover strands that entry, they are all open again.

**The tests** are the three named `TestThePiecesOfAWrite…` in `shard/pieces_test.go`. In three more runs on real processes, one piece was left open though in force, and its whole had been discarded.

**The cost.** To close a rescued write takes a short scan of the ledger, and its entry names each piece.

A discard of the whole leaves the pieces, since an operator may want some of the records. A later retry now supersedes them too (`piecesOfDiscarded` in `shard/pieces.go`).
A delete that only a list of records showed may stand for a later write, so it waits for its own replay or discard.

**Still open.** Both have a marked test in `shard/pieces_test.go`, and their items are replayed only by force.

- A piece with no whole cannot be matched with a retry, so it stays open, and if it is forced, before the retry or after it, its record is written twice. No fix is possible: no disk has told the key, and the same document may be another write's.
- A whole item stays open after all its pieces were forced. Its replay then writes nothing, and [its retry is refused](188-a-retry-wrote-a-forced-piece-again.md).
  To close it would be worse: if an earlier write is then replayed over a piece's record, the whole must be made after all (`undidPiece`), or the record would end on the older write.

**The run's other complaints were the checker's.** It took the replay of a piece for that of the whole write. So it saw parts of commits, records that were missing, a key that was used twice and a read that it could not place.
We taught it that each forced piece explains one entry, with exactly that piece's operations, and judged the same record again. All those complaints went. Each of the 1,757 acknowledged writes that were undone was in the ledger whole.

**Found by** an independent tester of the promises, on real processes.
