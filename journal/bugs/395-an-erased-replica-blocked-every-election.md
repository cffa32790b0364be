# 395. An erased replica blocked every election

**How it showed.** A directory had no leader for ever, though all its nodes ran.

**Cause.** An erased replica applies nothing until it has a snapshot, but it takes entries. It had the longest log when its leader died. So it refused its vote, and did not stand either, since it had applied no membership.

**Fix.** A replica that is held and knows no leader takes the membership from its log, as it already did at a start (`learnMembership` in `replica/membership_change.go`).

**Test.** `TestAnErasedReplicaThatHasTheLongestLogStands`.

**Found by** the simulator: seed 153674000050, on a branch that splits shards.
