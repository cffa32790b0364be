# An index over segments

2027-01-04

> Partly superseded by [The store's share](the-stores-share.md): there is a cache of values again, and more garbage is tolerated.

**The problem.** With no skew, Pebble's gets were 17% of a node's CPU and its compactions 18%. Its caches took so much memory that the
records did not fit the kernel's. We need little of what it pays for: Raft has the log, [the layers](no-memtable.md) are the memtable, and changes
arrive sorted and in bulk. This entry is about the design of [our own store](../../internal/core/storage/segments), which was then [tried against one on bbolt](the-store.md).

Values are written once, to segments. An ordered index says where they are. The hard part is the index, which must be larger than memory
when it has to be, and ready at a restart.

## How to save the index

A checkpoint of one shard changes about 13,000 of its 1.25 million records and adds 11,000 idempotency records under random hashes. So it
touches nearly every page, whatever their size. These were worked out on paper, and only the last was built:

| | Index bytes for a write, by estimate | Against it |
|---|---|---|
| Rewrite each page that changed | 1,600 | Three times what the values cost |
| Keep changed pages in memory, and replay the segments at a restart | few | Segments need keys, and with little memory it becomes the first |
| A base and a chain of up to eight deltas | 300 | A cold get makes nine reads, and memory needs a second, merged form |
| **A base and one delta**, rewritten until its copies have cost as much as the base | 430 | A get searches two blocks |

In the last, a block is the same in memory as on disk, so the cache is a pointer and there is nothing to decode. And the rule has no
setting: a page that changes little keeps a small delta for long, and one that changes much is rewritten at once.

## How to reclaim room

The usual way reads a segment and looks up each of its keys, so segments must hold keys: a tenth more disk, or twice as much with long keys. We go
through the index instead, and move what points into the emptiest segments. The values come out in the order of their keys, which lists need.
The price is that a sweep may rewrite a shard's whole index, so it takes up to a sixth of the shard at a time. Garbage may be a third of what is live
while half the disk is free, and down to a sixteenth as it fills.

Logs need none of this. Each large table's values get their own segments, and those of a log are deleted whole when it is trimmed.

## What it costs

`go test ./internal/core/storage/segments -run '^$' -bench Shapes -benchtime 1x`, one run each on a busy machine. CPU in µs, with no skew. A write includes
its log entry, its idempotency record, the read of its old version, and compaction.

| | Get | List of 20; backward | Write | Bytes written | Disk loaded; churned, MiB | To open, s |
|---|---|---|---|---|---|---|
| 15 million orders | 5.6 | 24; 57 | 9.8 | 1,528 | 3,420; 4,275 | 0.05 |
| The same in 64 MiB of memory | 10.4 | 25; 59 | 10.4 | 1,749 | 3,420; 4,218 | 0.04 |
| 6 million with 256-byte keys | 6.3 | 21; 64 | 16.0 | 4,645 | 2,982; 3,568 | 0.07 |
| One tenant of 10 million | 5.5 | 20; 57 | 17.4 | 2,211 | 2,294; 2,535 | 0.03 |
| A million tenants of five | 4.3 | 16; 51 | 7.1 | 1,246 | 1,241; 1,786 | 0.03 |

The manifest lists every page and is rewritten at every checkpoint. That is a few hundred kilobytes for a shard of today's size, and would want a second level at a hundred times that.

## Two things tried on a cluster

On 6 two-core machines, one cell a region, at a quarter of the records and rates. One run each, in this order, so small differences mean nothing.

| | At the peak: write p99; read p99; cores | With no skew | Memory a node |
|---|---|---|---|
| Ordinary reads of files, just after the load | 17.2; 8.8; 4.1 | 14.2; 7.9; 4.1 | 1.1 GB |
| **Reads that cannot block** ([pagecache](../../internal/system/pagecache)) | 11.5; 5.9; 3.2 | 15.5; 6.4; 3.7 | 1.1 GB |
| The same, behind the cache of records | 12.4; 7.6; 3.3 | 14.3; 7.2; 3.6 | 1.7 GB, and not yet full |

An ordinary read may block, so it wakes Go's monitor thread, as [a socket's did](waking-up.md). A read with `RWF_NOWAIT` need not tell the scheduler.
The first run also followed a load and had older code elsewhere, so the gain is not all from that.

**The cache of records gained nothing that we could see**, so it is gone (last in `c48d350`), with its rules about realms and seals. The layers stay, since they are what
makes changes arrive in bulk. So does the putting off of [before-images](what-a-write-overwrote.md): a get is cheap now, but not when the records are larger than memory.

## Under strain

On the same machines, one run each, with that day's other changes to the client and to admission. No answer was wrong and no write lost.

| | Write p99, ms | Missed |
|---|---|---|
| One region alone (`survivor.json`) | 18.6 | none; 0.001% in the 20 s of the death |
| The same, in the minute when one of its three machines dies | 578 | none |
| Imports (`imports-by-day.json`) | 13.6; but 2,507 before bulk commits had a lane of their own | none; 0.23% |
| The peak, with no compaction due | 10.1 | none |
| Another program takes 1.5 GB of the disk, so all shards are over their tolerance at once | 12.2 over 50 s, and **21 to 26 for ten of them** | none |
| The next 40 s, with no skew and compaction keeping up | 11.1 | none |

So steady compaction did not show in the tail, but catching up did. We did not find out whether by the faster pace or by the freeing of files.
A killed node was confirmed again about a second after its start. But in the first five seconds of traffic after a restart of every node, write p99 was 150 to 250 ms, and we do not know why.

`BenchmarkCutAndDrain` at full size used 4,498 MB of disk before the 20-minute cut, 5,791 at its end, 5,995 at most in the drain, and 5,134 afterwards.

## What went wrong

- **A compaction that never ended**, in a test with tiny sizes. A step wrote less than what counted as a small segment, so each sweep of small segments made as many new ones.
- **A compaction that found the disk full kept its segments**, and tried again every second. A test that fails each operation in turn found it.
- **Touching a block's runs ahead of the search**, so that their misses of the processor's cache overlap, gained nothing: a get took 5.1 and 4.6 µs, against 4.9 and 4.5 without. It was not kept.
- **A wrong guess.** `TestADamagedFileIsHealed` failed, and we supposed that the damage lay in bytes that nobody reads. So a start now checks every file in the
  background, which is worth having: damage to dead bytes is healed by a sweep, with no snapshot. But the case that failed again was the Raft log's. A flipped bit in a record's *length* hid
  the good records after it, so the damage passed for a torn end and nobody was told. The log now looks for a good record at every offset nearby.

No segment is kept for more than a day. That bounds how long deleted bytes stay on a disk, and has every live byte checked daily.
