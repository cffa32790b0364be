# 400. The first shard to drain had the others' writes held back

**How it showed.** At full size, 2.8% of the busiest leader's writes waited over 64 ms for admission in a drain, and none had in the cut. We found the cause by reading, and have not proved that it was this run's.

**Cause.** The [window of undelivered writes](../decisions/bounding-lag.md) follows what the shards with no backlog deliver. But the admitted writes of all shards filled it.
So with one quiet shard drained and slow rounds it was full, and nearly every tenant waited.

**Fix.** A write to a shard whose writes do not count neither fills that window nor waits for it.
In `TestNoWriteIsHeldForLagWhenTheFirstShardHasDrained`, a p99 of 137 ms had become 2.6 s, with nearly half of the writes shed.
