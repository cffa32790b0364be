# 901. A log of 0.2.0 applies differently

**Open.** `TestEarlierReleasesLogsApplyAsTheyDid/0.2.0` is marked.

**How it shows.** A creation that 0.2.0 proposed now also writes the table `created_here`, so replicas with different checkpoints differ.

**Cause.** Recent fixes depend on `afterFirstRelease`, which 0.2.0 sets too.

**An attempt.** `9485e4ac` gives commands a new flag, for bug 701, and `8f3624c9` makes five such places depend on it. Both were taken out, with `d1aa9f6b` for bug 500: one test of the shard failed, bug 420's seed no longer showed that bug, and the stories had not run to their end. With them the logs still differed, later, in the records and the count of open items. That cause is not traced.

**Found by** the test of earlier releases' logs.
