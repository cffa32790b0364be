# 57. No true word ended two waits

**How it showed.** A shard of West had lost two machines when West took over from a stalled East. East was never reinstated, so its sound copy could not be written, and no order helped. And when each region lost
its disks in turn, the empty shards waited for each other's snapshots, so no backup could be restored.

**Cause.** A reinstatement waited for every shard of the survivor. A shard that had formed from nothing never took over from its peer shard, even one that had nothing either.

**Fix.** A reinstatement waits 30 s for shards without a leader, and then goes on (`failover/takeover.go`). East's copy stays fenced by its own term, since West's may have taken over before it stopped. An alarm says so,
and `homeport failover` then serves it, as for any shard that has lost two machines. If West's machines return first, the two shards go on as in [bug 53](53-what-the-witness-remembered-fenced-a-region.md).
Of two shards that have both formed from nothing and given up, East's takes over (`ownership/reconcile.go`).

**A hole in the first fix** gave two writers. A shard that the directory's leader could not reach counted as leaderless, though it had a leader with the takeover in its log, uncommitted. East's shard heard it
in the old term, and went on. A leader with a takeover out now dates none of its heartbeats, and the peer shard forgets a takeover only on one that is dated after the wait.

**Another hole** was that the fenced copy's reads and its ledger passed for current. That is [bug 111](111-a-shard-that-had-missed-a-takeover-passed-for-confirmed.md).

**A takeover that left out terms** must be checked by each shard, which could otherwise write under epochs that the other region has passed. At first it therefore still waited for every shard.
Now the reinstatement records that some shard was passed over. Each of the survivor's shards that has not carried out that very takeover then stays fenced, whatever its term, until it has met its peer shard (`PassedOver` in `lease/skip.go`).

**Tests.** `test/stories/moves/no_writer_test.go` and `missed_takeover_test.go`.

**Cost.** A shard that misses its region's takeover in this way keeps its owners, and the takeover's operation ends as `failed`. The failover term has one more field.

**Found by** an independent review of `cd3f5b49`.
