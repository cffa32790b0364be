# 902. Nothing compared a shard's replicas

**How it showed.** After [bug 701](701-a-replica-diverged-in-a-bulk-replay.md) a follower lacked thousands of writes. It went on answering, no alarm was raised, and `verify` called the cluster identical.

**Cause.** Digests were taken from leaders, and compared only between regions.

**Fix.** [Replicas compare checksums](../decisions/replicas-compare-checksums.md). The odd one stops answering, raises `replica_differs`, keeps its files and is rebuilt. `verify` names it, and fails if it could not read a replica.
The directory is compared too. A leader that may be the odd one answers nobody, and the writes that only it had go to the ledger.

**Cost.** A hash of all that is written, and about 12 bytes for each shard in a leader's heartbeats, or 45 after a comparison. The first start after the upgrade scans every replica, and so does `verify`.
A shard serves after the upgrade only once two of its replicas have been scanned. If two differ while the third is down, it stops until that returns.

**Tests.** Those of `replica/divergence_test.go` and `test/stories/damage/divergence_test.go`. The simulator fails a run in which any replica differs.

**Found by** an independent test of the data, made by a model.
