# A thin stream that stands back

2027-01-10

> The pace of a drain and of a rejoin is partly superseded by [Backlogs have deadlines](backlogs-have-deadlines.md).

**The problem.** [Catching up with what clients leave](what-clients-leave.md) had never run on separate machines. On 2 x 12 of two cores (`4f74bf2d`) it was too slow, and still hurt.

| | The limit, from one copy's cost | Measured | What the machines did |
|---|---|---|---|
| 30 million events | 25,000 a second into a cell take a third of a core | 120,000 a second over the cluster. Three quarters of the cells were done at 270 s, and one not at 330 | 80 to 95% full. Up to 6% of reads were refused |
| 3 million stranded writes | 12,500 a second take a fifth of a core | 200 s | The survivor's leader spent 3% of a core on filing, and the returned region was 55 to 75% idle |
| The survivor's 5.9 million | The returned region could take 80,000 a second a cell | 17,000 | It waited for the survivor to read them |

A drained event costs a copy 13 µs there, and not the 2 that applying takes in a warm cache. Of a follower's part, applying is a third, and checkpoints and compaction the rest.

## What they waited for

- **A share for each round.** The share was 2.5 ms of applying, and rounds took 25 to 50 ms. So the pace that was called assured was never reached. The same rule held a replay at 8,700 a second: a step took the whole share, so a node had one under way.
- **Small reads of the backlog.** A stream read 64 KiB at a time, on one of two readers, and each read waited for the disk and the loop. The window grew only once it was full, and such reads never filled it.
- **The link.** Each run of a replay stood still for a round trip every 400 ms.

A long round had been [kept on purpose](sparing-a-full-leader.md) as the only sign that followers were full. It was a poor one: it slowed filing while nobody was refused, and did not stop a drain when they were.

## The design

- **The pace alone sets the rate.** The share is what the pace does in two rounds. A step of a replay is cut to a quarter of a round, or half for the shard with most left.
- **A queue of clients is the sign to stand back.** Reads are refused only after their queue has stood for 2 s. A node whose queue has stood for 250 ms reports negative spare cores, and its leader halves the pace every 100 ms, down to an eighth. It doubles again in 2 s. A leader's own queue of writes does the same.
- **It takes a quarter of the spare cores** for applying, beyond a quarter of a core that is idle even on a full machine. With all its other costs, half had been more than there was.
- **A backlog is read a window at a time, and sent at three times the pace.** Otherwise a region with no clients would take a quarter of a core from the survivor's leader.
- **Long commands and reads [give way](giving-way.md):** a follower within a batch or a step, a reader of the log, and a rehearsal. A leader does not, since its shard's writes would wait for the stretched step.
- **Reads that cross the link share packets.** A follower's packets to peers rose from 240 a second to 700 in a drain, which is two far followers at 5 ms each. They now go to one at a time, and wait up to 20 ms on a full machine.
- A replay waits for the other region only if that lacks the replays of 200 ms ago. No shard moves for its size while a backlog shrinks.

This steers by clients, which [failed twice](pacing-catch-up.md). Those rules compared a latency with a usual one. This one has no usual, and a node that keeps up never triggers it.

## What it gains

`4cc12487` is `5f88933b` with the old paces, reads and packets. They ran in turn, three times, with files in memory: `benchmarks/cell` with 12 shards and a quarter of the peak.
A drain of 325,000 events and a replay of 60,000 writes ran side by side. Each node was meant to have two cores, but `-cores` then pinned nothing, so **both clusters and their generators shared eight.** The assured pace was still 12,500.
Nothing was missed. The generator was itself 8 to 21 ms late at p99 in the drain, so the ratios are rough.

| | Before | After |
|---|---|---|
| Thousands of events a second, both ways; 50 are needed | 99; 99; 93 | 50; 50; 72 |
| Half, 90% and all of the shards, median s | 1.4, 2.5, 3.3 | 2.1, 3.7, 6.5 |
| Write p99 meanwhile, ms | 67; 90; 73 | 54; 44; 37 |
| Over the steady one | 3.6; 4.1; 4.3 | 3.7; 2.0; 1.7 |
| A typical write at its leader, ms, where 1.3 is steady | 11.7; 11.9; 11.5 | 5.9; 5.8; 4.5 |
| Thousands of replays a second | 10.3; 11.1; 10.2 | 10.6; 10.6; 10.8 |
| Write p99 meanwhile, ms | 39; 35; 37 | 65; 43; 47 |
| Thousands of stranded writes a second into both ledgers, with no load | 41; 40; 41 | 32; 32; 35 |

**There a drain is gentler only by being slower, and 1.5 times the steady p99 is still missed.** A replay gains nothing there, and its writes wait longer: the pace now holds it where the share did, in more and smaller steps.
A rejoin with no load lost a fifth, and takes more processor time. We suspect giving way, and did not time it apart.

On 2 x 12 machines of two cores, `c3154e98` ran once after `af4c072f`, with shorter cuts. It has much other work in it too.

| | `af4c072f` | `c3154e98` |
|---|---|---|
| Thousands of events a second | 80 | 77 |
| Write p99 meanwhile; steady, ms | 111; 163 | 91; 80 |
| Half a million stranded writes are in both ledgers, s | 47 | 59 |
| Write p99 meanwhile, ms; missed | 276; 1.9% | 121; none |

That was too timid, with a quarter of every machine idle. So the assured pace rose from 12,500 to 20,000, and sending from twice the pace to three times. A replayed item now costs 3 and not 2, which leaves its floor where it was.
**Those last figures were not timed.** Nor was a replay, on separate machines.

The archive ran beside them once, on 800,000 records. It followed 23,000 writes a second on a quarter of a core, 1.3 s behind at the median and 2.1 s at most, and a tenant of 1,500 records was restored in 0.33 s.

## What else was tried

`5017c627` has the switches, and is in the history only. One cell a region ran a sixth of the peak, once for each row, on four cores in all. The generator was itself 9 to 30 ms late at p99, so the leader's own times are given.

| | Half of the shards had drained, s | A typical write; the slowest 1%, ms |
|---|---|---|
| Half of the spare cores | 2.4 | 8.1; 42 |
| An eighth | 4.2, 3.3 | 5.8; 21 and 4.6; 26 |
| An eighth, and gaps that count the drain's cores as spare | 3.6 | 5.8; 26 |
| An eighth, and `sched_yield` every 100 µs | 5.1 | 2.9; 17 |
| Both, and a kernel slice of 100 µs | 5.3 | 5.8; 19 |

Yielding to the kernel was only as gentle as its lower rate. We had also guessed that a drain doubles the median by widening the gaps, which follow the spare cores. The third row shows no such effect, but those cores had little to spare.

**Not built.** A pace that rises with the backlog would bring the busiest cell in sooner, but that cell is also the fullest, and has two fifths of the writes. Putting the writes that waited for a takeover behind new ones gains nothing: the oldest have under a second left.

## What stands in the way

The busiest cell has about 6 million events in one direction. In 150 s that is half a core on each of its nodes, which have about that much idle. So on those machines the time and the write p99 cannot both be met until a checkpoint is cheaper. We kept the p99.
A replay is a write and a half on six copies, so 25,000 a second more than doubles the cost of the peak's writes.

## Found on the way

After a cut that nearly filled the disks, the other region's backlog took all the measured room within 50 ms. The reserve for a re-seed then grew with the new records, and a quiet tenant was refused.
The story of that had passed by its timing. A backlog now leaves room for that growth.

A leader whose host withheld half its cores took 200 ms for a write, and its busiest tenant then waited seconds for admission. That tenant's window was a quarter of one that stops growing at 250 ms.
It now follows the time of a write. In simulated time that ended a p99 of 2.8 s, and the shedding.

Two seeds fail at `8634712e`, which is in the history only. [Neither was caused by these changes](../findings/seeds-that-still-fail.md).
