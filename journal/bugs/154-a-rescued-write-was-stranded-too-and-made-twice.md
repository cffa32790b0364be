# 154. A write that was rescued and then stranded was made twice

**How it showed.** Both regions lost a write that had no idempotency key. One disk brought it back, an operator forced it, and a client wrote the record. Then the other region's disks returned together and gave way. The write was filed again, as open, and to force it undid the client's write.

**Cause.** Such a write is replayed under a key that is made up for it, and a rescued item and a takeover's make up different ones. Only in the other order was the second item left out.

**Fix.** A takeover's item looks for a rescued one with the same time, content and offset (`rescuedEarlier` in `shard/namesakes.go`). Whichever is made first supersedes the other, or has its replay write nothing.
The write is still listed twice, as one with a key is. To leave the second item out would make the ledger depend on the order in which each region files.

**Test.** `TestAWriteThatIsRescuedAndThenStrandedIsMadeOnce` in `test/stories`.

**Cost.** One more read to judge a stranded write that has no key.

**Discards.** At first a discard of one item left the other to be replayed. Now a discard of either refuses the replay of both (`TestAWriteThatIsRescuedAndThenStrandedIsDiscardedOnce`).

**The item that stayed open.** Only the takeover's item could find the other. So a discard or a replay of the rescued one left it listed as open, and its discard then answered `discarded` though the write was in force.
The rescued item's place in the log gives the key that is made up for the takeover's, so each now finds the other, and one entry closes both (`withOtherListings`).
And any discard first asks whether its write has been made again, and answers `superseded` if so. The tests are the two named `…OfARescuedWriteClosesItsStrandedItem`, and `TestTheDiscardOfAWriteThatIsInForceSaysSo`.
If damage has left the rescued item without its incarnation, the takeover's stays open until it is decided. It is still made once at most, and its discard is answered truly.
`TestTheReplayOfARescuedWriteWithNoIncarnationClosesItsStrandedItem` is expected to fail. Such an item has no seq either, so only a scan of all the tenant's items, within one command, could find the other.

**Found by** an independent tester of the promises, on real processes.
