# The write path: by the batch, and shorter waits

2027-01-08

**The problem.** One loop routes, admits, proposes and answers every write of a cell. With `benchmarks/cell` on a quiet machine of 32 cores, `e0166c2a` served 64,000 writes a second with two threads
a node and 79,000 with eight, at 105 and 128 µs of CPU each. At the peak a write took 10 ms at the median, of which applying it was 0.04. It waited 1 ms at the client, 1.9 for its round, 2.8 for
its replicas, and 2 for the other shards' jobs on the one worker.

**The roofline** is 25 µs for a write on six copies, and 0.7 ms for a lone one. For eight threads to give 2.5 times what two do, the loop must be under a fifth of a leader's CPU. It was 42%.

**How it was measured.** The machines are virtual and share their hosts: one build's write p99 went from 14 to 44 ms within minutes, and was worst in a machine's first run. So designs were compared inside one
cluster, by a build whose switches follow the calendar (`b0e65661`). *Pinned* is 12 shards and 0.12 to 0.16 of the peak, with each node on two cores of a crowded machine; its figures are medians of 5 or 9 phases of 2 s.

## All together

`e0166c2a` and `86856c66`, which also has the day's work on compression, the store and reads. One generator and client drove both, in turn. The peak had 800,000 records, and each run lasted 10 s.

| | Before | After | Must |
|---|---|---|---|
| The peak: write p99, ms | 21.9, 22.5, 17.4 | 11.7, 12.0, 10.6 | half: **just missed,** at 0.53 |
| Write p50; read p99, ms, medians | 9.5; 12.5 | 4.8; 8.8 | |
| Server cores | 10.5, 10.6, 10.2 | 10.4, 10.3, 10.3 | half: **missed** |
| CPU for a write, saturated on two threads; on eight | 105; 128 µs | 79; 83 µs | 65: **missed** |
| Writes a second on two threads; on eight | 64,000; 79,000 | 90,000; 135,000 | 2.5 times: **missed,** at 1.5 |
| Served of 215,000 to 420,000 offered | 61,000; 74,000 | 63,000-80,000; 110,000-121,000 | no less: **missed** |

The last three rows are one run each, on different machines, with a million records before and 200,000 after.

**At full size it is worse than `ddda5ad`.** On 24 two-core machines whose hosts were saturated, `7d816618` missed 3% of the peak with a write p99 of 2.4 s, where `ddda5ad` missed none at 112 ms. The cause is not established.
The one leader that we examined had no long stall. Its replication and its wait to apply each took 10 to 30 ms, and only `admission` took over 250 ms. At such times a tenant's allowance is
about 1,000 writes a second, half of what the busiest sends, so we suspect the queue for what is beyond it, whose window does not follow the length of a round.

## What was kept

| Change | What it gained by itself |
|---|---|
| Huge pages for half of the heap (`69adacbc`) | 12 to 18% of the CPU for a write, in one pair of clusters that ran side by side. The faster of the two also had larger batches, so that overstates it |
| Rounds and the client's gap in proportion to a write's own time (`3a56a023`, `c3aeaa09`) | Pinned: write p50 6.1 to 4.4 ms and p99 15 to 13, **for 15% more cores** |
| A turn's jobs on several workers, if there are more than two cores (`074a2c16`) | The two stages around applying fell from 2.0 to 0.8 ms at the peak |
| A commit's job is made off the loop, and takes no turn in the step queue (`011cc237`). The fence is asked once for a write that is admitted at once (`a59ff44e`) | Not timed apart. In an overload the queue had been 7% of the loop, and the two checks 19% |
| The inbox's small batches share clients' entries of the log (`3a56a023`) | Pinned: 1% of the cores, which is within the noise |
| A second buffer for the log (`ed5e32d8`); commands, keys and entries in memory that is used again (`874407e9`); no repeated news of a commit (`12bfe944`) | Not timed apart. The first had been a fifth of the bytes that a follower allocated |
| A node that hears none of its peers refuses a write after a second (`b739daf1`) | In the simulator, the longest write through an unplugged node fell from 3.0 s to under 1.2 |

A node that waits for cores no longer takes itself for a light one, and drops to one thread. That was seen once under overload; its gain was not measured.

The fence is still asked before each proposal and before each answer, and again after any wait.

**Gaps that followed only the sync were wrong** (`2a702100`). They won on the large machine. On two-core machines a packet costs as much again outside the process, and a build with them had a write p99 of 38 ms
against `ddda5ad`'s 28, though it differed in much else. So a round now waits three quarters of the time that one takes to commit, and a client a fifth of the time that its writes take. Where those are long, the gaps
are the 3 and 2 ms that they were.

## What did not help

| Pinned (`b0e65661`) | Cores | Write p50; p99, ms |
|---|---|---|
| As kept, in two runs | 3.64, 4.22 | 4.2, 4.4; 13, 13 |
| Whoever brings the loop an event takes the turn | 3.53, 4.11 | 3.8, 4.0; 13, 14 |
| The loop keeps one thread, and so its caches | 3.71 | 4.7; 15 |
| Followers apply on the loop | 3.79 | 4.5; 13 |
| The link sends every 25 ms, in place of 10. That adds to the lag | 3.53 | 3.7; 11 |
| Always two threads | 3.45, 4.11 | 3.5, 3.9; 11, 13 |
| Always one thread | 2.90, 3.41 | 3.9, 4.3; 15, 18 |

One thread would save a fifth of the cores, but the p99 matters more. On the saturated machines it missed 15% against 3%, and no other variant used fewer cores there.

**Wrong guesses.** That the tail was the governor's few threads: with eight always, p99 was 28 ms against 25. That it was the disk: with the data in memory it was 21. That the clock was dear: it is 2% of the loop.
Much of the tail was the generator's own delay, 8 to 12 ms at p99.

## Why writes still do not scale

At 104,000 writes a second the leader's loop was 27% of its CPU, and full. That is 17 µs for each of its own writes, with no function over 6%: map lookups 10%, allocation 9%, copying 6%. About three fifths of it is for each
write, and the rest is Raft's and the link's bytes.

**A second design** made one job of all of a batch's commits to a shard, and compressed and answered them on other goroutines (`41869499`). It left out all accounting by tenant, in admission, the bound on lag, the room and
the usage, so it shows the most that could be gained. Two threads then served 118,000 writes a second at 62 µs each, against 90,000 at 79. **Its run with eight threads was spoiled** by the host, and shows nothing.
That accounting is a third of the loop's work for a write. With it back, arithmetic gives a ratio near two. At the peak the design gives nothing, since a batch then has one write a shard. It was not kept.

What is left is a loop for each group of shards, with admission and the link divided among them. Fewer Raft groups a cell would help too: with 6 shards in place of 48 the peak took 7.7 cores against 10.1,
and had a p99 of 15 ms against 28, in one run each.
