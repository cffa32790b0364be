# 2520. A restore said that it kept an order, and deleted it

**How it showed.** Ann's `order-7` was stranded, and the survivor gave that key to Bob. An operator entered hers again as `order-8`, with `resolves`. A restore to just before that deleted `order-8`, said that it kept her write, and succeeded.

**Cause.** The fix of [2321](2321-a-restore-deleted-an-earlier-order.md) took a write for present if a record that it had created existed. That may be a rival's, even with an equal document.

**Fix.** The likeness of records is no proof. The saved records have a stranded write only if they were saved under its epoch, at or after its seq. Any other superseded write is named, and the command fails. So is a replayed one with an add or a condition, unless it can be made on the saved records.

**Cost.** A write that its client had repeated before the restore's time, while the ledger learned of that only after it, is named though the records have it. So is a replay that a backup's file caught.

**Test.** `TestAWriteThatWasMadeAgainLaterIsKeptOnceOrNotAtAll`, of which two rows had asserted the guess, and `TestOnlyItsEpochAndSeqShowThatAStrandedWriteWasSaved`.

**Found by** a model, testing on real processes.
