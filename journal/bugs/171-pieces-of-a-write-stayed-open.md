# 171. The pieces of a write stayed open once it was in force again

**How it showed.** On real processes. Both regions went on from old disks, and their former disks returned, with trimmed logs. Lost writes were listed [whole, and as one `incomplete` item for each record](114-a-write-that-was-listed-twice-was-made-twice.md).
Clients retried some. The whole items were closed, but 54 of their pieces were still listed and counted as open, and a discard of one would have answered `discarded`. A forced replay of one wrote nothing.

**The cause.** A piece has no idempotency key, so no retry closes it. It looked for its whole only when it was filed or replayed.

**The fix.** The entry that replays or supersedes a whole item also supersedes its open pieces (`withOtherListings` in `shard/namesakes.go`). If a takeover strands that entry, they are all open again.

**The tests** are the three named `TestThePiecesOfAWrite…` in `shard/pieces_test.go`. In three more runs on real processes, one piece was left open though in force, and its whole had been discarded.

**The cost.** To close a rescued write takes a short scan of the ledger, and its entry names each piece.

A discard of the whole leaves the pieces, since an operator may want some of the records. A later retry now supersedes them too (`piecesMadeBy` in `shard/pieces.go`).
A delete that only a list of records showed may stand for a later write, so it waits for its own replay or discard.

**A piece with no whole** could not be matched with a retry. It stayed open, and if it was forced, its record was written twice. We had called that impossible to fix, and overlooked that the disk which has the record
also has the write's idempotency record. Both name the same entry. A piece now carries the hash of the key and the fingerprint (`shard/keyed_pieces.go`), whether a returning disk or a salvage made it up. A retry supersedes it, or is refused if it was forced.
A write that was in force before the filing counts as its retry only under a later epoch, since it may otherwise be an earlier use of the key. The tests are in the two files named `keyed_pieces_test.go`.

**A whole item stayed open** after all its pieces were forced. The replay of the last piece now supersedes it, by an entry (`closeWholeOf`). We did not merely show it as superseded: it would still be counted, watched and never emptied,
and would have to be shown as open again once an earlier write had been forced over its record.

**Limits.**

- A whole stays open if it is filed after its pieces were forced, or while an earlier write to one of its records is open. If that write is forced, only the whole can put the record right. Otherwise its replay writes nothing,
  and [its retry is refused](188-a-retry-wrote-a-forced-piece-again.md). The tests are `TestAWholeWriteStaysOpenBehindAnEarlierWriteToItsRecord` and `TestTheReplayOfAWholeThatCameAfterItsPiecesWereForcedWritesNothing`.
  `TestAWholeThatCameAfterItsPiecesWereForcedIsClosed` is expected to fail. To close a whole as it is filed is unsafe: its disk may bring an earlier write next, and once that is forced nothing could put the record right.
- A piece has no key if that had expired on its disk, if damage destroyed the idempotency record too, or if 0.1.0 filed it. Nor has a delete that only a list of records showed.

**The run's other complaints were the checker's.** It took the replay of a piece for that of the whole write. So it saw parts of commits, records that were missing, a key that was used twice and a read that it could not place.
We taught it that each forced piece explains one entry, with exactly that piece's operations, and judged the same record again. All those complaints went. Each of the 1,757 acknowledged writes that were undone was in the ledger whole.

**Found by** an independent tester of the promises, on real processes.
