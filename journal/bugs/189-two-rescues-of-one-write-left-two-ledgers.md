# 189. Two rescues of one write left two ledgers

**How it showed.** A shard was damaged in both regions, and both gave it up. Once they began to file at the same moment, their digests differed for good: some items had `may_be_in_force` in one region only.

**Cause.** Each region made an item of the same name for a write, from what its own disks could tell. Each filed its own first, and ignored the other's.

**Fix.** An item is marked if either region marked it (`enactRescue` in `shard/rescue.go`). No other field was seen to differ, and none is merged.

**Test.** `TestAShardThatIsStoppedInBothRegionsGivesTheLedgerWhatEitherCanRead` in `test/stories`.

**Cost.** None.

**Found by** a developer, while fixing bug 185.
