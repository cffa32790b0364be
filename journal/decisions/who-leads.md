# Who leads a shard

2027-01-05

> Partly superseded by [Lasting imbalance](lasting-imbalance.md): shards move for their load again, though leadership does not. Slowness is now [judged in one package](one-judgement-of-health.md).

**The problem.** Five rules could move a shard's leadership, and each had its own timers and its own exceptions for the others.
A [slow node](../findings/the-slowest-percent.md) gave its groups away. A [handicap](handing-over.md) moved them for a full disk. Unanswered probes and
stalled streams moved them for a bad link. And the controller [dealt them out](imports-and-the-loop.md) when a leader's loop was full.
The controller also [moved whole shards](following-the-load.md) out of a busy cell. Three of these answered to load, so a caller could
cause elections, and did so just when the cell was busiest. New tests showed further faults, which the next section lists.

## One policy

[`replica/succession/succession.go`](../../internal/core/raft/replica/succession/succession.go) is now the only place that decides, and it is a pure function (`668bd8a`).
The probes, the watch on stalled streams and the timing of syncs only supply facts. Each replica declares its own handicap, which has four parts, the gravest first:
it hangs, its disk is full, it has faults on the link, it is slow. A leader gives way to a smaller handicap, or to the first node of the placement if the two are equal.
Elections follow the same order. A test tries all 32,768 combinations of three handicaps, and leadership never moves twice.

| Option | Verdict |
|---|---|
| The controller decides, and writes its choice into the placement | Not built. A region without a directory could not leave a hung disk, and the directory's own group needs the same rules |
| A leader scores its followers by what it observes | Tried [earlier](one-leader-a-cell.md). Two nodes can each find the other better |
| **Each replica declares its handicap, and all compare them in one order** | Chosen |

An order stops cycles only while the facts stand still. So a replica waits twice as long before each further return to the first node, from 2 seconds up to
17 minutes, or up to 16 seconds if it is idle. It also waits longer after each handover that fails. A fault that comes and goes for ever can therefore still move
a busy group there and back every 17 minutes. We did not want a cell to keep two leaders for good, since they cost packets and syncs.

| In simulated time (`replica/handover_test.go`) | Before | After |
|---|---|---|
| The first node's link fails for 3 s in every 6, eight times | 16 elections | 3 |
| A handover cannot succeed: how long the leader refuses proposals, in a minute | 9.5 s | at most 3 s |
| A node restarts, has the whole log, and is slow to apply it | It led while 66 writes behind | It waits until it keeps up |
| The leader dies, and the second node has a bad link | 2 elections | 1 |
| A leader's loop is 10 ms late, with four groups | 4 elections | none |

We began by believing that simulator seed 22003843 handed leadership round for ever. It did not. A node that had been voted out of its group went on
believing that it led, and tried the same handover every 3.5 seconds. That is a fault in stepping down, and the back-off only makes it cheaper.

In seed 1062001193 at `c797469` a handover never ended, so West's directory took no proposal and East was never reinstated. The successor restarted while the leader's log was trimmed to nothing.
The leader then reset that follower's progress five times a second, since Raft needs an entry to probe with and refuses one during a transfer. Each reset made Raft forget the transfer, and the leader
renewed the handover's time whenever it began one. Now it renews the time once. We first blamed Raft's election timeout, and the test written for that passed before the mend.

## Slow, or only busy?

The rule for slow nodes is worth keeping: at full size, one slow machine of 24 once made all of the slowest percent. But it compared mean sync times, and load raises a leader's mean.
We ran two regions of three nodes with six shards, and imported 40,000 records a second for 15 seconds, which was more than they could take.
They shared four cores of a machine that was itself several times oversubscribed, so only the counts mean anything.

| A node is slow if this is 2.5 times a peer's mean | Handovers in each run |
|---|---|
| Its mean sync time, with the wait for the loop (`bf3d827`) | 6, 4, 10, not counting returns |
| Its mean, without that wait (`668bd8a`) | 12, 12, and as many returns |
| **Its quickest sync of each quarter second, for two seconds** (`00c4eba`) | **0, 0; and 0 in six more runs at half the load** |

The second row was our wrong guess. All replicas sync the same entries, so we expected load to slow their syncs alike. It did not, most likely because a sync also waits for a
core, before and after the disk's work. Load delays most syncs, but a slow disk delays every one, and so the quickest tells them apart.

The price is that a machine with a sound disk and slow cores now keeps its leaderships. We have not measured that at full size, and have seen a slow disk give up its groups only in simulation.
Load can still move a leader in two extreme cases, which count as hanging: one job that takes over half a second, or four syncs in a row that take over 100 ms.

## Nothing moves for load

`ef76992` removes both of the controller's mechanisms, 870 lines with their tests. We made no new runs, because neither can gain anything where all nodes share the same cores. These are the earlier ones.

| Mechanism | What real traffic had shown | What it cost |
|---|---|---|
| Moving shards out of a busy cell | It evened two cells from 71% and 44% of a core to 62% and 65%. No run showed lower latency, and in an overload more was refused afterwards | A gigabyte of copying for each move, from a cell that was already busy |
| Dealing out leaderships | At 65,000 writes a second in one cell, two runs of three were better and one was much worse. That was with its own condition switched off; it never ran as shipped at that size | Elections that any caller could cause |

What we give up is real. One cell writes no faster than one loop, which carried 45,000 writes a second on two-core machines, and the busiest of four cells has about 1.24 times the mean load.
Large machines get more loops by running several nodes each. If that proves too clumsy, the number of leaders in a cell should follow from the size of its machines, and not from the load.

## The pace of floods and imports stays

`admission/latency_target.go` slows what a tenant sends beyond its allowance when other tenants' writes become slower than usual. We tried twice to do without it.

| In the package's simulated pipeline | Beside a flood or an import, the others' p99 (alone it is 4.5 ms) | Tests that fail |
|---|---|---|
| **The pace follows the others' latency** | Under 9 ms | None |
| The pace never brakes | 48 ms | Three, such as `TestOthersHardlyFeelWhatUsesSpareCapacity` |
| No pace, but [a share of each round](a-share-of-each-round.md) while others write | Under 9 ms | Two: a busy tenant waits 313 ms, and a modest import 46 ms, while the node has room |

On real processes, with and without the brake in turn, on the same four crowded cores:

| The p99 of single writes, in ms | With | Without |
|---|---|---|
| Beside imports of 20,000 records a second | 317, 125, 140 | 171, 397, 451 |
| Beside 40,000, which overloaded the cluster | 4,456, 2,785, 1,319 | 578, 3,228, 2,212 |

**These runs are too noisy to show a gain.** The best evidence from real traffic is still [the earlier comparison with a share](a-share-of-each-round.md#what-we-got-wrong), in which the pace was slightly better.
We keep it because each simpler design fails tests of behaviour that callers would feel. It should be measured again on quiet machines.
