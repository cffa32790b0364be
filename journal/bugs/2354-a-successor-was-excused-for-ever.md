# 2354. A successor was excused for ever

**How it showed.** A leader kept its cell for nearly ten minutes while its host withheld 44% of its time, beside a follower with 7%.

**Cause.** By reading: a node that has taken over from a slow leader is excused if it is slow too, since the slowness may have come with the groups. Each use of the excuse renewed it.

**Fix.** Nothing renews it. It ends once the node has kept up for 4 s, and in any case after a minute. A crowded host is not excused at all while a follower's host is crowded too, since that shows that leading is not the cause.

**Cost.** In a cell where whichever node leads is the slowest, leadership moves on after a minute. Once all three have been tried, it rests for 4 minutes, and four times as long after each further round.

**Test.** `TestAnExcuseIsNeverRenewed`, `TestASuccessorThatHasKeptUpHasNoExcuse` and `TestASuccessorWhoseHostBecomesCrowdedGivesWayToo`. It was not run again on separate machines.
On real processes a successor that we kept stopping gave way after 4.6 s, but so did 0.4.0's. Only a crowded host would show the difference.

**Found by** a model, testing on real processes.
