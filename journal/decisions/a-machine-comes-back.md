# A machine comes back

2027-01-05

## The problem

In `survivor.json` East is dead, and one of West's machines is killed and started again 40 s later. At full size write p99 in that minute was 442 ms, and the
longest write 3.4 s. We blamed [cells](placement-in-cells.md): the two machines that are left take all of the cell's reads, while nine others have room.

## Where the time went

That guess was wrong. We ran the same events on one cell a region, at a quarter of the peak, and read each second's latencies beside each machine's CPU and disk.

| Seconds | Write p99 in each | Why |
|---|---|---|
| The 40 in which the follower is down | 12 to 40 ms, and one of 61 | Two machines carry the cell, usually with about half a core idle on each |
| The 3 after it has started | 250 to 1,000 ms | The leader filled Raft's window of 4 MiB for all twelve shards at once. It read and copied some 50 MB while writes waited |
| The next 25 | Mostly 16 to 30 ms, but reads 80 to 200 ms | The follower had a backlog of 8 MiB a shard, and added it up again for every append: a fifth or more of its CPU. Clients sent it reads, which it passed to the leader |
| One or two, as East finishes catching up | 190 to 510 ms | Every tenant's watch ended in one tick, each with its own deletion of a range. Every read then searched all those ranges in turn |

So the cost was in coming back, not in being away. The last row is the spike after a region's return. It is not the drain itself.

## Within a cell (chosen)

- **A node says which shards it is behind in,** in every batch of answers, and the Go client reads those elsewhere ([behind.go](../../internal/core/frontdoor/router/behind.go)).
  We expected most from this. Alone it did nothing for writes: 725 ms, against 610. It is kept for the reads. Its first form leaked, because the client's last resort
  was the replica that owed least, and that was the one that was behind.
- **The leader paces what it reads back** ([readback.go](../../internal/core/raft/replica/readback.go)): 256 KiB at a time for the whole node, at 24 MiB a second or three times
  the growth of its log. It does not wait if no other follower is caught up, since writes then depend on this one.
- **A follower keeps a running count of its backlog.** With the pace, that gave 25 ms, and the catch-up took 7 s. It had taken 8 to 28.
- **Neighbouring watches are deleted as one range,** and ranges are found by binary search.

Each run lasts 140 s, on 2 x 3 two-core machines: 10 s steady, 25 s without East, the machine's minute, and 45 s after East starts. There is one load process.
No run missed a request, gave a wrong answer or lost a write. Times are in ms, run by run.

| | Before | After |
|---|---|---|
| West alone: write p99 | 52, 12, 14 | 17, 23, 23 |
| A follower dies and returns: write p99 | 610, 438 | 43, 20 |
| The same: the longest write; the longest read | 1,704, 2,023; 1,712, 2,114 | 108, 170; 69, 371 |
| The leader dies and returns: write p99; the longest write | 1,311; 2,441 | 483; 1,073 |
| East returns: write p99 | 78, 25, 45 | 19, 15, 91 |
| The same: the longest write | 438, 586, 255 | 63, 28, 152 |

In the slow seconds of the runs that gave 43 and 91 ms, the leader's host took 0.4 to 0.9 of its two cores for other guests. A leader's death stops its cell's writes for
0.4 to 0.75 s, and the writes that waited take about another second to clear. With one cell that is over 1% of the minute's writes, so it decides p99. We did not shorten it.

At the steady peak, in alternate runs of 30 s, the cell took 3.68 and 3.74 cores before, and 3.68, 3.79 and 3.82 after. Write p99 was 25 and 16 ms before, and 18, 19 and 22 after.
We take both differences for noise. A third run of the old code gave no result.

## Spreading the load (`8246914`)

The other design joins cells in pairs: two leaders, whose shards use every two of four followers. A dead follower's reads then fall on three machines, and a dead leader's
shards on four. Both designs had all the changes above, and ran one after the other on the same 2 x 6 two-core machines, at half the peak. Each figure is one run.

| | Cells | Shared followers |
|---|---|---|
| Steady: server cores, in two runs | 7.3, 6.9 | 8.8, 7.8 |
| West alone: write p99, in two runs | 19, 15 | 33, 14 |
| A follower dies and returns: write p99; the longest write | 24; 95 | 24; 68 |
| A leader dies and returns: write p99; the longest write | 55; 963 | 41; 651 |
| East returns: write p99, in two runs | 22, 26 | 27, 30 |

Sharing helps a little when a leader dies, and not at all when a follower does. It took 13 to 21% more cores with both regions up, since a leader has four peers and a
follower syncs for two leaders. A lone region took 1 to 13% more. That is paid all day, for a fault on top of a fault, so cells stay. The experiment ignored zones and never moved a shard.

## Two bugs that the new timing found

The pace changed the order of events in two simulated tests, and both then failed for faults that were there before.

- A replica whose shard had been rebuilt elsewhere erased its log as soon as the leader said so. If the group had gone on without an acknowledged write that only this log had, the write was
  rescued only when the replica happened to compare lineages first. It now always gives up such a log for rescue ([report.go](../../internal/core/raft/replica/report.go)).
- A snapshot stops at a lost value until that is written off, a minute after it was found. Damage beyond it was found only then, so each value cost its own minute (seed 1060002216).
  The sender now has the whole replica checked while it waits.

## Not shown

None of this was run at full size, with many client processes, or with a follower that needs a snapshot. The pace of 24 MiB a second was not tuned, and is slower than a large machine could go.
The leader also keeps its newest entries in memory for a quarter of a second when a follower is about to reach them; that was not measured on its own.
