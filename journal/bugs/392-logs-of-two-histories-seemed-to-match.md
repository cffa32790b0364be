# 392. Logs of two histories seemed to match

**How it showed.** After copies of a region's nodes had run beside the originals, one replica never became ready. It followed its leader, but had other voters.

**Cause.** The copies and the originals had each had a leader in Raft term 10, and each log had an entry 90 of that term. Raft took the logs for the same up to there. So the replica kept six entries of the other history, and was not erased.
Here they changed the members. Had they been writes, it would have served other records than its group, and nothing would have shown it.

Neither guard saw it. No committed entry was contradicted, and the replica had not yet applied its own Restart, so its answers named a history that the leader's descends from.

**Fix.** An append names the history of the entry that it follows. A replica that has that index and term in another history is erased (`replica/false_match.go`).

**A first fix that failed.** It named only the leader's newest Restart. In this seed that came later in the same append, so the replica did get it.

**Test.** `TestAReplicaWhoseLogOnlySeemsToMatchIsErased` plants the other history. The seed passes with the fix.

**Cost.** Nine bytes in each append.

**Not covered.** A Restart that 0.1.0 applied has no recorded index, and was not compared ([bug 501](501-an-upgraded-replica-missed-a-false-match.md)). A match is still not seen if it ends on the empty entry with which both leaders began the term, just before their Restarts ([bug 500](500-logs-that-share-an-empty-entry-seem-to-match.md)).

**Found by** the simulator: seed 3071000536, on a branch that splits shards.
