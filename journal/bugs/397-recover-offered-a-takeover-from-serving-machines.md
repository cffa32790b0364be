# 397. `recover` offered a takeover from serving machines

**How it showed.** Between two sites, both regions held a lease, on a word that was true as it was put.

**Cause.** West had been founded again on other machines, and those were then powered off, while its first ones served on. East listed `rival_founding` for a moment longer. The planner offered a takeover, on the word that every machine which West had left was off. East meant the first machines, and the operator the second. A cut kept West from hearing of it.

**Fix.** That step is not offered while the other region says that it serves (`mustMakeWay` in `recovery/steps.go`).

**Not covered.** First machines that run, but do not answer the operator or say `fenced`. No status can tell those from dead or new ones. So the step and the runbook now say that they must be off even if the region has gone back to them. To agree while they run is then a false word.

**Test.** `TestNoTakeoverIsOfferedFromFormerMachinesThatServe`.

**Found by** the simulator: seed 3075001409, on a branch that splits shards.
