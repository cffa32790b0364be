# 420. An overwritten record is filed after damage

**How it showed.** The ledger gained an item for a value that its record no longer had, though that write was never lost. The item said `may_be_in_force`.

**Cause.** A node loses its manifests and footers, and the end of its Raft log, which has the last summary of its keys. Its shard restarts without it. When it returns,
a search of its files finds writes from past the summary that is left. Nothing said which incarnation those were of, so nothing showed that the shard had them.

**Fix.** A shard's state has a label in the store's files, as its records do. The search takes the latest state that it finds for the summary, if all that it finds are of one history (`latestSummary`).

**Cost.** About 20 bytes a checkpoint, and one more pass over the files of a ruined replica. If the later states are destroyed too, or an earlier release saved them, nothing on the disk names the write's incarnation.
It may then be the only copy of another history's write, and is rightly filed as one that may be in force.

**Rejected.** Dropping such a write if the tenant's history has passed its epoch and `seq`. Copies and false words can give two writes the same of both, and that
guess would then lose the only copy of one.

**Test.** `TestARuinedReplicaFilesNothingThatNoLossExplains`.

**Found by** the simulator: seed 1045000199 on `007ea2bf`. Seeds 1046000333 and 1046001408 had the same complaint on `fd083569`.
