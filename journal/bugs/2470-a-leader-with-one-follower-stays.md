# 2470. A leader with one follower stays

It is what [2341](2341-one-sick-leader-stopped-its-shards.md) left, and takes two faults.

**How it showed.** One follower was down, and the leader's large packets were lost. Its shards took no writes, and it kept the lead.

**Cause.** The other follower needs the leader's vote, and Raft refuses that to a shorter log. So to step down would only bring the same leader back. Nor can one bad path show which of its ends is at fault.

**Fix.** The leader still stays, but it commits: [the path is used with small packets](../decisions/paths-that-lose-large-packets.md). On real processes the longest pause in its writes was 1.2 s.

**Cost.** That of [2542](2542-a-leader-that-large-packets-do-not-reach-stays.md). Nobody is named while only one path can be probed.

**Test.** `TestAPathThatLosesLargePacketsIsUsedWithSmallOnes`, on real sockets, and `TestALeaderThatLosesLargePacketsCommitsWithItsOnlyFollower`.

The second replaces a marked story, which demanded another leader and lost every large *message* for ever. No leader could commit if that held in both directions, and a network loses packets, whose size the transport chooses.
The story now models the transport's new connection, and demands every write. So only the first test fails without the fix.

**Found by** a model, by reading.
