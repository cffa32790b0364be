# Following the load

2027-01-04

> Superseded by [Who leads a shard](who-leads.md): one policy decides leadership, and shards no longer move for their load.

At full size one cell saturated while others had room, and one node handed its shards over 108 times in one run.

## Leaderships that come to rest

A node that is 2.5 times slower than a peer [gives up its leaderships](../findings/the-slowest-percent.md). It then looks fast, because it leads nothing, and it
got them back after 2, 8 and 32 seconds. The model in `TestLeadershipComesToRestUnderLoad`, where each leadership slows its node's syncs, showed a
second fault: in an overloaded cell *whoever* leads is slow, so the groups went from node to node.

| Handovers of 4 groups in two simulated minutes | One slow machine | Any leader is slow |
|---|---|---|
| Before | 28 | 28 |
| A rest of four minutes, and one successor for all groups | at most 4 | 8 (in the first 45 s) |
| **The same, and a successor keeps groups that made it slow** | **4** | **4** |

A rest is four times longer after each relapse, up to 64 minutes. It passes 120 times faster while the cell is quiet, when a handover delays nobody.
A successor counts slowness as its own only after it has been quick for 15 seconds.

We turned down, on paper, never giving the groups back while their leader is well. A node often stops shedding halfway, once it is no longer much slower. The cell
would then keep two leaders for good, and pay for them in [packets and syncs](one-leader-a-cell.md). The price of our choice is that it keeps them for minutes.
A successor that really is a bad machine from its first second also keeps the groups until the rest is over.

## Which shard leaves a busy cell

The old weights were whole numbers, half for data and half for requests. A shard needed three times the mean load before its weight rose at all,
a write counted as one read, the other region's writes did not count, and a disk's room mattered only when it was full.

Now nodes report every five seconds how busy their cores are, and each replica's size and work. An entry of either log counts as three reads on each replica;
that figure is an estimate, and a list still counts as one read. `Relieve` takes one shard from the cell with the most work.

| 200 deals of the peak's 40,000 tenants to 48 shards in four cells, with room for two more shards each | The busiest cell over the mean: median, worst | Moves: median, most |
|---|---|---|
| No balancing | 1.24, 1.61 | |
| Any shard that gains 3%, until within 10% | 1.07, 1.15 | 3, 7 |
| **The most gain for each byte, until within 10%** | **1.06, 1.10** | **2, 4** |
| The same, until within 3% | 1.02, 1.07 | 3, 5 |

That is arithmetic (`TestASkewedPeakIsEvenedByAFewMovesThatFitTheDisks`), not a run. A move at full size copies a gigabyte, which the last four points did not seem worth.

`Arrange` evens the *number* of shards, and a new controller runs it afresh, so it would undo these moves. Three ways round that were weighed on paper.

| Option | |
|---|---|
| Only swap shards, so that the numbers stay even | Twice the copying, and no help when one hot shard sits among equal ones |
| Finer weights, for `Arrange` to even | It knows nothing of disks or of catching up, and would move many shards at once |
| **Each member records how many shards its cell has gained or lost for load** | Chosen. `Arrange` leaves those out of its count, and needs no weights |

When a move may begin depends on how busy the cell is: after 20 s at half of a node's cores, after five minutes at a quarter. The imbalance must also have lasted
as long as the previous move took, and a move is judged by the five seconds in which it would have gained least. So a hot spot that wanders moves nothing.

## On real processes

Two cells a region, each node on one thread, 12 shards of a few megabytes, and one tenant with 35% of the traffic. One run each, on a machine that had
three times more runnable threads than cores, so the latencies say nothing either way. No answer was wrong and no write was lost.

| Reads a second | The busiest node of each cell, % of a core | Moves | After them |
|---|---|---|---|
| 110,000 | 98 and 71 | 2, about 30 and 55 s in | 94 and 92, and more was refused than before |
| 70,000 | 71 and 44 | 3, about 27, 52 and 73 s in | 62 and 65; nothing missed |

**Two wrong guesses.** The first run's second move went to a cell that was already 80% busy, since we asked only that it be less busy than the other. Now it must
still be a tenth less busy after the move. And we first kept a third of every disk free for a cut, which on a large, well-filled disk forbids every move,
though no cut can make the logs outgrow their budget.

**Not shown:** any of this at full size, where a move takes far longer and its copying competes with clients; and that the thresholds of a half and a quarter suit other machines.
A region moves one shard at a time, which will be slow for one of hundreds of cells.
