# Lasting imbalance

2027-01-08

**The problem.** Cells had equal numbers of shards, and under Zipf traffic the busiest overloaded while the others had room. [An earlier balancer](following-the-load.md) [went](who-leads.md#nothing-moves-for-load) because no run
had shown a gain. Those runs shared their cores among all nodes, where none is possible. Growing was also slow: a leader sent one replica at a time. And after a zone's loss, rebuilding went on until the other disks refused writes.

The runs below are `benchmarks/growth/run` on one machine of 32 cores, with each node on one core of its own and all on one disk. Each is a single run.

## Which shard moves

| | The earlier balancer | This one (`placement/relieve.go`) |
|---|---|---|
| Measures | Nodes' CPU, and work | Only work: a read counts one, and an entry of either log three on each replica. Copying does not raise it |
| Waits | As long as the last move took | 20 s, and 5 s for each 16 MiB of the shard. The move must have gained in every one of those periods |
| Moves | One shard at a time | Up to 64, planned together |
| Keeps a new controller from undoing it | A count in each member | One document, which lapses when the number of nodes changes |

Nothing moves while a node is down or the region is catching up. The weight of three is an estimate, and a list counts as one read. Each region decides alone, so a leader may come to have several peers across the link.

By arithmetic, over 21 deals of 40,000 tenants (`TestZipfTrafficIsEvenedAndThenNothingMoves`):

| Cells, shards | The busiest cell, over the mean or the busiest shard if that is more: median, worst | After | Moves |
|---|---|---|---|
| 4, 48 | 1.28, 1.62 | 1.05, 1.10 | 2, 4 |
| 16, 48 | 1.40, 1.81 | 1.00, 1.00 | 6, 9 |
| 16, 96 | 1.61, 2.04 | 1.00, 1.00 | 12, 14 |

With 16 cells the busiest shard ends up alone, and is then the limit. Only splitting it could do better.

On real processes, with four cells a region, 25,000 writes and 300,000 reads a second, and small shards. Nothing was missed.

| | The busiest cell over the mean | Write p99 in the first 20 s; the next 15; the last 15 | Read p99 |
|---|---|---|---|
| Without | 1.25 | 24.6; 19.3; 22.1 ms | 14.0; 12.5; 13.4 ms |
| With (`84ca2792`) | 1.04 | 15.2; 23.7; 10.6 ms | 10.7; 17.8; 8.7 ms |

The first run had a busier host, so compare within a row: the moves took 30% off write p99, and raised it by half while they lasted. The generator was up to 4 ms late at its own p99, and 11 ms during the moves.
Beside a tenant with a million records and 6,000 of 16,000 writes a second, the others' write p99 went from 10.2 to 7.5 ms. We have no run without that tenant to compare with.

## Growing from 3 nodes to 12

2.25 million records move, three copies of each, beside 2,000 writes and 20,000 reads a second. Each row adds to the one above.

| | Records a second | Write p99: steady; in the first 15 s of growing |
|---|---|---|
| One replica at a time | Not done when the run was stopped, after about 55 s | 9.6; 12.5 ms |
| Two large ones, or up to 16 small ones (`84ca2792`) | 83,000 | 5.7; 28.7 ms |
| The quick Snappy encoder (`255975db`) | 87,000 | 6.1; 31.1 ms |
| **The next leader gets the first copy, leads, and sends the other two** (`34390d5f`) | **140,000** | **6.7; 15.4 ms** |

**A wrong guess.** A profile showed that three quarters of what sending cost the leader was Snappy, on documents that were already compressed. We expected that to be the delay, and by itself it gained nothing that we could see.

**A miss.** We wanted write p99 within 1.5 times steady, and it is 2.3 times. Reads suffer less, 1.4 times, which points at the shared disk or at the 36 handovers. We have not told those apart.
With zones, the next leader can come first only if the replica that leaves first is of its zone, so some moves gain less.

## Room

A replica goes only where it leaves a fifth of the room that Homeport has on that disk. Otherwise its shard stays at two replicas, with an alarm. That is a real cost: one more death stops that shard.
But a full disk refuses the writes of all its shards, and has no room for a cut's backlog. The controller does not yet look for another cell that has room.

## Faults

The simulator's regions have at most five nodes, so one cell. We ran 80 seeds with six to nine, and with a balancer altered to act every second, which made 1,300 plans. One failed, on the check of lag.
A move had just exchanged one voter while another was paused. Both regions then lost power, and the third voter came back on a disk from before the exchange. The former voters restarted the group without the newcomer,
which alone had the last write. The loss was listed, and no check of writes failed. A drain takes the same steps. It was [bug 391](../bugs/391-one-old-disk-undid-a-move.md).
