# The store's share of a read, of a write, and of the tail

2027-01-08

**The problem.** A write on six copies must take 65 µs of CPU, and write 2 bytes for each byte of its document. A get must take 4 µs. Short runs had hidden what the store costs, since they end before compaction begins.
In a steady state with uneven traffic, a write took 16 µs **on each copy**: about 6.4 for compaction, 3.5 for the checkpoint, 3.7 to read the old record, 1.6 to sort and 1 to set.

**The roofline.** On these virtual machines a miss of the processor's cache takes 0.25 µs, a cached `pread` 1.7, and a kilobyte written 0.4. A hot get needs two or three misses, so under 1 µs.
A cold one needs five and a `pread`, so 3. A write needs about ten and 700 bytes, so 3 without its old record.

```sh
go test ./internal/core/storage -run - -bench 'Node|Pauses' -benchtime 1x -shards 1
go test ./internal/core/storage/segments -run - -bench IndexSearch -benchtime 1x -scale 0.3 -churn 0.06
```

`BenchmarkNode` has 1.25 million records of 180 bytes in a shard, which stand for documents of 510. Its bytes leave out the Raft log. It has no huge pages, and its lists pay 6 µs for a check that only tests make.

## All together

With uneven traffic, side by side, one run on a crowded machine. CPU is in µs.

| | Get | List of 20; backward | Write | Bytes a byte | Bytes of disk a record: loaded; churned |
|---|---|---|---|---|---|
| `cf8b6e52` | 4.0 | 36; 38 | 19.0 | 4.0 | 279; 463 |
| `8762f652` | 3.1 | 41; 43 | 13.2 | 1.8 | 279; 617 |

With no skew a write now takes 2.4 bytes a byte. **Lists gained nothing, and a write is still far from its roofline.**

## Each change

These are single runs on a crowded machine, where times vary by a fifth. Counts of bytes can be trusted.

| Change | What it gained by itself |
|---|---|
| **More garbage where the disk has room** (`852e1b6e`) | 4.3 to 1.8 bytes a byte, and 19.5 to 12.5 µs a write. A record takes 614 bytes of disk after long churn, and not 413 |
| **Sort only on demand,** each table apart, by four bytes at a time (`a6823645`) | In profiles, 1.6 to 0.5 µs a write. A scan looks through at most 48 unsorted keys, and not 2,048 |
| **A cache of values** (`2bf0e3ee`) | A hit takes 0.4 µs, and a miss about 4. See the gets above |
| Caching a value only at its second read (`694da207`) | A get with no skew, 8.1 to 6.8 µs, together with the next row |
| **A hash table for each block that is searched often** (`66217188`) | A search of the index, 4.0 to 2.2 µs, for a seventh more memory |
| A checkpoint reads ahead only when the disk is being read (`71177a73`) | 0.5 µs a write, in a profile |
| Going backward a run at a time (`7bc22e13`) | 17 µs for 20 keys, beside 20 forward. It had been 2.4 times forward |
| Up to four checkpoints at once, when they fall behind | Not measured |
| Lost: loading ahead what a search will need (`014f128f`) | 4.4 to 3.4 and 3.6 to 3.3 µs. The hash table replaced it |
| Lost: a list reads only the value that it needs from each file, and not 2 KB | Nothing: 55 and 28 µs, against 45 and 30. Three lines, not committed |

**Garbage.** The tolerance followed the share of the disk that was free. On a disk that other programs had filled by three quarters, a store of 0.5 GB with 60 GB to spare swept its whole index after every checkpoint.
It now goes by the room that the store itself could use, and rises to two thirds. **So much of that gain is this machine's:** a node whose own disk is half full tolerates a third, as it did.
More garbage also spreads a list over more files.

**The cache** had been [taken out](an-index-over-segments.md) for gaining nothing, when all the records fitted the kernel's. This one lies beneath the memtables and is keyed by a record's key, so compaction leaves it alone, and a checkpoint refreshes it.
It is also where [a prefetch](reads-from-the-disk.md) puts what it has read.

## Checkpoints in the tail

A node runs Go on one or two threads when it can. A goroutine keeps its thread's processor through a system call until Go's monitor takes it away, and a quiet node's monitor looks every 10 ms. So each of a checkpoint's ten syncs could stop the node.
`BenchmarkPauses` times work that arrives during a checkpoint, on one thread. Three runs on an idle machine, of `504725e1` with these changes taken out again:

| | p99, ms | The longest |
|---|---|---|
| Before | 4.0, 4.2, 3.4 | 13-14 |
| Rests in the sort and between removals of files | 1.3, 0.5, 1.8 | 11-16 |
| And the processor is given up before a sync | 0.50, 0.48, 0.46 | 11 |

We did not find what makes the longest.

On a cell at the whole peak, with two cores a node, write p99 was 35, 30 and 27 ms without these changes. With them it was 926, 21 and 432. The host took 40 and 70 s of CPU from the machine in the first and the third pair, and none in the second.
So that gain is not established. At full size, on saturated hosts, write p99 still reached 2 s now and then, and we did not find why.

## What is left

Of the 930 bytes that the store writes for a write, 265 are its log entry, 245 its idempotency record, 205 the records' index, 126 the record and 50 compaction's copy of it.
The two indexes are written twice, and again with each delta. By our arithmetic a chain of four deltas would save 200 to 400 bytes, for more reads of a cold page. It was not built.

## What went wrong

- **The cache gave wrong answers.** Its keys carry an era, which a snapshot or a dropped range renews, and damage raised a floor under all eras. We took the greater of the two.
  Damage during a snapshot's transfer then lifted the old keys and the new to one era, and the replica read its former state. Our tests had each event, but not both. Seed 31000000186 found it. A key now carries both numbers.
- **The cache hid damage.** Five tests spoil a file and expect a read to notice. They were right to: a hot record could have rotted on every disk unseen. So 256 hits a second go to the files, unless readers are waiting for the disk, and any damage empties the space's cache.
- **The cache took all its memory at its first reads,** which cost a node a second of CPU.
