# 186. An empty shard was given a cure that did nothing

**How it showed.** West was gone for good, and a shard of East's then lost its three disks. The alarms and the runbooks said to fail over again and vouch for the disks. The shard went on waiting.

**Cause.** A shard that formed from nothing does not take over unless a re-seed of it has begun. The alarms did not tell it from one on old disks.

**Fix.** It has an alarm of its own, which says that those commands do nothing for it, and names what does: start West, on empty disks if its own are gone, and restore from a backup.
Since [bug 185](185-a-shard-that-was-empty-in-both-regions-passed-for-new.md) that lists the loss. The runbooks say the same.

**Not done.** `vouch disks` could let the shard take over with nothing. But that word covers a whole region, and is also given for shards whose disks are current. If West then returned, writes that both
regions had could go to the ledger, where waiting would have kept them in force.

The wait breaks no promise. East has none of the shard's data, and West, which may have it, is still down. The wait ends as soon as West's nodes start, on any disks.

**Test.** `TestAnEmptyShardWhosePeerIsDeadNamesACureThatWorks` in `test/stories`.

**Cost.** None. As before, the shard waits for West's machines, and a backup of all tenants fails meanwhile.

**Found by** an independent tester of the operator's tools, on real processes.
