# 114. A write that was listed twice was made twice

**How it showed.** A write was in the ledger twice: `incomplete`, as its record showed it, and whole. An operator forced one, a client then wrote the record, and the operator forced the other. That put the old document back.

**The cause.** The two were known for one write only if a takeover had filed the incomplete one, under the same incarnation, and the whole one was replayed first. But a shard that gives way renames its entries,
and a returning disk that has trimmed an entry files its records too.

**The fix.** Items that have the same place in a log are compared (`shard/pieces.go`). A whole write that is found by its label takes the incarnation of the incomplete one that has its records.
An incomplete item is not filed if the whole is there, and is superseded once that has been made. A replay of the whole leaves out the records that replays of incomplete items have written, and only closes the item if none is left.

We found beside this that a returning disk's record was dropped if the ledger had any incomplete item for its write, even one without that record. It is now dropped only if that item has it (`shard/pieces_test.go`).

**Three holes in the fix.** A rescued item now leaves a note for each of its records, with a hash of the name and its place in the log. That closes them all.

- An operator forced the incomplete item of a record's last write. A later disk brought that write whole, with earlier ones, and the operator forced those in order. The last was left out, so the record ended with an older document.
  It is now made after all if an earlier write has been replayed since its piece (`TestForcingWritesInOrderEndsWithTheLastThoughItsPieceWasMadeBefore`).
- A lost delete was closed as made by an earlier delete of its record, though a put lay between the two (`TestALostDeleteIsNotTakenForAnEarlierOneOfItsRecord`).
- An incomplete put that had been emptied no longer said which record it had, so the whole made it again (`TestAWholeWriteIsNotMadeAgainAfterItsPieceWasEmptied`).

**The tests** are `TestAWriteThatIsFoundByItsLabelAndMadeUpFromItsRecordIsMadeOnce` and `TestAWriteThatOneDiskHasTrimmedAndALaterOneHasWholeIsMadeOnce`.

**What it cost.** To judge an incomplete item, or to replay a rescued one, takes a few more reads of the ledger. The notes take about 70 bytes for each operation of a rescued write, and are never deleted.

Two items stay apart if nothing shows that they are one write: the incomplete one was a delete or a takeover's, and was emptied before the whole arrived, a disk could not name its incarnation, or a delete that only a list of records showed is from before the disk's last incarnation.
Each is then replayed only by force, and is shown beside its current record. To guess would drop a write.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
