# 75. A replaced leader told the other region that it had every revocation

**How it showed.** West's directory replaced a leader that was frozen, and both regions then recorded a revocation. East restarted on older disks, and asked West what had been revoked.
The frozen leader woke, and answered from its old list before it found that it no longer led. East honoured the revoked secret until it heard West's true leader.

**The cause.** A leader repeated the nonce of a catch-up at once, with no quorum read. It is [bug 40](40-a-replaced-leader-answered-from-its-old-state.md) in a message between the regions.

**The fix.** The nonce is repeated only after a barrier (`answerCatchUp`, in `directory/credential_lease.go`). The region that asked also keeps the list that came with that answer, and has not caught up until it has committed all of it.
A replaced leader's later message could otherwise take that list away before it was merged.

**The test.** `TestAReplacedLeaderDoesNotTellTheOtherRegionThatItHasCaughtUp`, in `test/stories`.

**What it cost.** One round of heartbeats in the other region, and one more message, each time that a region catches up.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
