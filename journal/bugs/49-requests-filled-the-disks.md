# 49. Clients' own requests filled the disks and stopped the nodes

**How it showed.** One client wrote to a region with small disks, and all three nodes stopped for want of room before any write was refused. And during a cut, a tenant that
deleted keys which did not exist stopped nodes whose disks were already refusing its puts.

**The cause.** A node judged its disk by a measurement, made once a second. That leaves out what waits in memory for a checkpoint, which can be more than the whole margin.
Deletes were paced by the room that was left, but never refused, and in a cut each takes room and frees none.

**The fix.** `replica/room.go` counts all that a node has accepted as used: what was unsaved at the last measurement, and three times what has been proposed or logged since. There are three limits:

| With less left than | What stops |
|---|---|
| 1/16 of the disk, or 1 GiB | Writes other than deletes, as before |
| 1/64, or 64 MiB, besides the reserve | Deletes, as `disk_full` with nothing applied |
| Half of that | Entries from the other region, which keeps them |

The last is there because the other region's clients could otherwise do the same. It is lowest so that two regions which both filled up in a cut can still drain to each other.
A write that only the estimate keeps out waits for the next measurement.

**Two holes in the first fix.** Only the leader's disk was judged, and leadership [goes to a node that has room](50-one-nearly-full-disk-refused-all-puts.md). So where two disks of three were fuller than the third, clients
could fill both and stop the shard. A follower now says in its heartbeats what room it has, and the three limits hold for the leader and for its roomiest follower that is up (`Group.Space`).
To refuse writes for the sake of one follower whose disk is fuller than both others would bring bug 50 back. So that follower declines entries once it has a quarter of the deletes' floor left, and falls behind (`Group.lacksRoomFor`).
Its node stays up, keeps its part in the directory, and passes reads on. If the shard has no majority with room without it, the leader is refusing clients already. The follower then takes the little that is still proposed, and catches up
down to a sixteenth of the floor.

And the repeat of an acknowledged write was refused as `not_applied`, as in [46](46-a-repeat-for-both-regions-was-refused-in-a-cut.md). The leader now looks for the key before it refuses for want of room, or for
[a tenant's backlog](68-a-quota-did-not-bound-a-cut.md). Past the bound on a backlog, a repeat gets its first answer. On a full disk it is `disk_full` with an unknown outcome.
Giving it its first answer there too was tried, and failed the fault tests, which repeat one write until the disk is seen to be full. `TestAFillingDisk` also demanded `not_applied` of that write, though its first try may have been applied, so it now sends a new write each time.

**Two holes in that.** On real processes with disks of 512 MiB, 32 tenants that wrote at once stopped two nodes of three: once by their own puts in a cut, and once by what the other region sent. The leader had more room than its followers.
It learnt of theirs only once they had measured themselves nearly full, and did not count what it had proposed since. They then took whatever was new, since the shard needed them.
Every heartbeat now has the room, and the leader takes from that all that it has proposed and the follower may not have had (`roomLeft`). A batch from the other region must fit, with those that wait to be proposed.
A follower that is needed still declines an entry that cannot fit.

And two followers that each had some room, but too little for one large entry, each left it to the other. The shard then committed nothing, not even a delete or a quota, until room was made. A follower now counts only on one that has room for that entry.

Those runs and three like them then left every node up, and every refusal said that nothing was applied. All but six were `disk_full` or `overloaded`. Each is one run.

**The tests.** `TestWritesThatAreNotYetOnTheDiskCountAsUsed`, `TestDeletesAreRefusedBelowAFloor` and `TestTheOtherRegionsWritesDoNotTakeTheLastOfADisk`, in `test/stories`.
The holes have `TestALeaderWithRoomDoesNotFillTheDisksOfItsMajority` and `TestTheRepeatOfAWriteIsNeverCalledNotAppliedForWantOfRoom`.
The fullest follower has `TestAFollowerTakesNoMoreThanItsDiskHasRoomFor` and `TestAFullFollowerFallsBehindAndCatchesUpOnceItCan`.
The last two holes have `TestALeaderCountsWhatItsFollowersHaveYetToMeasure`, `TestFollowersDeclineWhatTheyHaveNoRoomForThoughTheyAreNeeded` and `TestTwoFullFollowersDoNotLeaveALargeEntryToEachOther`.
`TestDeletesTakeAFullDisksRoomOnlySlowly` now has its 4 MiB of room above the floor.

**What it cost.** Writes are refused sooner, by what is unsaved. Below the floor a client can no longer make room by deleting, and an operator must. A shard with one nearly full disk refuses puts while another of its machines is down.
A follower that declines is sent the same entries again at each heartbeat, until it has room or the leader's log has moved on. If another machine fails meanwhile, and it has no room to catch up, its shard waits for an operator to make room.

**Found by** an independent review of `cd3f5b49`.
