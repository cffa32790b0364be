# 184. An undo kept two replicas from merging

**How it showed.** A deposed region returned with one replica of a shard destroyed, and a different page lost on each of the other two. Those could have been merged, but the shard was re-seeded, and listed a loss. Its stranded writes all reached the ledger.

**Cause.** The rejoin began to undo writes before the merge. The replica that was behind then sealed a checkpoint which it could not save, since that needed its lost page.
A replica went back only to its last sealed checkpoint, so it could no longer stop at the other's index (`mergeOrAdvance` in `replica/merge.go`).
`TestAMergedShardCanUndoItsWrites` had passed only because, with its random draws, that replica saved one checkpoint in between. It now has the merge come before the rejoin, as its name says.

**Fix.** A replica that is held now drops such a checkpoint, as a restart would, and goes back to the last that is durable (`mayStopAt`). It does so only if it has all the entries since in memory, and no save is under way.

**Test.** `TestAShardThatUndoesItsWritesBeforeItIsMergedIsNotReseeded`, in `test/stories`, is the former story, in which that replica is now made to miss a checkpoint. There is a planted bug.

**Cost.** The replica applies those entries once more.

**Found by** a developer, while fixing bugs 169 and 170.
