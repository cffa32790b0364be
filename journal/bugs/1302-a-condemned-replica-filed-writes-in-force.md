# 1302. A condemned replica filed writes that were in force

**How it showed.** After [bug 1301](1301-a-rejoin-condemned-sound-replicas.md), the ledger had 10,176 items with `may_be_in_force`. To force one would have undone later writes.

**Cause.** There were three.

- A replica counted as a possible former leader unless it had agreed with its leader in this term and this boot. One that had just restarted or taken a snapshot had not.
- The leader filed a write whenever its record differed, unless its own region had put that record since. A put by the other region did not count, nor did any delete.
- Even a replica that had surely not led set aside the entries by which its outbox was longer than its group's.

**Fix.** The log's head says durably that a replica has only followed since it was last like a leader (`replica/following.go`). That replica files nothing and lists no loss, and its kept files leave the ledger complete.
Of a former leader's writes, only those are filed that the group is seen to lack (`shard/diverged_writes.go`).

**What that left.** Once the outboxes were trimmed, a write that only a diverged leader had made was not filed if the group had written its record since. And a record whose delete it had missed was filed as a put.

**The second fix.** Idempotency records outlast the outbox by about an hour. The replica names the key of each write that only a record tells of (level 5). If the group has that key and not the record, it has deleted the record.
If it lacks a key that cannot have expired, it never made the write (`searchKeysFor` in `reads/rescue_diverged_writes.go`). The replica holds the keys of its last 262,144 trimmed writes in memory meanwhile.

We also thought of trusting all writes from before the replica last agreed with another. That is unsound: the one that agreed may since have been rebuilt from the third.

**Open.** Both remain for a write that has no key, or whose key has expired or is older than those. The group's state is then the same whether it made the write and replaced or deleted its record, or never made it.
Only a note of every write, kept for as long as any replica may be away, would tell. The loss is listed, the item says `may_be_in_force`, and the kept files have the write.

**Tests.** `TestAReplicaThatNeverLedFilesNothingAndListsNoLoss`, `TestNoWriteThatIsInForceGoesToTheLedger`, and the four of `divergence_trimmed_test.go`, of which two are marked.

**Found by** an independent run at full size, made by a model.
