# 371. Old disks gave an operation's id to another

**How it showed.** West came back on old disks. Whoever still polled `west-1` was shown a later operation, and took its `done` for their own.

**Cause.** An id was only the region and a serial that the directory counts.

**Fix.** An id ends with 32 bits from its leader's boot ID and Raft term, as in `west-1-bccb342e`. A forgotten operation is `not_found`. Ids that 0.1.0 stored still work.

**Found by** an independent check on real processes. The test is `TestOldDisksDoNotGiveAnOperationsIDToAnother`.
