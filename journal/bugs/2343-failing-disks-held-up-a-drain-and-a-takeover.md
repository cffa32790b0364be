# 2343. Failing disks held up a drain and a takeover

**How it showed.** The drain of a node whose disk failed every read never ended. A region whose disks all hung committed nothing and kept its lease, so its tenants had no writer.

**Cause.** A move waited until all of its group had caught up, the leaver too. And the lease is renewed on a quorum read, which needs no disk.

**Fix.** A drain waits only for the replicas that stay.

While most of its voters are hung, the directory's leader appends an empty entry. If it commits nothing for 3 s, it neither asks for a lease nor answers the other region, which takes over as after a death.
We did not go by the verdict `Hung` alone, since disks that are merely slow have it too.

**Cost.** A stall of most of the directory's disks for 7 to 10 s is a takeover, even if other cells still work. The death of those machines is one too.

**Test.** `TestADrainEndsWithoutTheNodeThatIsLeaving`, `TestARegionThatCanCommitNothingIsTakenOver`, and two stories beside it in which the lease must stay.

**Where the lease stays.** With no witness that serves the other region ([2424](2424-a-stalled-region-fenced-the-healthy-one.md)), with manual failover, and at a survivor, no takeover could follow by itself, and silence could only cost the other region its lease. It also stays if the directory's disks work and only other cells' hang.
That is [2471](2471-hung-disks-that-keep-the-lease.md).

**Found by** a model, testing on real processes.
