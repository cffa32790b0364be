# 1310. A survivor kept the backlog of a cut

**How it showed.** West's tenants filled its disks in a cut. East died, West took over, and then refused every write, with no alarm about the disks.

**Cause.** Only what the outbox grew by after the takeover counted against the log's budget, and refused tenants added nothing.

**Fix.** Every replica counts its whole backlog (`shard/backlog.go`), and the budget is held against that. A tick comes within a second of its being exceeded.

**Tests.** `TestASurvivorGivesUpTheBacklogOfACut`.

**Found by** an independent test of small disks, made by a model.
