# 160. The other region's ledger was complete too soon

**How it showed.** A disk came back in West with writes for the ledger. For the 15 s that it took to file them, East's ledger was empty and `complete`.

**Cause.** A region asked only its own replicas whether they had writes to file.

**Fix.** A node that has such writes tells the replicas of the peer shard at each heartbeat (`mirror/rescuing.go`). They count that as their own, until 2 s after they last heard it.
That was too short for 60,000 writes, of which a third had yet to cross the link. So it also lasts until the inbox has what the other region had logged by then.

**Test.** `TestTheLedgerIsNotCalledCompleteWhileTheOtherRegionHasWritesToFile` and `TestTheLedgerIsNotCalledCompleteWhileFiledWritesAreCrossingTheLink` in `internal/core`.

**Cost.** The other region's shard is called settled up to 2 s later, or once the filed writes have arrived.

**Its limit.** The word has to arrive. A region cannot know of a disk that returned in a cut, or a moment ago, any more than of one that has yet to return.

**Found by** an independent tester of the promises, on real processes.
