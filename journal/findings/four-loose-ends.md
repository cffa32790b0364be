# Four loose ends, and a second review

2027-01-05

The review behind [the voter that stayed up](the-voter-that-stayed-up.md) left four things open, and nobody had reviewed its own mends. Each story below failed before its mend.

## A lost write and its first attempt

Simulator seed 5500069 broke P3 three times. We presumed that the system was wrong. The history shows otherwise:

1. East's leader was cut off, and appended some writes that it could not commit.
2. The routers retried them with the next leader, which acknowledged them. Three got the same `seq` as in the first attempt, but other tokens and ETags.
3. All of East came back on disks from between those two steps, and committed the first attempts. It listed a possible loss.

So three acknowledged writes were lost, and each had in its place a write of the same slot and content. The checker presented a token at the end only if the logs lacked such a write.
It therefore took the three for survivors, and blamed the reads and the condition that used the other ETag. Asked, both regions answer `lost` for the token, which is right.
The run has 288 lost writes, where the checker had counted 285.

The checker now presents every token that a region gave out before its disks were rolled back. We added no allowance. Writing its tests showed that it would have believed a false `lost`,
so a final record may no longer have the ETag of a write that is called lost.

## Followers that cannot reach each other

Both hear the leader, so all three nodes were ready, with no alarm. A rolling restart would then stop the leader, and neither follower could be elected.

| Option | |
|---|---|
| Only raise an alarm | A rolling restart reads `/readyz`, not alarms |
| Be unready whenever a fellow voter is out of reach | One dead machine would take its whole cell out of the load balancer |
| Make only one of the two unready | It spares capacity. But the other, once restarted, says ready, and the operator goes on to the leader |
| **Both are unready if a third voter finds the other current** | Chosen, with an alarm that names the pair |

Each pulse now lists the voters that its sender does not find current, which is normally none. Like currency, the absence of a broken link is a proof that lasts 3 s,
so the moment in which one peer has noticed a death and the other has not changes nothing. The leader stays ready, and rightly: either follower may be stopped.

The cost is that a balancer loses two nodes for one bad link. Both still serve whoever asks them. A link that passes pulses and loses only entries is not noticed between followers, which send each other no entries.

## A report that a crash dropped

A replica that gave up a rival history owed the group a report of that loss, in memory. The debt is now in the head of its log, from before the first entry is dropped
until a lossy `Restart` has been applied ([rival.go](../../internal/core/raft/replica/rival.go)). `TestARivalHistoryIsReportedThoughItsNodeCrashes` cuts the power at intervals from the rival's return to that moment.

We considered keeping the rival's log until the report was committed. But the group may need that node for its quorum, and would then never commit it.

## A group whose only replica has no vote

If all voters lost their disks just after a move, the replica that had moved away kept them from founding the group again. So does a learner that has yet to join, which we had not known.

The obvious mend is to ignore that replica, found the group empty, and erase it. That destroys the region's only copy. Instead it appends a roster that makes it a voter,
and the group recovers as from any loss of disks, with that replica's data and a listed loss ([revive.go](../../internal/core/raft/replica/revive.go)).

Empty voters do not know where the group used to be. So if all three compare logs before the replica that left has reached them, they still found the group afresh, list a loss, and it is erased.

## What the second review found

All of these need a false `vouch-after` or `vouch disks`.

| Fault | Mend |
|---|---|
| Two histories that had each gone on without a voter had each raised the term by exactly 2²⁰, and so shared a term. The rival followed the other's leader and stayed ready on its own history, for ever | The raise is drawn from the nonces of those that go on. A leader also asks a follower that has a foreign `Restart` for its report; before, it only sent its own, which the follower took for stale |
| A rival that woke as the leader of a higher term counted the others as its majority, was current, and would have served reads | A pulse carries its sender's last `Restart`, and counts only for a replica that has it |
| A rival that learned of the other history from a contradicting append, or from a later era, was erased with no report | Each of those erasures passes the same test, `noteFork` |
| A `Restart` that reports no loss could settle the rival's doubt, if it happened to be of the same term | The debt ends only when the lineage has grown |

[model/rivals.pml](../../model/rivals.pml) checks who gives way and who reports, in 67,208 states. It has no terms, so it could not have found the first two.

**Wrong guesses.** We first had each replica draw its own raise, and then the one with the larger draw won the election, whatever the placement. We first counted only voters in the
rival's own term as its majority, but its answers raise theirs to it. And we suspected that a crash could make a replica forget that its `Restart` was committed, and so owe nothing.
It can, but only while it holds no later write.

**What remains.** The second loss is not listed if the rival's disk is lost before the report is committed, or if the group is no longer placed on that node. The first loss is listed in any case.

(Later: neither can happen to a shard, since [a lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). A rival acknowledges writes only under its directory's grant, so the loss is listed as the rival is retired, and not by its report. `TestTheLossOfARivalThatHasMovedAwayIsListed` demands that while the rival's disk is still away. Only directories still use the report, and they list no losses.)
