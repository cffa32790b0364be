# A thin stream that stands back

2027-01-10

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
- **A backlog is read a window at a time, and sent at twice the pace.** Otherwise a region with no clients would take a quarter of a core from the survivor's leader.
- **Long commands and reads [give way](giving-way.md):** a follower within a batch or a step, a reader of the log, and a rehearsal. A leader does not, since its shard's writes would wait for the stretched step.
- **Reads that cross the link share packets.** A follower's packets to peers rose from 240 a second to 700 in a drain, which is two far followers at 5 ms each. They now go to one at a time, and wait up to 20 ms on a full machine.
- A replay waits for the other region only if that lacks the replays of 200 ms ago. No shard moves for its size while a backlog shrinks.

This steers by clients, which [failed twice](pacing-catch-up.md). Those rules compared a latency with a usual one. This one has no usual, and a node that keeps up never triggers it.

RESULTS

## What else was tried

`5017c627` has the switches, and is in the history only. One cell of two-core nodes ran a sixth of the peak, once for each row. The generator was itself 9 to 30 ms late at p99, so the leader's own times are given.

| | Half of the shards had drained, s | A typical write; the slowest 1%, ms |
|---|---|---|
| Half of the spare cores | 2.4 | 8.1; 42 |
| An eighth | 4.2, 3.3 | 5.8; 21 and 4.6; 26 |
| An eighth, and gaps that count the drain's cores as spare | 3.6 | 5.8; 26 |
| An eighth, and `sched_yield` every 100 µs | 5.1 | 2.9; 17 |
| Both, and a kernel slice of 100 µs | 5.3 | 5.8; 19 |

Yielding to the kernel was only as gentle as its lower rate. We had also guessed that a drain doubles the median by widening the gaps, which follow the spare cores. The third row says no.

**Not built.** A pace that rises with the backlog would bring the busiest cell in sooner, but that cell is also the fullest, and has two fifths of the writes. Putting the writes that waited for a takeover behind new ones gains nothing: the oldest have under a second left.

## What stands in the way

The busiest cell has about 6 million events in one direction. In 150 s that is half a core on each of its nodes, which have about that much idle. So on those machines the time and the write p99 cannot both be met until a checkpoint is cheaper. We kept the p99.
A replay is a write and a half on six copies, so 25,000 a second more than doubles the cost of the peak's writes.

## Found on the way

After a cut that nearly filled the disks, the other region's backlog took all the measured room within 50 ms. The reserve for a re-seed then grew with the new records, and a quiet tenant was refused.
The story of that had passed by its timing. A backlog now leaves room for that growth.
