# 1302. A condemned replica filed writes that were in force

**How it showed.** After [bug 1301](1301-a-rejoin-condemned-sound-replicas.md), the ledger had 10,176 items with `may_be_in_force`. To force one would have undone later writes.

**Cause.** There were three.

- A replica counted as a possible former leader unless it had agreed with its leader in this term and this boot. One that had just restarted or taken a snapshot had not.
- The leader filed a write whenever its record differed, unless its own region had put that record since. A put by the other region did not count, nor did any delete.
- Even a replica that had surely not led set aside the entries by which its outbox was longer than its group's.

**Fix.** The log's head says durably that a replica has only followed since it was last like a leader (`replica/following.go`). That replica files nothing and lists no loss, and its kept files leave the ledger complete.
Of a former leader's writes, only those are filed that the group is seen to lack (`shard/diverged_writes.go`).

**Cost.** A write that only a diverged leader made is not filed if the group has written its record since, and has trimmed its outbox too. The loss is listed, and the kept files have the write.

**What stands.** A former leader that missed a delete has a record which the group lacks. Once the logs are trimmed of that delete, this cannot be told from a put that only it made, and is filed.

**Tests.** `TestAReplicaThatNeverLedFilesNothingAndListsNoLoss` and `TestNoWriteThatIsInForceGoesToTheLedger`.

**Found by** an independent run at full size, made by a model.
