# 2452. Expiry goes on after a restart on old disks

**Open.** A write puts a record's time off. The shard then restarts on older disks, and the other region cannot show that, since it lacks the write too. The loss is listed as `restart`.
The record expires by its old time, and if the newer disk returns later, its merge cannot be replayed.

**Why it is not fixed.** Expiry waits for the other causes of a loss ([2302](2302-expiry-deleted-a-record-whose-time-was-put-off.md)), and could wait for this one by dropping one condition.
But the same loss is listed after every loss of power and every stop of the whole cluster. No record would then expire until an operator came, though nothing was missing.

**Test.** `TestARecordOutlastsARestartOfBothRegionsOnOldDisks`, which is marked.

**Found by** a model, by reading.
