# 501. An upgraded replica missed a false match

**How it showed.** As [bug 392](392-logs-of-two-histories-seemed-to-match.md), in a replica whose Restarts had all been applied by 0.1.0.

**Cause.** That release recorded no index for a Restart. So the replica could not name the history of its entry, and compared nothing.

**Fix.** It is erased if the append names a history that it has never had (`matchesFalsely` in `replica/false_match.go`). A log that truly matched would have that Restart.

**Found by** review. `TestAnUpgradedReplicaWhoseLogOnlySeemsToMatchIsErased` plants the other history, and failed before.
