# 2541. A leader was blamed for its followers' stalls

It came with the fix of [2341](2341-one-sick-leader-stopped-its-shards.md), and was never released.

**How it showed.** Both followers stood still for 0.6 s in every 2.5 s. Within about 20 s `node_sick` named the healthy leader for its network, and it handed its shards to a node that stalled.

**Cause.** An overdue answer counts against a leader while its followers stand ready, and they seemed to, by heartbeats from before the stall. Their reports of the stall came afterwards, and nothing took the count back.

**Fix.** A peer's report that its loop or disk was held up for 100 ms or more takes that time, and one period, off the count.

Our first try read only the latest report at each review, and a story still named the leader at the 16th stall. A single stall is reported for 250 ms, and heartbeats go every 150 ms, so a review can miss it.
The judge is therefore told the longest of all reports since its last review. Then nobody was named in 84 simulated runs of 40 stalls each: of processes or disks, 130 to 1,200 ms long and 700 to 2,050 ms apart.

**Cost.** A leader that loses some packets is found later, or not at all, while a follower keeps stalling. One that commits nothing for 3 s is found as before.

Followers that both fall silent for 400 ms can still cost a leader its term, as in 0.4.0. It is not named for that.

**Test.** `TestALeaderIsNotBlamedForItsFollowersStalls`.

**Found by** a model, testing on real processes.
