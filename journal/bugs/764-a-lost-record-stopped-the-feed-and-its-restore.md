# 764. A lost record stopped the feed, and its own restore

**How it showed.** One record was damaged on every replica. A new consumer got nothing past its tenant, and `restore` failed for that tenant.

**Cause.** The damage failed the shard's whole read of the feed. A restore lists the present records before it writes any.

**Fix.** The cursor names the tenant and the record, and leaves that tenant out until the record can be read or is gone. It then gets a reset (`shard/feed_damage.go`). An entry of a log that no replica can supply counts as trimmed.
A refusal now has the damaged record's key, so a restore puts the backup's records and deletes the other damaged ones.

**Cost.** A restore waits 30 s for each such refusal.

The feed holds back a tenant that is due a reset, and says `behind`. It must: the records after a reset are the whole tenant, so one without the record would tell the consumer that there is none.

**Still open.** A cursor has room for only so many such tenants, and a further one holds up the resets after it. Narrower partitions get past it. A cursor has to fit in a URL and nodes keep nothing for a consumer, so it cannot name every set of tenants. `TestManyLostRecordsHoldUpNoSoundTenant` is marked.

**Test.** `TestALostRecordHoldsUpOnlyItsTenantAndOnlyUntilItIsReplaced` and `TestARestorePutsOrDeletesTheRecordsThatCannotBeRead`.

**Found by** a review of the code, made by a model.
