# 2322. A restore stopped halfway for a quota or an index

**How it showed.** A tenant held more than its quota when it was saved. The dry run passed. The restore deleted the newer records, put back 13 of 20, and failed.

**Cause.** The quota was raised only to the saved one. Unique indexes were in the way of any order of writes, and a dry run asked the cluster almost nothing.

**Fix.** The restore and its dry run share `Foresee`. It works out the size of the saved records and their rows, and the quota is raised to that until the end. A record whose unique values are to change is deleted before any is put. What cannot be removed is an obstacle, which leaves the tenant untouched: a cut before a change of indexes, an unfinished upgrade, or a token's role.

**Cost.** One more quorum read for each tenant. A backup with indexes is read once more, with a hash in memory for each row of one tenant's unique indexes.

**Test.** `TestARestoreGivesBackTheWholeTenant`, `TestNoUniqueIndexStopsARestore`, `TestTheToolsFindEachObstacleBeforeTheyWrite`.

**Found by** a model, testing on real processes.
