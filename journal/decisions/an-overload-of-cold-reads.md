# An overload of cold reads

2027-01-10

**The problem.** With little skew, a lone region of two-core machines refused 14% of its requests at `09e76b8f`. All were of one cell, in which a host withheld half of a follower's time. We had taken this for a want of cores.
But the other follower served 55,000 to 63,000 gets a second while it refused few or none, and **28,000 to 35,000 while it refused the rest,** with as little idle time. The cell was asked for about 72,000, so a small excess became a large one, and lasted.

**The cause.** A read is [tried promptly](reads-that-never-wait.md) where it arrives, and only one that needs the disk is prefetched. But while any read waits at the gate, all become tasks, and a task still worked in the old way.

- While reads were missing the kernel's cache, it prefetched all of its own. So each was looked up twice, though only one in fifty needed the disk.
- It then waited for the disk and queued again. In an overload the queue is as long as a read may wait, so a task could be refused at its second turn, with most of its work done.
- Otherwise it waited for each of its misses in turn, with its slot.

An overload of reads that are all in the kernel's cache shows none of this: two nodes served 108,000 a second of 140,000, and 97,000 of 200,000. With 4% of their files evicted, they served 70,000 of 85,000.

**The choice.** A task tries its reads promptly too. Those that need the disk go to its end, and only they are prefetched. An overload sheds none that have been. The two were not timed apart.

## Results

Two nodes shared two cores, with 2.25 million records each, Zipf 0.5, and 4% of their files evicted four times a second. Four generators made 1,000 writes a second too. `d1188650` and `98816be2` ran in turn (`lab/overload.sh` of the latter). No answer was wrong.

| Thousands of reads a second | Served before | After |
|---|---|---|
| 90 offered | 90, 90, 87 | 90, 90, 90 |
| 130 | 106, 86, 57 | 130, 129, 102 |
| 200 | 74, 72, 59 | 105, 110, 94 |

**Where most reads are cold, no gain is shown, and there may be a loss.** Each is now tried once before its prefetch. With 70% of the files evicted, `f42e04d2` and `a52ef561` differ only in this and in the client.
The host withheld 1, 2 and 1 s from the old runs, and 14, 1 and 9 s from the new, so only the middle figures are a fair pair.

| | Before | After |
|---|---|---|
| 70,000 offered: missed, %; read p99, ms | 0, 0, 0; 69, 88, 70 | 3, 0, 1; 440, 15, 172 |
| 110,000 offered: thousands served | 62, 76, 88 | 80, 108, 68 |

## What is left

At one and a half times its capacity a node still serves a tenth to a fifth less than its best. A read that will be shed is first decoded and admitted, which took a tenth of the time, and the clients' retries add to the load.

| Option | Why it was not built |
|---|---|
| Refusing a batch as it arrives, undecoded | Clients time a refusal as they do an answer, so the node that refused soonest would be sent the most. Fairness also needs each read's tenant |
| Drawing a replica by the share of its reads that it serves | The slow follower refused 87% of its reads and the other 55%. But that only moves refusals, and their cost, to the replica that serves the most |
