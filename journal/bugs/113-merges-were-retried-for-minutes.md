# 113. Merges that could not succeed were retried for minutes

**How it showed.** All three replicas of a shard lost the same page of the index, and the shard had unsent writes. It should give way after 20 s. It took 136 s and 70 merges, and its link was stalled meanwhile.

**The cause.** A merge that had failed was not tried again at the same index. But the replicas still served, so they kept coming to new checkpoints, and each was a new attempt.
A replica that is merging is not stuck, and a reassembly needs all three to be stuck at once.

**The fix.** A lost page stays lost in later checkpoints. So a replica makes no merge for a minute, at any index, once one with all the others has found keys that none can read, or after four such failures with fewer (`noteFutile` in `replica/merge.go`).
The same story now gives way after 29 s.

**The test** is `TestAShardThatHasLostOnePageOnEveryReplicaStopsMergingAndGivesWay`, in `test/stories`.

**What it cost.** A merge that has only just become possible may wait for a minute.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
