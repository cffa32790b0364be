# Doubts from reading, and two seeds

2027-01-05

Readers of the code had left six suspicions that no test had settled, and two simulator seeds with sound disks never returned to normal.
We wrote a deterministic story for each, or a random one where we could not guess the run. Every story named here failed before its mend.

## The six doubts

| The doubt | What we found | The rule now |
|---|---|---|
| A process that dies before its first sync forgets that the watermark showed an old disk | Real. The standing word then covered the disk, and three acknowledged writes were lost | The log records it, durably, before the watermark is cleared |
| `vouch region` stands until the other directory answers | Real. A shard that came back on old disks long after the vouch answered `not_found` for an acknowledged write | A vouch covers only the replicas that were open when it was given |
| A node that sleeps between a commit and its answer may acknowledge a stranded write | Real in `model/terms.pml`. In the code it must all happen before the write times out, and we did not build that whole run | A write is acknowledged only under the lease that it was proposed under |
| Two departed replicas may both revive a group | They do, and that is harmless. But 1 of 2,000 random runs lost writes with no report, for another reason | Voters that are all empty wait for the reviver, and a follower owes its leader's doubt |
| `judgeLeftOut` and `eraseOutdated` were never reviewed | Both are right, but each could be misled: one run lost writes on true words, and in another the group never elected a leader | A lineage keeps every mark, and an heir that is below its floor compares logs again |
| The alarm for a lost entry of the outbox outlasts the repair | It ended, and came back for 5 s at the next checkpoint | A checkpoint takes what it overwrites off the store's list of damage |

### The old disk

We could have left a marker in the watermark until the first sync, but a power loss clears that too. So the start itself syncs the log, once, and only on a disk that is known to be old.
Our first version failed the start if that sync failed. Seeds 1021020036 and 31000441 have a full disk just then, so the process now ends as it does after any failed sync.

### The vouch

| Option | Why not, or why |
|---|---|
| The vouch lapses after 30 s, as `vouch disks` does | A shard can write and go back to old disks within any time that is long enough to be useful |
| The directory ends it once no shard is waiting | One shard without a leader would keep it standing for all the others |
| It covers the processes that were running | A replica that is placed afresh on a node that stayed up would go on, empty, on an old word |
| **It covers the replicas that were open** | Chosen, and the only one that we built. Nodes pass on the vouch's age with the lease, stretched by a twentieth for the drift of clocks |

The price is that a shard whose machines boot after the vouch needs another. The status goes on saying that it waits.

### The lineage

A lineage held the marks of a group's last eight lossy Restarts. Suppose that c is away while a and b lose power eight times, and then a restarts with c. Each lacks the other's last mark,
so they looked like rivals, and the greater mark won. Marks are random, so a could be erased, although every disk was current. We first broke the tie by the term of the last entry. But if b then returns on a disk
as old as c's, the two outvote a, and there is no tie to break. So we removed the bound instead. It costs four bytes for each power loss, in every report and checkpoint of the group.

### The revival

Our guess was that two revivers would collide, but both need a majority of the same empty voters. The run that failed was different. The empty voters learned the roster from a departed
replica, and compared logs among themselves before it had revived the group. Their doubts were therefore of terms 1 and 2. The reviver sent them its history and lost the lead, and a Restart of term 4
in that history settled those doubts. Nobody reported the loss. Either of the two new rules breaks that run. The second is for a later reviver with a later term; we have only argued that case, and no test needs it.

`go test ./internal/core/raft/replica -run 'TwoReplicasLeft|OnTrueWords' -seeds 2000` failed one run of each kind before these mends, and none after.

## The two seeds

**22000463.** The log said that a node was forming a second directory, which misled us: a group is founded only by nodes that are all empty, so none formed. The node had created an empty replica for a move
that the directory then took back. The agent remembered what it had last told the host, saw no change, and never said that the replica should go. The host already ignores a placement that it has, so we deleted the agent's copy.

**22003843.** The lapsing lease and the endless handovers were only symptoms. A leader was paused and removed from its groups. The others had once gone on without it, so they ignored its messages as a possible rival's, and
as it was no longer a voter they never wrote to it. They were up, so it never stepped down. Letting messages of a lower term through would have mended this seed, but not a real rival with a higher term.
So a leader now steps down when so many voters have answered roll calls for 3 s without following it that the rest are no majority. This is Raft's usual check of the quorum, which we had replaced by mere reachability.

## One more, from the model

`model/terms.pml`, which we wrote for the third doubt, also showed an epoch falling on a true word. [A shard checks the count](../decisions/a-shard-checks-the-count.md) has the run and its mend.
