# 90. A run of the outbox was lost, though each of its writes had a sound copy

**How it showed.** Seed 1070000001 of `892b8bf3` ended with a value that no replica could repair. Two replicas had a run of the outbox, each damaged in about ten documents, and the third had never had it. The records had been overwritten since.

**Cause.** The two copies differed in 19 bytes, and only the run's checksum said which copy was right in each. Repair combines at most ten, since each try has one chance in four billion of passing by accident.

**Fix.** Each write has a fingerprint of its own, of 64 bits. Repair now settles the writes one at a time by those, and the run's checksum then judges the whole (`settleWrites` in `shard/rebuild`).
The checksum is linear, so we could have solved for all 19 at once. But had the true value not been among the combinations, one in 8,000 such searches would have given a wrong one.

**Test.** `TestARunWhoseTwoCopiesAreDamagedInManyWritesIsRebuilt`, in `internal/core/shard`. The seed passes on that commit with this fix alone.

**Cost.** None until a repair has failed in all other ways. It does not help with a write of over 256 KiB, or with a run of the undo, which has no fingerprints.

**Found by** the simulator's random runs.
