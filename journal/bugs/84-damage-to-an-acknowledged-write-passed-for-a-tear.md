# 84. Damage to an acknowledged write passed for a tear

**How it showed.** Two replicas acknowledged a write, and the region lost power. One stayed down, and the other had a bad bit in that write. Under a true `vouch-after` it went on with the third, and the write was out of force.
A possible loss was listed, and the write reached the ledger only if the missing node returned.

**The cause.** A gap in the last write of a log counts as torn ([bug 55](55-a-torn-write-counted-as-damage.md)), and the standing word covers a tear. But the last write may have been synced and acknowledged.

**The fix.** A node with `vouch-after` counts a write as durable only once another has been synced after it, ending at least a sector further on (`follow` in `replica/sync.go`). So the last write never holds anything that was acknowledged, and the shard waits for the missing node.

To add that second write lazily would have cost no time, but would only have narrowed the window. To write the end of each write twice would not do either: a disk may keep any sectors of a torn write, so only a later write shows that a sync had ended.

**The test** is `TestAStandingWordDoesNotCoverTheLastWriteThatWasAcknowledged`. Three tests of bug 55 make a tear by spoiling a write after its sync. They now also take away the write that followed it.
That alone let the test of the watermark pass for the wrong reason, since the log then fell short of it. Its process now dies between the two syncs. And the further writes took the damage of a fourth test out of the last segment, so that its planted bug survived. It now checks where that lies.

**A hole in the fix.** A start may acknowledge the records that it has recovered from a torn write. Later starts knew that tear only by where it began, so damage to those records passed for it until the segment was retired.
The verdict now counts them (`TestLaterDamageToTheRestOfATornWriteIsNoTear`). A tear that an earlier release had judged counts as damage.

**What it cost.** With `vouch-after`, each write waits for two syncs in place of one, and each sync adds 540 bytes to the log. Under load the second is the next write, so only an idle node syncs more often. We have not timed it on real disks. In simulation, with syncs of up to 2.5 s, a group still elected leaders and took writes. Without the setting nothing changes.

**What stands.** Damage that blanks a write together with all that follows it leaves a log that is exactly an older one. That is a disk which drops synced writes, and the word says that there is none.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
