# 1120. The odd replica won, with no loss listed

**How it showed.** [Bug 701](701-a-replica-diverged-in-a-bulk-replay.md) made a follower differ under 0.2.0. After the upgrade, in a cut, one sound node returned on an empty disk.
The odd replica was elected and refilled it, and those two outvoted the only sound one. About 960 acknowledged writes went to the ledger, and `/v1/losses` was empty.

**Cause.** A copy counts as a second opinion, and no rebuild listed a loss.

**Fix.** A shard lists a possible loss, with the cause `divergence`, whenever it rebuilds a replica that may have led since it diverged (`unlistedDivergences`). That holds for a true majority too,
since the odd replica's acknowledged writes then go out of force, and its deletes may have left no trace.

**Rejected.** To send no snapshot before a second replica backs the leader. The empty one would then never get a state, and the shard would stop for good. With two states and no third, nothing on the region's disks says which is right.

**Cost.** The loss was also listed for a replica that restarted and never led, until [bug 1302](1302-a-condemned-replica-filed-writes-in-force.md). As after any listed loss, that shard's log must then be followed by mark. The odd replica and its copy answer until the sound one has started.

**Test.** `TestRebuildingAReplicaThatMayHaveLedListsALoss`.

**Found by** an independent test of the core, made by a model.
