# 117. A lease outlasted a move that the other region had not heard of

**How it showed.** During a cut, a second machine of East's directory changed address. Its former machines started at that moment, on copies of their disks or on empty ones, and reached West. The first East still had some seconds of its lease, while the copies got one, or West took its tenants over to re-seed them.

**Cause.** Such a move stops the renewals ([bug 26](26-a-region-was-founded-twice.md)), but nobody waited out the last of them. West knew only of the leases that it had granted itself.

**Fix.** A directory that waits is confirmed no sooner than the longest lease after it gained its leader, unless its region is deposed, its disks are vouched for, or the cluster's name has just been drawn (`formerLeaseOver` in `lease/seats.go`). If the region cannot have granted its own lease, it waits only until the leases of the other region and of the witness are over.
A re-seed waits for the longest lease too, if the founding that was replaced may have granted its own.

**Test.** `TestASecondEastWaitsOutTheLeaseThatTheFirstHadAsItMoved`, in `test/stories`. At first the wait followed `vouch disks` too, which the audit found (`TestARegionGoesOnSoonAfterAVouchForItsDisks`).

**Cost.** A region that has lost power or its disks, and was not taken over meanwhile, comes back no sooner than its last lease is over. Between two sites, as the survivor or without its witness, it comes back up to 5.25 s later. After a power loss in both regions that was already so.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
