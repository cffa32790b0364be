# Waiting in front of Raft

2027-01-04

> Partly superseded by [A share of each round](a-share-of-each-round.md) and [One gate](one-gate.md): the pacer of catching up and the gates that counted requests are gone. Writes still wait in front of Raft.

**The problem.** During a cut, with three times the writes that it could do, a region lost its lease and was taken over, though it could reach the
witness. The API bounded *how many* writes were inside, 8,192 a node, and all went straight into Raft. That was seconds of work, and every step of the
directory's quorum read waited behind it, for a turn among 48 shards. The same queue made one tenant's flood everybody's wait.

**The design.** What is proposed can be neither reordered nor refused, so little is, and the rest waits at the leader (`internal/core/raft/admission`).

- The window is 40 ms of the node's recent throughput. A count cannot suit both two cores and thirty-two.
- Tenants take turns. A write may wait 500 ms, which rides out a stall; once the line has stood that long, 40 ms. Shedding is from the front:
  refusing new arrivals while the head is old lets in a backlog and then runs dry (reasoned, not built).
- A tenant may have 48 small writes under way. Beyond that it is paced by how the others fare, by the rule of [catching up](pacing-catch-up.md). Alone, it has no limit.
- The directory goes first in every turn, and a follower with 8 MiB still to apply takes no more entries.

**Measured** against 5628e87, the last commit without it. Three nodes a region, pinned to two cores each, data in memory, on a machine that was busy
with other work (load 40 to 70 on 32 cores). One run each, so trust the large ratios and not the small ones. 2,000 tenants write 2,000 and read 10,000 a
second; one more, through its own client, does as follows.

| The one tenant | Others' write p99, before | After | It was served, before | After |
|---|---|---|---|---|
| Nothing | 10 ms | 9 ms | | |
| 8,000 writes a second | 20 ms | 19 ms | all | all |
| 50,000 writes a second | 274 ms | 18 ms | 30,100 | 14,600 |
| 100,000 records a second, in commits of 500 | 709 ms | 13 ms | 43,000 | 2,500 |

The price is the last column. A commit of 500 records holds the loop for longer than a whole write should take, so beside live writes an importer gets the least pace.
With nobody else writing, loading ran as fast as before (92,000 to 127,000 records a second, against 108,000), and one tenant averaged 28,500 writes a second over its first six seconds.

| 30,000 writes and 360,000 reads a second offered | Before | After |
|---|---|---|
| Writes, reads served a second | 15,200, 231,000 | 9,800, 261,000 |
| Write p50, p99, retries included | 807, 3,129 ms | 326, 1,229 ms |
| Write p99 in the 3 s after it ended | 1,589 ms | 110 ms |

So fewer writes are served than before when reads take the processors: every hop is slow, and the window does not grow to hide it. Reads are still shed only by the
[API's gates](shedding-load.md). `test/overload` floods a region during a cut; on 5628e87 it ends in a takeover.

**Moves were the same problem.** A failback proposed in all 48 shards at once, and each tenant's pause included every other shard's move, in both regions. Moves now wait
for spare capacity. On one core a node, the p99 pause of 20,000 tenants fell from 444 and 713 ms to 262 and 311 ms; on two, `benchmarks/workloads/storm.json` gave 147 ms, and 2.2 s in all.

**Bulk commits were slowed by a later change.** Tenants' excess starts from a resting pace, which is each node's own. When [one node came to lead a whole cell](one-leader-a-cell.md),
a cell had one such pace where it had had three, and commits of 500 records left 60 ms apart. We saw it only on running that shape again: write p99 140 to 166 ms, where `2e9b7ee` gave 94 to 99.
The pace is now 30,000 a second and not 10,000. Old and new in turn, three times, with six nodes on eight cores and a tenth of the peak's rates:

| Write p99, ms | Before | After |
|---|---|---|
| Only commits of 500, 20 a second | 113, 114, 121 | 36, 27, 36 |
| The peak, with one write in 250 such a commit | 17, 22, 16 | 13, 11, 77 |
| The others', beside a tenant that writes 12,750 times a second | 12.9, 11.4, 11.9 | 12.4, 11.3, 14.1 |

The run that gave 77 was also twice as slow at the plain peak, where the pace plays no part. The change was not tried at full size.

**A dead leader** was replaced in under a second, but what had been passed to it waited out its own timeout. It is now given up as soon as the leader is known to be
silent. With a node paused, the longest write fell from 1.7 to 1.0 s, and the longest far write from 2.2 to 1.2 s; with one killed, from 1.3 and 1.8 to 1.0 and 1.4 s.
