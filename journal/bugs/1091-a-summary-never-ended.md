# 1091. A summary never ended

**How it showed.** A simulated run hung. A summary of the ledger spun for ever, on a shard with an open creation that had never been taken over. Only a loss of disks files one there.

**Cause.** A summary tries a bulk replay as if its region owned the tenant and the uncreated tenants. The row of those is not stored until it changes, so the trial gave an owner to an empty row.
Since the fix of [701](701-a-replica-diverged-in-a-bulk-replay.md) no command sees such a row. Each step then left the creation to the other region, and the trial repeated that step. No release has the bug.

**Fix.** The trial starts from the row that a shard begins with. It also ends at a step that goes no further, and calls the rest unjudged.

**Cost.** None.

**Test.** `TestASummaryTriesALostCreationInAShardThatWasNeverTakenOver`.

**Found by** the project's simulator, made by a model: seed 153670109032.
