# 123. A lost takeover was made again, with no epoch bump

**How it showed.** West took over and wrote. One of its shards then came back on old or empty disks, while its directory stayed up. East returned on proved disks, and confirmed or re-seeded that shard.
The shard took over again in the same term, and gave out the same epoch and `seq`. If the lost takeover had been on `vouch disks`, epoch 10,002 was followed by 2. If East had been reinstated meanwhile, it wrote under its old epoch. No word was false.

**Cause.** Only a directory's restart, or a shard's on old disks, asked for an epoch bump, and a takeover or a re-seed then called the shard's request off. Each was thought to pass whatever had been forgotten.
But a takeover passes only earlier terms, and a re-seed only what the peer shard has heard of. [Bug 97](97-a-shard-took-over-twice-under-one-epoch.md) is the same with the other region still dead.

**Fix.** A takeover stands in for the bump only if it was decided after the shard's replica opened (`DecidedAt` in the standing), or if it is on vouched disks. It then adds the margin for all earlier terms.
A re-seed's own takeover never stands in for one. And a survivor's shard that is re-seeded asks for a bump, unless the other region has been reinstated and has its takeover (`mayHaveTakenOver` in `mirror/upkeep.go`).

**Tests.** In `internal/core`: `TestAShardThatLostItsTakeoverPassesItWhenTheOtherRegionReturns`, `TestATakeoverThatAnEmptyShardLostIsPassedAfterTheReinstatement` and `TestAShardThatLostItsTakeoverAndGetsNoEpochBumpGoesOnInANewTerm`.

**Cost.** One epoch bump in those cases, also where nothing was lost. If the other region falls silent again before it has agreed the bump, an alarm asks for the failover to be repeated.
A share, a takeover and a reconciliation have new fields. An older Raft log that has a takeover just after a possible loss may give higher epochs now.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
