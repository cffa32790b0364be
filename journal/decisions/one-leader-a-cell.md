# One leader a cell

2027-01-04

> Partly superseded by [Who leads a shard](who-leads.md): a cell still has one leader, but one policy replaced the rules for choosing it.

**The problem.** With [the memtable gone](no-memtable.md), the peak's write p99 on 24 two-core machines was still 24 to 31 ms. A node's own
code took half a core. Packets and syncs took a whole one, in the kernel and in the machine's virtual network and disk: a node received
4,200 packets and synced 1,000 times a second. Slower machines could not keep up with that, and the slowest percent was theirs.

**How it was measured.** These machines share their hosts, and the same build gave 18 ms and, twenty minutes later, 41. So options were
compared within one run: a build with switches changed them on every node and generator each 15 seconds, at the full size and the peak's
traffic, and timed each stage of a write. Each figure is one such phase. Differences of less than a quarter mean nothing.

## The design

Each of a cell's three nodes led a third of its shards. So a client had three batches of writes to fill, each node synced for three
leaders, and the twin cell had three links. Wider gaps only trade those costs for waiting. One leader has a third of them at the same gap.

| In one run | Write p50 / p99, ms | Read p99, ms | Packets in, a node | Syncs, a node | Idle, of two cores |
|---|---|---|---|---|---|
| Three leaders (last in `98c3103`) | 7.4 / 28.5; 7.1 / 25.7 | 15.5; 13.6 | 4,200 | 980 | 0.49 |
| Three leaders, rounds of 3 ms | 8.2 / 24.1 | 12.9 | 3,900 | 710 | 0.56 |
| **One leader, rounds of 2 ms** | **6.6 / 21.4; 6.9 / 23.4** | **11.3; 9.5** | **2,950** | **430** | **0.74** |
| One leader, rounds of 3 ms | 7.0 / 24.3 | 10.2 | 2,730 | 320 | 0.80 |

- [Placement](../../internal/core/region/placement/spread.go) gives a cell's shards to the node that already leads most of them.
- The gap moved from each link to the proposals, as [rounds](../../internal/core/raft/replica/round.go). An acknowledgement used to wait for its
  link's gap, a millisecond of every commit.
- [The client](../../client/speed.go) reads from the followers, unless the leader is much quicker. So a write rarely queues behind reads at its leader.

**The price.** When a leader dies, three times as many tenants wait, though two deaths in three now cost no election at all. One loop
packs all of a cell's documents, and a bulk load fell from 498,000 to 422,000 records a second (one run each). A hot tenant shares its
leader with its whole cell. The paces of catching up were a node's, and had to be raised.

Whole runs of ten minutes afterwards gave 18 to 42 ms on 17 cores, by the machines and the hour; [another entry](../findings/earlier-figures.md) has each.

## Far writes, and BBR

Far writes got worse with one leader: 117 to 129 ms at p99, with local ones at 23. The excess was close to one more round trip. The
machines' kernels default to BBR, which every ten seconds holds all but four packets back for 200 ms to measure the link: one
message in fifty. Switching the live connections gave 130 and 129 ms with BBR, 96 with CUBIC and 102 with Reno; lag p99 was 92 and 78 ms, against 61.
So nodes turn BBR off between themselves. On a link that loses many packets BBR would drain a backlog faster; that was not measured.

## What did not help

A trace of the kernel's scheduler showed a sync that the disk finished in 0.5 ms being noticed after 6. Go looks at the network, and
so at the disk's completions, only with a thread that has nothing else to do. We tried hard to give replication priority over reads:

| | Result |
|---|---|
| A third thread on two cores | Noticing a sync, at p99: 2.7-3.1 to 1.9-2.1 ms, for 3% more CPU. **Kept**, though on a busy host two did as well |
| Reads on threads of idle priority | They starve: read p99 460 ms, and 2% missed |
| One reader at a time | It waits for the disk with all the others behind it: 426 ms |
| Readers that yield to the network every 200 µs | Syncs are noticed sooner, reads take twice as long, and write p99 is the same |
| The loop waits until its sync is submitted | Commit p99 from 19 to 14 ms while applying was slow; nothing once it was quick |
| Table reads that give up their thread before they wait for the disk | A batch of reads took 4.4-5.9 ms at p99, against 2.4 |
| Shorter time slices; a slower runtime monitor; four threads | Nothing beyond the noise |
| Reading from the leader less readily, or never | Nothing beyond the noise |

One whole run misled us: the switches raised the number of threads before the node's own governor started, which then took it for a
larger machine and lowered it to one. The trace showed that too. It also showed what is left: a virtual core that its host does not
run for 4 ms. A bare ping between these machines takes 3 to 8 ms at p99, and a write needs two such round trips and a disk.

**Slow nodes** [shed their leaderships](../findings/the-slowest-percent.md), and did so too readily: the same group moved twice in a quarter of a second,
since each peer judged for itself whether to hand it back. Now slowness must last two seconds, and the slow node alone says when it is rested.
