# Where a write's time goes in a drain

2027-01-05

**The problem.** While a backlog drained, write p99 was two to three and a half times the steady one, for a target of 1.5. We had [changed the drain's share](../decisions/a-share-of-each-round.md)
and guessed at checkpoints, but had never timed anything.

**How it was measured.** Three clusters ran side by side, each with one cell a region on six two-core machines, 70 ms apart, and a quarter of the peak. They held 3.75 or 7.5 million records, where a full-size cell has 15.
The backlog was made quickly, by raising the writes during a cut of half a minute or a minute. The machines share their hosts, and steady write p99 was 10 ms on one set and 18 on another. So a build with
switches changed one thing at a time on every node, every few seconds of one long drain. Differences of less than a quarter in p99 mean little.

## The stages

Leaders now time each stage of a write, in `homeport_write_stage_seconds`. These are one leader's, as p50 / p99 in ms, read from buckets that double. They are from the slower set of machines, where the steady state had a cold page cache.

| Stage | Steady | Draining |
|---|---|---|
| Waiting for the loop | 0.3 / 3.5 | 0.3 / 3.9 |
| Admission | 0.1 / 0.2 | 0.1 / 0.2 |
| Waiting for a round | 1.3 / 4.0 | 1.8 / 6.4 |
| Replication | 3.4 / 13.0 | 5.7 / 15.7 |
| Of which a sync, at the leader; at a follower | 0.7 / 3.9; 0.8 / 4.6 | 1.1 / 7.5; 1.5 / 8.7 |
| Waiting for a worker | 0.2 / 3.7 | 0.5 / 5.5 |
| Applying | 0.1 / 1.0 | 0.1 / 1.6 |
| Waiting for the loop again, to answer | 0.2 / 3.3 | 0.4 / 3.8 |

**No one stage is to blame.** Admission adds nothing, and applying the backlog little. Every stage in which a thread has to be woken grows, because the cores are busy: on `ddda5ad` with a warm cache, a leader's two cores
went from 58% busy to 79%, and a follower's from 45% to 64%. In a trace of Go's scheduler, a leader's goroutines held a thread for twice as long as they had a core. So a write waits for a core at each of about ten hops.

A drained event costs about 23 µs of the servers' processor time, for its three replicas and its sender. By the profiles, half of what a drain adds is checkpoints and the sorting for them, and a quarter is applying.

## One thing at a time

On the faster set. Each row is one to four slots of 3 s. The rate is that of both directions, and the target of 30 million in 150 s needs 50,000 a second from each cell.

| | Events a second | Write p50 / p99, ms | Cores |
|---|---|---|---|
| Steady | | 6.0 / 12.5 | 2.7 |
| The drain all but paused, with token reads still crossing the link | 5,000 | 5.7 / 10.6 | 2.9 |
| A share of 64 | 32,000 | 6.3 / 12.7 | 3.5 |
| Batches spaced evenly, and not sent a share at a time | 41,000 | 6.6 / 13.2 | 3.7 |
| A share of 128 | 61,000 | 7.0 / 17.2 | 4.3 |
| **As it was: a share of 256** | **85,000** | **8.1 / 17.9** | **4.6** |
| No checkpoints and no sorting | 67,000 | 7.4 / 15.9 | 3.6 |
| Checkpoints that do not sync | 74,000 | 9.3 / 22.3 | 4.8 |
| Checkpoints and sorting on threads of idle priority | 87,000 | 8.0 / 20.1 | 4.7 |
| No token reads passed across the link | 65,000 | 8.3 / 22.0 | 3.8 |
| No reads at the leader | 74,000 | 9.2 / 31.5 | 4.6 |
| Applying on the loop, as before today | 70,000 | 8.4 / 17.4 | 4.2 |
| A worker of its own for each shard with a batch | 95,000 | 7.6 / 16.3 | 4.7 |
| Rounds of 2 ms, which may not lengthen | 68,000 | 7.3 / 15.1 | 4.2 |
| Two threads; four | 76,000; 64,000 | 9.1 / 21.1; 7.5 / 15.6 | 4.5; 4.4 |

The wait follows the rate, and no way of arranging the same work clearly changed that. So what is left is to make an event cheaper.

## One shard after another

A node's twelve shards took turns, a batch each. They now [drain one after another](../../internal/core/shard/mirror/drain.go), the shortest first. The share is the same, and there is no new pace. One shard then has most of the memory for unsaved changes, so its
checkpoints should be larger and fewer, and the other shards' writes are not applied behind a backlog. Most shards are also current long before the drain ends.

| Write p99 in each slot, ms, with a prototype that went by shard number | Taking turns | One after another |
|---|---|---|
| Slots of 2 s; 81,000 and 72,000 events a second | 25, 29, 33, 28, 33, 32 | 22, 20, 26, 23, 20, 21 |
| Slots of 7 s; 74,000 and 79,000 | 19, 56, 26, 21, 19, 14 | 24, 18, 17, 22, 18, 15 |

Both columns had a worker for each shard with a batch, and the first row had rounds of 2 ms. We kept neither of those. The shard that is draining nearly always has a worker of its own anyway, and shorter rounds would also change the steady state.

Two small savings came with it. A leader reuses the buffers of its log and of its batches to followers, which it used to grow from nothing in every round. And a checkpoint looks up its pairs 32 at a time. Neither was timed alone.

## Old against new

`81c7fd8` and `2773a0a` ran in turn on each of three sets of machines, with a backlog of 1.43 million events. Both clusters stayed up on the same machines, so the one that ran second (†) had lost part of its page cache, and changed leaders.

| | Before | After |
|---|---|---|
| Events a second | 65,000; 62,000†; 62,000 | 80,000†; 58,000; 65,000† |
| Steady write p99, ms | 12.5; 26.0†; 14.4 | 17.7†; 22.7; 12.6† |
| Write p99 in the drain, ms | 19.7; 31.2†; 25.5 | 27.4†; 28.7; 32.1† |
| Over steady | 1.6; 1.2; 1.8 | 1.5; 1.3; 2.5 |
| Written to a node's disk, MB a second | 34 to 44; mean 39 | 27 to 40; mean 33 |
| Allocated by a leader, MB a second | 213 to 248 | 141 to 173 |

**These runs do not confirm the prototype's gain in p99, and the target is still missed.** On each set the second run was the slower, whichever build it was, so they cannot show a small difference either way. The ratios under 1.5 come from a bad
steady state, and not from a good drain. We kept the change for the bytes that it saves, and because most tenants are current sooner. At these rates a cell drains its quarter of 30 million events in 94 to 130 s, but that was not run.

What remains is a trade-off that we did not take. On the faster machines half the rate kept the p99 within 1.3 times the steady one, and would need 180 s or more. To meet both targets, checkpoints have to become cheaper.

**A region's return** ran on the same machines: East was killed for 40 s under lightly skewed traffic. In the 30 s after its start, write p99 was 78 and 63 ms before the change, and 33 and 27 ms after it. Lag was normal after 5.5 to 6.7 s with either.
Only the first of each were on the same machines, and a third run of each missed its start. We did not time the stages there, so we do not know why it helped.

## Wrong guesses

- **The token reads that cross the link.** With the drain paused they all still crossed, and the writes were as fast as ever.
- **The checkpoints' syncs, ahead of the log's on the same disk.** Leaving them out changed nothing. It is the checkpoints' processor time that counts.
- **Lumps.** A share is 90 KB at once, and we expected even spacing to be gentler. It was only as gentle as its lower rate.
- **Priorities.** Idle priority for checkpoints gained nothing over the rests that they already take.
- **That the backlog should bypass Raft's rounds,** or be applied in bulk. Applying is a quarter of its cost, so we did not build that.

## Found on the way

**A cell that restarted with much to apply again panicked,** on 14 of 18 nodes. Since [workers apply entries](../decisions/the-loop-never-waits.md), a job can end in the middle of one of Raft's requests. The entries so far were
dropped from memory, but Raft was told only of whole requests, and it reads all that it takes to be unapplied before it campaigns. It is now told exactly. The simulator had not met this, probably because its jobs take no time and so rarely end early.

**The steady state costs a little more than it did.** In turn on the same machines, in six runs of 14 s each:

| | Write p50, ms | Write p99, ms | Read p99, ms | Cores |
|---|---|---|---|---|
| `ddda5ad` | 5.0 to 5.8 | 9.2, 8.3, 10.8, 9.7, 9.3, 11.3 | 6.7 to 10.2 | 2.26 to 2.65; mean 2.43 |
| `b9ac733`, with the two small savings and the idle switches | 5.7 to 5.9 | 10.8, 10.2, 10.4, 12.3, 10.4, 9.9 | 7.1 to 8.7 | 2.52 to 2.76; mean 2.64 |

That is 9% more of each. Handing a job to a worker and back takes about 0.2 ms, which is most of the rise in the median. In a profile, the largest new cost is that
[every write reads what it replaces](../decisions/counting-a-tenants-size.md), at about 0.09 cores, and then the waking of threads, at 0.04. We mended neither.
