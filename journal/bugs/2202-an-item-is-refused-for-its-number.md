# 2202. An item is refused for a number that is its own

**Open.** No rule can tell these disks from those of [1801](1801-a-replay-gave-a-lost-orders-number.md), where the replay would give a number twice.

**How it showed.** In seed 92001400271 an acknowledged order could not be replayed, even by force, though nothing else had its number. Two disks had had it, and the region went on without one of them.

**Why it stays.** Take three replicas, A, B and C, and two histories.

1. A and B have the order, and it is acknowledged. C is behind. B's disk is lost.
2. Only A has the order. B and C give its number to another buyer. B's disk is lost, and C returns on an older disk.

In both, A has the order, B has nothing, and C's log ends before it. A's record of what is committed need not have been saved. To count a silent or empty voter as a holder would replay the order in the second history
too. So the refusal stands, and a commit that resolves the item makes the order under a new number.

**Tried.** With `sharedIndex` counting a silent or empty voter as a holder, this test passes, and `TestAnOrderThatOnlyOneDiskHadIsNotReplayed/empty_disks` fails: the order whose number another buyer has is no longer refused.

**Not built.** The disks would differ if an order were acknowledged only once two of them had saved that it is committed. That is a second round of Raft, with its syncs, for every numbered write, to spare a refusal that loses nothing.

1801 says that what only one of three *sound* disks has was never acknowledged. That is true, but here the disks are not sound. The checker still takes such a refusal for wrong.

**Test.** `TestAnOrderThatOnlyOneDiskStillHasKeepsItsNumber`, which is expected to fail. The seed comes and goes as timings change, so it has a test of its own, which may fail only in this way.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
