# 275. A former machine took its name back

**How it showed.** East was founded again while two of its former machines ran, out of reach. When they came into reach, one took the name `east-0` from the running node, erased its replicas, and got the lease. It acknowledged nothing under an old epoch. The directory began a history, and the lease lapsed for half a second.

**Open.** The running node was told of a later disk under its name. Why the former disk counts as later is not traced. The test passed until c3aeaa09, which changed only timing, so the fault is probably older.

**Test.** `TestAReplacedEastDoesNotWriteOnItsSuccessorsLease`, which is expected to fail.

**Found by** that test.
