# 420. An overwritten record is filed after damage

**Open.** `TestARuinedReplicaFilesNothingThatNoLossExplains` is marked.

**How it shows.** The ledger gains an item for a value that its record no longer has, though that write was never lost. The item says `may_be_in_force` and has the
conflict `unknown`, so only force replays it.

**Cause.** A node loses its manifests and footers, and the end of its Raft log, which has the last summary of its keys. Its shard restarts without it. When it returns,
a search of its files finds writes from past the summary that is left. Nothing says which incarnation those are of, so nothing shows that the shard has them.
The story passes if the Raft log is left whole.

**Rejected.** Dropping such a write if the tenant's history has passed its epoch and `seq`. Copies and false words can give two writes the same of both, and that
guess would then lose the only copy of one.

**Found by** the simulator: seed 1045000199 on `007ea2bf`. Seeds 1046000333 and 1046001408 had the same complaint on `fd083569`.
