# 160. The other region's ledger was complete too soon

**How it showed.** A disk came back in West with writes for the ledger. For the 15 s that it took to file them, East's ledger was empty and `complete`.

**Cause.** A region asked only its own replicas whether they had writes to file.

**Fix.** A node that has such writes tells the replicas of the peer shard at each heartbeat (`mirror/rescuing.go`). They count that as their own, until their inbox has all that the other region had written 2 s after they last heard it.
A first fix waited only for those 2 s, and two other testers beat it: with 60,000 writes, and with 30 MB on a narrow link.

**Test.** `TestTheLedgerIsNotCalledCompleteWhileTheOtherRegionHasWritesToFile`, `TestTheLedgerIsNotCalledCompleteWhileFiledWritesAreCrossingTheLink` and `TestTheLedgerIsNotCalledCompleteWhileFiledWritesHaveYetToCross`, in `test/stories`.

**Cost.** The other region's shard is called settled 2 s later, and not while a cut or a backlog holds those writes back.

**Its limit.** The word has to arrive. A region cannot know of a disk that returned in a cut, or a moment ago, any more than of one that has yet to return.

**Found by** an independent tester of the promises, on real processes.
