# 1191. A stranded rescue files erased writes again

It broke E5, and the count of X3. No write is lost, and the ledgers and records stay equal.

**How it showed.** In seed 153673000190, the regions' digests of the table `namesakes` stayed different. One region's audit trail also counted 19 erased writes twice. It takes these steps:

1. A returning disk hands over writes of a deleted tenant. Its region files them by a rescue, and erases them.
2. A takeover strands both entries, and the region rejoins.

**Cause.** A rescue is never retracted, and is enacted again when it is stranded. `enactRescue` in `shard/rescue.go` skips only the items that the ledger still has. So the deposed region files the erased ones a second time, while the survivor files them once. An erasure leaves an item's name among the namesakes, so one region lists each name twice. The story fails on `569d8299` too.

**Fix.** A rescue skips a doomed write whose name is already among its namesakes (`wasFiled`). Entries of the released versions apply as before.

**Cost.** One more look at a Bloom filter for each rescued write.

**Not chosen.** Merely dropping repeats in `addNamesake` would mend the digests, and leave the count wrong.

**What 0.2.0 left.** Its folders may have such a name twice, which kept the digests different for good. The item is erased, so a second listing means nothing. From level 4 the digest counts each name once, as it already ignored their order.

**Tests.** `TestAStrandedRescueDoesNotFileAnErasedWriteAgain` and `TestAnItemThatAnEarlierReleaseListedTwiceLeavesTheDigestsEqual`.

**Found by** a random run of the simulator, made by a model.
