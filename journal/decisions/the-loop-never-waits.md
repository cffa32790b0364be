# The loop never waits

2027-01-05

**The problem.** A node's one loop sends its heartbeats and renews its lease. It also applied entries, and so waited for whatever they read and wrote.
A batch of 5 KB, whose 24 commits each delete one record of 1 MiB 24 times, made every replica keep 576 MiB of undo records in one turn. With data beyond memory,
the loop saved checkpoints itself once they had fallen behind. Each turn was bounded by the bytes of its entries, which says nothing of either.

## Finding every wait

The simulator now fails a run in which a node that has started touches a file on its loop. That rule needs no slow disk, and no luck with timing. It and a reading of the code found these:

| The loop waited for | Now |
|---|---|
| Whatever applying an entry reads, and the workers that applied in parallel | A worker applies, and the loop goes on |
| Checkpoints, once four times their share of memory was unsaved | The shards that hold that memory apply nothing until it is freed. Their writes wait in admission, and are refused if they wait too long |
| Undo records before a checkpoint or a snapshot; loading a snapshot's tenants | The same worker, in turn with applying ([busy.go](../../internal/core/raft/replica/busy.go)) |
| Old entries of the log, for a follower that is behind | Raft is told that there are none, a worker reads them, and a heartbeat makes Raft ask again |
| An idempotency key during a cut, a page of the audit trail, a shard's dictionary | Workers. Only the simulator found the last |
| Its own log lines, if the file or the pipe was stuck | It waits 10 ms at most. A megabyte of lines is queued, and later ones are dropped and counted |
| Readers of a replica that was being erased | Nobody waits. A read that was interrupted is discarded anyway |

## Applying

| Option | |
|---|---|
| Stop a turn after so much work | Does nothing for a read that hangs, or for one entry that is large |
| Read ahead what an entry will need, and apply on the loop | Every kind of command must say what it reads, and the next one forgets to. `preloadUndos` was this, and is gone |
| A coroutine that yields when a read would block | The store would need a second way to read, and the loop would still see half a batch |
| **Apply on a worker, into a private copy of the state** | **Taken,** as in TiKV's apply pool. It covers the disk and the processor alike, and knows nothing of commands |

Only the last was built. The worker writes to an uncommitted batch and to the shard's [workspace](../../internal/core/shard/apply/worker.go), and the loop then shows both in one step. A job ends with the entry that takes it past
4 MiB written or 5 ms. The directory is still applied on the loop, since it reads only memory and the lease depends on it.

| The batch of deletes, on 4 nodes a region of 512 MiB, one run each | Before | After |
|---|---|---|
| A neighbour in the same shard | Writes and reads failed, and the directory lost its leader | None failed; write p99 122 ms |
| The most memory that a node held | 630 MiB | 260 MiB |

That is `go test ./test/hostile -run 'TestAttacks/commits_that_delete'`.

**The price.** Handing a turn's jobs to a worker costs 1 to 2.5% of the servers' processor time, at 3,000 writes and 6,000 reads a second: 1.62, 1.53 and 1.70 cores before, and 1.66, 1.55 and 1.74 after.
Those are pairs of clusters that ran at the same time on one busy machine, since runs in turn differed by a quarter. Three such pairs put the rest of this entry and [the loop's precedence](callers-cannot-touch-the-lease.md) at -1 to +2.4%.

## Paying for it

A tenant already rested after a write that read much more than its size suggested. What a write stores now counts too, and the time that it took to apply goes to the node's one account of time. How many writes it may have under way goes by the size of its
largest document, so a tenant with small ones is never held for what it cannot do. The bound is for each tenant, so a credential with many tenants of large documents can still slow the shards that they are in.

A tenant could also have any number of dictionaries trained, and each stayed in memory. A node now keeps 128. They stay on the disk, at one for each 128 MiB that was written at most.

## Checkpoints beyond memory

A checkpoint read each page's blocks when it came to that page, one after another. It now first asks the kernel for all of them, which needs no threads and no memory of ours.
With a cold index of a million keys, a checkpoint of a thousand took 169 to 198 ms before and 34 to 45 ms after, in three runs each of `go test ./internal/core/storage/segments -run NONE -bench ColdCheckpoint -benchtime 10x`.

A page was rewritten once its deltas had cost as much as its base. A deletion is shorter than the entry that it hides, so after deleting all of 20,000 keys, all 625 pages were still there. A page is now also rewritten when half its keys are deleted.

## What we got wrong

- **A node that never waits never looks dead.** A read that hung used to silence the node, and the others elected a new leader. Now the leader has to notice that itself: it steps down when a job has run for 1.5 seconds.
- **We removed the probation** that follows a costly write, thinking that the bound on what is under way covered it. Two tests showed that the tenant then got more of its shard than its neighbour. It stays.
- **Holding every shard** while checkpoints were behind would have let one tenant stop all. A shard that holds little of the memory goes on.
- **Admission thought that applying was free** in the simulator, which charges for an entry when the loop shows it. A returning region then starved itself. That part now counts as applying too.

## Not measured

The case that showed the wait for checkpoints had 4 million keys and a process held to 896 MiB. It was not run again. With a million keys, 4,000 updates a second and the kernel's cache dropped twice a second, the old code did not
fall behind either. (Once every write read what it replaces, that load had a write p99 of 34 ms on the loop and 20 ms on workers, in one run each.) Both that case and a million small tenants were [run later](../findings/more-than-memory.md).
