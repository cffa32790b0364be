# Paying once for the shards that rest

2027-01-10

**The problem.** After [shards began to rest](shards-that-rest.md), six idle nodes with 1,536 of them still took 0.71 cores, and at a twentieth of the peak their write p99 was eight times that with 48.
The musts are 0.4 cores and 1.2 times. A profile named some twenty passes over every shard, from twice to twenty times a second. Each was a few misses of the cache for each shard, and held the loop for 1 to 13 ms.

**The limit.** A read may be 3 s stale, so each replica's proof must be renewed about once a second unless the proofs share a date. All else can be paid for what has changed.

## What each pass became

The shares are of an idle leader's processor time before the change, or for the status, of a loaded one's. They come from one profile on a crowded machine. We timed only the sum.

| Pass | Share | Now |
|---|--:|---|
| Dating the listed beats | 13% | A listing keeps its group's *mandate*: the answers to roll calls that prove its lead. Their date moves by itself, and stops for good when the voters change |
| Hearing those beats | 5% | Streams join a *chorus*, which has one date. A list is compared with the last, place by place |
| The directory's stock-taking | 8% | Only replicas that do not rest, and a fiftieth of the others |
| Grants | 6% | The leader names the *edition* of its answers, and renews all of a node's grants by that name |
| The status | 10% | A leader sums up its plain shards, 64 in a turn, and followers that rest are left out. Any doubt has the survey made again in full |
| Lag probes among replicas | 3% | Asked only of leaders while all is well, and in parts |
| Readiness, health, room, handicaps, answers to roll calls | 8% | A flat list, a counter, or a kept answer that `selfcheck` compares |

A renewal's safety depends on nothing that a node must notice: the leader alone changes what its answers say, and renames them when it does.

**A quiet node** pays mostly for waking. Nine timers now share one (`machine.Metronome`). In a region of over 32 nodes, or with over 64 shards, a calm link gets a third of the heartbeats and roll calls.

## What it gained

Each pair ran in turn, three times, on a 32-core machine with its files in memory. Three trials ran side by side, on separate cores. In the first round of each, the host was short of cores.

`benchmarks/cell/run -shards N -records 20000 -tenants 5000 -seconds 7 idle`, at `4f74bf2d` and at `f333bf20`, which has the table above and the fewer heartbeats:

| Shards | Idle cores, before | After | Write p99 at a twentieth of the peak, before, ms | After |
|--:|---|---|---|---|
| 48 | 0.31, 0.21, 0.20 | 0.22, 0.19, 0.16 | 141, 14, 3.4 | 35, 4.5, 2.8 |
| 384 | 0.46, 0.28, 0.27 | 0.24, 0.23, 0.21 | 211, 17, 6.0 | 66, 6.0, 4.1 |
| 1,536 | 1.24, 0.74, 0.71 | 0.59, 0.49, 0.47 | 111, 40, 28 | 92, 15, 13 |

`4f74bf2d` and `d6c7b58e`, which also has the one timer, the longer rest, and [giving way](giving-way.md):

| | Before | After | Must |
|---|---|---|---|
| Idle cores with 1,536 shards | 0.92, 0.71, 0.72 | 0.49, 0.47, 0.47 | 0.4: **missed** |
| Their write p99 at a twentieth of the peak, ms | 50, 40, 39 | 14, 11, 10 | About 3.4: **missed** |
| Cores of 72 nodes, each with its share of a thousand's load (`benchmarks/growth/run crowd 36`) | 3.64, 3.18, 3.16 | 1.95, 1.85, 1.80 | Half: **missed** |

So the timer and the longer rest gained nothing that we could see with 1,536 shards. On four crowded cores, one run each, the crowd took 1.90 cores at `af4c072f`, 1.87 with fewer heartbeats, and 1.59 with the one timer
and giving way. Those two took a node's switches of context from 745 a second to 334. We did not run a thousand nodes.

**The default stays 48 shards.** At a cell's share of the peak, with two threads a node, the slowest 1% of writes spent 15, 7.3 and 7.7 ms at the leader with 48 shards in the cell, and 3.3, 2.6 and 3.9 with 12.
The former ran beside the older build's other trials, which were heavier, so the gap may be smaller. But a busy shard still costs a round of its own.

**A giant's cell.** With 12 nodes a region on four cores (`benchmarks/growth/run giant`, 100,000 records), the giant's eleven neighbours were told to leave 40 s after the founding, and it ended alone.
The generator was late there, so the run says nothing of p99. Nor have we timed the growth from 3 nodes to 12 since the reading of a snapshot began to give way.

## What lost

- **Fewer heartbeats for every cluster.** The reported lag of an idle link rose from at most 0.13 s to 0.23, or to 0.18 with half the heartbeats. A cell of a busy cluster would save 40 packets a second of thousands.
- **Giving up the loop with `Soon`** between the parts of a status. A node on one thread looks at the network only when its loop sleeps, so the parts ran as one.
- **Describing each replica in its turn** for the stock-taking. Asking Raft for its followers' progress made that a tenth of an idle leader.
- **A cache of each shard's report,** which we did not build. The status would then be true only if no stir were ever forgotten.

## What stands in the way

We timed every event on a leader's loop with 1,536 shards, at a twentieth of the peak on crowded cores, before the streams' rest was made three times as long.

| Holds the loop | For up to | Times a second |
|---|--:|--:|
| The link's heartbeat, which visits each stream that a write has stirred, about four times a write | 3.7 ms | 19 |
| The replicas' heartbeat, which proves a sixth of them current | 3.8 ms | 7 |
| The collector, with 170 MB of heap | 70 ms of work, in slices | 0.15 |
| A scrape of the metrics, which describes every replica | 15 ms | 0.2 |

A p99 of 3 ms needs all of these to be under about a millisecond, or together under 1% of the time. They are 8%. Each shard is also checkpointed by itself, so the same writes make 32 times as many files.
The next design would give the proofs of being current one date too, and a node's shards one store. A stale read would then follow from a forgotten stir, where today a delay does.

In a crowd of small nodes we found nothing that grows with their number. A node's profile is flat: about 90 messages a second each way, of which heartbeats to its cell are 15, the link's 14 to 22, and the lease's 13 to 17.
A tenth of its time goes on the benchmark's own questions. Going much further takes fewer heartbeats, and so a slower notice of a death.
