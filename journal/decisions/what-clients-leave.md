# Catching up with what clients leave

2027-01-10

> The share, the part of the spare cores and the replay's limit are superseded by [A thin stream that stands back](standing-back.md).

**The problem.** A drain, the filing of stranded writes and a bulk replay each got [a share of each round](a-share-of-each-round.md), and at most 50,000 units of cost a second.
That was wrong in both directions.

- On 2 x 24 machines of two cores, 26 million events drained in 86 s and the last 3.5 million took another 58. That is 60,000 a second: the cap of the one cell that has the busiest tenant.
- On 2 x 12 the same share [filled the followers](sparing-a-full-leader.md), which serve the reads. Only the leader was asked, and it learned of them only by the length of its rounds.

## The choice

Heartbeats carry the cores that each node has to spare, by [the measure](../../internal/system/threads/spare.go) that gaps and rounds follow too. A leader goes by the least in its cell.
What can wait may spend half of those on applying, on top of 12,500 units a second. Its log, link and checkpoints take about as much again, so it settles where it takes what it leaves idle.
Every piece now reports how long it took to apply, so the same rule paces a drain, filing, an undo, a replay, a re-seed and a move (`admission/share.go`).

| Option | Verdict |
|---|---|
| No cap | A prototype was twice as fast, and asked nobody. Full followers would refuse reads |
| Steer by clients' latency | [Tried twice](pacing-catch-up.md). It takes every slowness for its own fault |
| Steer toward a fixed use of the cores, such as 80% | Not built. It has a state that can wind up, and it treats a cell at 20% and one at 75% alike |
| A floor in processor time, such as a sixteenth of a thread | Not built. On a crowded machine a piece takes long for want of a core, so it would be charged twice |
| **A pace in proportion to what is spare** | Chosen. It remembers nothing, and a wrong guess at the overhead only shifts the balance |

The amount under way grows with the length of a round, but only in proportion to spare cores. A share that grew whatever the cores did was tried before, and lost a fifth of the reads.
We first let it reach 4,096 by the speed of applying alone. In `TestRecoveryUnderLoad`, a slow node then took on seconds of work and lost its lead. Beyond 512 it is now also bounded by
what the node has lately finished in 40 ms. The figures below are from before that.

## No shard alone

- **A drain** keeps its order, the shortest backlog first. We expected the tail to be one shard's, but one shard can use the node's whole pace, so it was the cap.
- **A replay** has one step under way for each shard, so a shard gets at most one for each round trip. The shard with most open items now waits behind one other step at most, and not behind all.
- **An undo** went one shard after another, the busiest last, and the survivor can file a shard only once it is undone. A node with no clients and an idle core now undoes the busiest
  beside the others (`58b55eef`). The ledgers were complete no sooner, in the third series below. Try a cell of which one shard has half, and if it gains nothing there either, take it out: `8aedf8f6` does that, and is in the history alone.

Sending stranded writes before they are undone would hide the undo altogether. It changes the protocol of a rejoin, and was not built.

## What it gains

One cell a region, at a quarter of the peak, three times in turn. Three clusters filled a machine of 32 cores, whose host withheld much time in the starred runs.
One run of the new code did not end within the benchmark's 80 s. So only the first figure of each side is a fair comparison.

| | Before | After |
|---|---|---|
| Two cores a node: thousands of events a second, both ways | 83; 70*; 72* | 168; 80* |
| Write p99 meanwhile, ms | 23; 83*; 48* | 33; 199* |
| Steady, ms | 13; 12*; 12* | 11; 53* |
| One core a node: 150,000 stranded writes are in both ledgers, s | 15.9; 17.7*; 17.5* | 16.4 |
| Write p99 meanwhile, ms | 184; 184*; 134* | 80 |

A second series had one such cluster, and 648,000 events. They drained at 52, 68 and 76 thousand a second before, and at 106, 151 and 151 after, with nothing missed.
Another cluster started on the same disk meanwhile, so its p99s say little: 942, 90 and 65 ms before, and 170, 85 and 26 after.

A third series had two cores a node, files in memory and a calm host. It ran all the changes of this page together, at a quarter of the peak. Nothing was missed.
The first four rows are `cell-stranded.json` with shorter phases and the peak's skew, and the last two `benchmarks/cell/run -scale 0.25 -stranded 80000 replay`, whose load lasted for only half of the replay.

| | Before | After |
|---|---|---|
| Steady write p99, ms | 6.1; 4.0; 4.6 | 5.3; 3.9; 4.1 |
| In the 8 s of a takeover | 41; 37; 33 | 30; 67; 33 |
| In the 12 s of the return | 73; 19; 31 | 19; 22; 59 |
| 200,000 stranded writes are in both ledgers, s | 9.4; 7.9; 8.1 | 8.2; 8.7; 8.9 |
| Thousands of replays a second | 6.8; 8.9; 8.7 | 8.8; 8.6; 9.1 |
| Write p99 meanwhile, over the usual | 5.2; 2.8; 2.6 | 2.9; 3.1; 4.7 |

**A drain is twice as fast where cores are idle. A rejoin and a replay are no faster.** We had expected all three to gain, but only the drain was at the old cap.
What holds a replay near 8,700 a second, with or without these changes, was not found. Look at `deliverEvery` in `failover/replay.go`, and at the round trip of each step.

**The targets for write p99 are all missed here:** 1.5 times the steady one in a drain, and twice in a takeover. A faster drain is further from its target, and `partOfSpare` trades one for the other.
Nothing was changed for a takeover. It refused no read in any of these runs, but no machine was full. None of this was run on separate machines.

## The cost of an item

The profile of a replay is flat: no part but the write itself has over a tenth. These were repeated work.

- A step's memo forgot everything at each write, and kept names where it was asked for items. So a tenant's watch was decoded three times an item, and the write before an item four times.
  It now forgets a value or a watch only when that key is written. Filing and a listing's rehearsals have one too. One caller filtered a watch in place, which a shared watch cannot bear,
  so tests now compare every remembered watch with the stored one.
- The Bloom filter of idempotency keys ignored the one byte that tells a key from its pieces. So every replay looked in the store for pieces.
- Two documents were decompressed to be compared, though their stored bytes were equal.

`BenchmarkBacklog` with 200,000 writes and `BenchmarkListing`, in µs, three times in turn on a host that was busy. A plain write, which did not change, took 23 to 36.
The changes were not timed apart.

| | Before | After |
|---|---|---|
| A replay | 64; 40; 50 | 47; 35; 37 |
| An item of a summary | 54; 33; 50 | 24; 28; 29 |
| Filing an item | 22; 13; 22 | 11; 19; 13 |
| Listing an order that conflicts | 563; 390; 436 | 349; 323; 385 |

Only the summary and the listing are clear of the noise.

**Not taken up again:** a filter that knows which keys have several items. It would save another tenth, and it [once made replicas diverge](../bugs/701-a-replica-diverged-in-a-bulk-replay.md).

**A listing of orders that conflict** is still many times dearer than before it rehearsed them. Each page forces the tenant's earlier items again, so 5,000 orders in five pages make 27,000 replays in memory.
Keeping a rehearsal from one page to the next would make that 10,000, but only while the tenant is not written, and the busiest tenants always are. It was not built.

**An event of a drain** is no cheaper. Of a leader's time, a quarter each goes to checkpoints, to applying and to its loop. It allocates 3 KB an event, of which a tenth is a copy of each
frame that has to queue, and a tenth a copy of each run that is read from the outbox.

## Verify

It compared four shards at a time, wherever they were, and each node's scan rested for as long as it had worked. It now takes two shards of every leader at once, and a scan rests only on a node
with less than half a core to spare. A scan read ahead 32 KiB at most, and began again from 2 KiB after every megabyte. It now reaches 256 KiB, and goes on for 16 MiB on such a node.

With 2 x 12 nodes on 16 cores, 4.8 million records and the files dropped from the kernel's cache, it took 21.7, 22.2 and 17.3 s before, and 5.4, 5.8 and 7.9 s after.
The three changes were not timed apart. 60 million records would take 70 to 100 s at that rate, but they were not run, and after a day's writes the logs are larger than the records.
