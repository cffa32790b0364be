# One account of a node's room

2027-01-10

**The problem.** A cut could fill the disks in three ways that no later event mended (bugs 1310 to 1312). All were found on real processes, with disks of 128 and 256 MiB.
The backlog had three separate counts, in the leader's memory or from the takeover on. None said what it would take once stranded.

## What a stranded write takes

Bytes on a disk for each of 60,000 overwrites, on simulated machines, in one run each:

| Document | In the backlog | In the ledger, after the trim | With an idempotency key: backlog, ledger |
|---|--:|--:|--:|
| 6 bytes | 71 | 356 | 169, 382 |
| 270 bytes | 343 | 626 | 442, 651 |

So the ledger adds about 285 bytes to a write for good. Until a shard's outbox is trimmed it also has each entry twice.

## How much to reserve

| Option | Reserved for a backlog B in 12 like shards | |
|---|---|---|
| Nothing, and pace the rejoin | 0 | It then waits for an operator, on the worst day |
| A second copy of everything | B, and 285 bytes a write | Halves the cut that a disk outlasts |
| **One shard at a time** | B/5, one shard's records, and 285 bytes a write | Chosen. Slower only on disks that are tight |
| Send stranded writes from the ledger, and drop each entry as it is undone | 285 bytes a write, and a snapshot | Saves only B/12 more. Every reader of the outbox would change: the link, the feed, salvage and repair. Not built |

The reserve includes a snapshot, since a long outage makes the survivor abandon its log. A re-seed is the usual end of such a day.

**Counting.** Every replica counts, so a follower's heartbeat carries the reserve, and a new leader has it. Each tick stores the leader's count for restarts.
We did not make the count replicated state: when an undo is stored differs between replicas. Nor do we sample the outbox at a start, which one large entry in a hundred would mislead.
The node adds its shards up every 50 ms, and a write reads one number. What it had to add up before, over all groups and twice, is now a running sum.

## Wrong guesses

- **That a re-seed's ledger is as large as a rejoin's.** It was twice that in our stories, since a salvage gave each write a copy of what it overwrote. It also dropped the dictionaries. To reserve for that would have cost, by arithmetic, 3.7 GB a node in a 20-minute cut. A salvage between two intact shards now sends entries as they are.
- **That the rejoin's reserve could double as [the room for the heal](room-for-the-heal.md),** a backlog being either stranded or delivered. It is released only as the backlog arrives, and both regions waited for each other beside 5 MiB of idle room, on disks of 16. Both are kept, and the reserve lends a little to the heal while the link is up.
- **That the node's account saw a rejoin's steps.** It foresaw three times the bytes of the Raft log, and forgot anything more once a checkpoint had saved it. It now counts what was saved since the measurement.
- **That a step stays within one stranding.** After a restart in the cut there are several, and the newest had three entries. A step that was sized for those wrote 2 MiB.

## Who gives way

| At the survivor | Gives way to |
|---|---|
| Its log, past a third of the room, or two thirds once the deposed region is back | Its clients. The deposed region is re-seeded |
| Stranded writes | Its clients. They wait on three disks of the deposed region, which is not reinstated meanwhile |
| Closed items' documents | Anything, a minute after the last decision |

At first the third held throughout. The arriving ledger then pushed logs over it that were about to be delivered, and the deposed region needed a re-seed on top of its undo: 4 of 15 simulated runs never ended.
We tried letting that re-seed use the last of the disk. It wedged the shard, whose followers would not take even the command that drops the snapshot.
What worked was the larger share, a quarter more room for the snapshot, and trimming stranded entries one by one as they are delivered.

## What it costs

A cut refuses writes sooner. With four uneven shards on disks of 16 MiB, overwrites stop at a backlog of about 7 MiB. One tenant alone in a node's only shard gets under a quarter of the room, where it got half.
By arithmetic a 20-minute cut reserves about 2 GB on a node of the small cluster, so the manual now asks for 10 GiB in place of 8. We have not run that.

Disks that an earlier release has filled have no reserve, and no count. Their rejoin still stops short of the last byte, and raises `rejoin_blocked`.
