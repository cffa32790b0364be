# 185. A shard that was empty in both regions passed for new

**How it showed.** One shard lost its disks in both regions, while the directories stayed up. Its tenants vanished with no loss listed and no alarm. A tenant that was created again got epoch 1 and `seq` 1 a second time.

**Cause.** A shard that formed from nothing listed no loss and asked for no epoch bump: either the cluster was new, or a re-seed would report it. But two such shards confirm each other, and no re-seed follows.

**Fix.** Each directory's lease record notes which of its region's shards have ever served (`lease/served.go`). If one of those goes on from nothing, it lists both its logs as lost from offset 0, and
writes only after an epoch bump (`StartsAfresh` in `shard/takeover.go`). An empty shard does not start until its node has heard the directory's leader. The note is made only after the shard has
committed its first start, so a slow or interrupted first start lists nothing. One directory that remembers is enough.

**What remains.** Nothing is listed if both directories were lost too, or if the disks were lost in the moment between the shard's first start and the note. After a `vouch region`, which is false for
empty disks, the loss is listed, but no epoch bump can be agreed.

**Tests.** `internal/core/empty_shard_test.go`, and three planted bugs.

**Cost.** A bit for each shard in the lease record and in two messages, and a few commits of the directory at the first start.

**Found by** an independent tester of the operator's tools, on real processes.
