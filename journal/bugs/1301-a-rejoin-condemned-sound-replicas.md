# 1301. A rejoin condemned sound replicas

**How it showed.** At full size, after an ordinary stale return, both followers of one shard were rebuilt, one of them twice. A possible loss was listed, and the ledger never became complete.

**Cause.** An undo deleted a write's idempotency key in every generation that the Bloom filter let through, and the running checksum counted each deletion, even of a key that was not there.
A replica that has restarted has other filters, and lets everything through until they are rebuilt. Only the checksums differed. It takes a second generation, so a shard older than 15.5 minutes.

**Fix.** An undo deletes only what is stored. And [a running checksum no longer condemns anybody](../decisions/only-a-scan-condemns.md), which also covers the time in which 0.3.0 runs beside this release.

**Cost.** One more read for each undone write with a key.

**What stands.** Two replicas that both run 0.3.0 can still condemn each other. On real processes, one went back to 0.3.0 two minutes after a rejoin, and led.
The other then showed `replica_differs`, and was neither rebuilt nor ready until it was itself upgraded, four minutes later. Their states were equal.

**Tests.** `TestARejoinOfAnOldShardCastsNoDoubtOnAReplica`, `TestTheChecksumOfAnUndoDoesNotGoByTheBloomFilter`, and on the two real binaries `go test ./test/upgrade -run BesideTheThird -aged`.

**Found by** an independent run at full size, made by a model.
