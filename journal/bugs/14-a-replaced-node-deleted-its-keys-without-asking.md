# 14. A replaced node deleted its keys without asking

**How it showed.** A record was written in a cut, and damaged on two replicas. The third had the only sound copy, was down, and was replaced.
The other two then lost power. When the third returned it deleted its keys at once, and the record was gone.

**The cause.** A replica that has missed a restart gives up its log and keeps its keys. If its shard was so quiet that the log had no entry, nothing was left to rescue from it.
A replica with an empty log that is placed elsewhere then passed for one that held nothing, and was deleted with no word from its leader.

**The fix.** A replica that has kept its keys is not empty. It waits for its leader's report, like any other that has moved away, and stays while the leader has damage.

**The test** is `TestAReplacedNodeThatMissedAPowerLossAsksBeforeItDeletesItsKeys` in `test/stories`.

**The cost.** Such a replica takes up its disk until its shard has a leader that reports no damage.

**Found by** an independent review of `cd3f5b49`.
