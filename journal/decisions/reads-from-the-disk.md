# Reads from the disk

2027-01-08

**The problem.** Real data will be ten times a machine's memory. With the kernel's cache emptied four times a second, one node a region refused 70% of 81,000 requests a second,
and an operation took 124 µs of CPU where it had taken 40. A read that missed made one `pread`, and kept its thread and its slot at the gate while it waited.

**The outcome.** Reads from the disk take **1.39 to 1.43 times the cores** of reads from memory, and none is refused. The target was 1.5, and the aim of 1.2 is missed.

## The roofline

A throwaway C program read 300 bytes at random from a file of 1 GiB, on ext4 in a virtual machine. CPU in µs for each read, over two or three runs on a crowded machine:

| Reads at once | 1 | 8 | 32 |
|---|---|---|---|
| The kernel has the page | 1.6-1.9 | | |
| Through its cache, started with `fadvise` | 48-67 | 15-20 | 11-12 |
| The same, started with one `io_submit` | | 17 | 13 |
| **Around its cache** (`O_DIRECT`), with one `io_submit` | 46-78 | 10-11 | 6-7 |

To drop a page again costs 1.3 to 1.9 more. So nearly all the cost is in telling the disk, sleeping and being woken, and the size of the batch matters more than the interface.
This disk gave 20,000 to 60,000 reads a second.

We did not try `io_uring`, which containers forbid. A mapped read takes 0.45 µs, but a page fault would hold a thread that Go's collector waits for, and with it the lease.

## The design

- **A prefetch is only a hint** ([prefetch.go](../../internal/core/storage/segments/prefetch.go)). It locates the values of a batch, reads them together, checks them, and puts them in
  [the cache of values](the-stores-share.md). The reads then run as they always did. So nothing about damage, tokens or moments is written twice.
- It serves a caller's batch, the reads that the router queues, and the old records of the commits that a worker is about to apply. Those last go first at the disk.
- **It is skipped** while fewer than one read in 16 misses its page, so data that fits pays nothing.
- **One goroutine reads for the whole process,** in rounds of 0.5 ms ([queue_linux.go](../../internal/system/pagecache/queue_linux.go)). So callers that send one request at a time are batched too.
  `cachestat` says whether the kernel has a page without having it read. Before Linux 6.5 the batch goes through the kernel's cache instead.
- **A batch waits outside the gate.** Beyond 1,024 waiting reads it waits inside, so that the gate shares a saturated disk between callers as it does a processor.
- **What will not be read leaves the kernel's cache** as it is written: the index's mirrors, and log entries that both regions have. A load writes as many bytes of those as of records.
  We did not measure this by itself.

## Results

```sh
MEMORY=512MiB NODES=1 MACHINE_MIB=1 scripts/pinned 0-7 benchmarks/workloads/from-disk.json   # and without MACHINE_MIB
```

That is 2.1 million records, 2,000 writes and 24,000 reads a second, and no skew. `504725e1`, three runs of 12 s, both cases side by side on an otherwise idle machine. Nothing was missed.

| | Server cores | Write p99, ms | Read p99, ms |
|---|---|---|---|
| From memory | 1.63, 1.21, 1.57 | 14.5, 4.8, 10.2 | 6.5, 3.0, 4.6 |
| From the disk | 2.26, 1.70, 2.25 | 15.0, 9.2, 9.9 | 10.1, 7.0, 7.5 |

In a profile, half of the difference was `io_submit`. At this rate a round has only six reads, so a busier node should do better for each.

**The index was in memory in these runs.** It takes about 22 bytes a record, a twelfth of the store, and its cache has about a sixteenth of a machine by default.
At ten times memory most of it must therefore come from the kernel's cache, 12 KB for each get. `MEMORY=256MiB MACHINE_MIB=260` makes that case.
On five crowded cores `3329e33a` took 2.55 cores there, against 1.65 from memory and 2.01 with only the records on the disk, and refused 0.6%. **That is 1.55 times, and misses the target.** Loading blocks was 14% of the profile, and collecting them 6%.
Pages of 6 KB in place of 18 were tried, but the crowding hid any effect: two runs of each took from 1.7 to 2.6 cores, and refused from none to 32%.

## What went wrong

- **Reads around the kernel's cache never filled it.** At full size, nodes had 1.5 GB cached and 5 GB free after the load, and went on reading the disk. While an eighth of the memory is free, a hundred misses now have their whole file read in the background
  ([warm.go](../../internal/system/pagecache/warm.go)): 104 MB of records were back within 5 s. That is not done in a container with a limit of its own, and the results above are from before it.
  We did not find why so little was cached. In a small load no record was evicted; those hosts reclaim idle pages.
- **Half of a load's log stayed cached,** and on the disk after it was trimmed, since a checkpoint's few dictionaries shared its segment. In a large checkpoint the log now begins its own.
- **The first rate was more than the disk had.** At 75,000 reads a second the new code refused 79%, on a disk that others were using too. So the 70% above is not a fair baseline, and the old code was not run at the lower rate.
- **Writes then waited 370 ms,** where the old code gave 30. They shared a queue with 2,000 of callers' reads, and 256 were at the disk at once.
  Commits now go first, and the depth falls while reads take over 2 ms. That overload was not run again.
- **A pooled prefetch kept its count of keys,** so it was soon full for good, and did nothing. No answer could show that. A test now counts the reads that follow a prefetch.
- We expected `io_submit` to help reads through the kernel's cache too, since it tells the disk once for a batch. It did not.
