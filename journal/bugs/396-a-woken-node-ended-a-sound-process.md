# 396. A woken node ended a sound process

**How it showed.** A node stopped itself, saying that another machine had taken its place. None had.

**Cause.** It had restarted on an empty disk, under a lower ID than its last, while a former peer was frozen. That peer woke, and still took the earlier process for one that it was hearing.

**Fix.** A node says so only of a process that it has heard in the last second, by the clock (`admits` in `replica/disk_id.go`). Otherwise the other takes a new ID, and compares logs.

**Test.** `TestOnlyANodeThatHasJustBeenHeardHasTakenAnothersPlace`.

**Found by** the simulator: seed 3074003622, on a branch that splits shards.
