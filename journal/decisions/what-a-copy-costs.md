# What a write costs each copy

2027-01-10

**The problem.** A write on six copies must take 0.65 of `af4c072f`'s 120 µs, and the limit is 25. Applying, checkpoints and compression were 57% of it, with [a flat profile](a-standby-and-lumps.md#where-the-rest-goes).

**The outcome.** This work takes a saturated write to **0.94** of what it was, and the store's share on a nearly full disk to 0.82. **The must is missed.** Three further designs would together gain an eighth, even with their hard parts left out.

## The account

By `perf`, in µs for a write on all six copies. Two small clusters ran side by side on four crowded cores, each with a ninth of the trial `write`: 9,000 updates a second, 4 shards and 375,000 records. One run.
The limit is our estimate. It counts a miss of the processor's cache as 0.25 µs, or a tenth of that where misses overlap, a cached `pread` as 1.7, and a kilobyte written as 0.4.

| Part | Copies | `4f74bf2d` | `87004f99` | Limit |
|---|---|---|---|---|
| Compressing | 1 | 8.4 | 6.5 | 2 |
| Decoding commands | 6 | 3.3 | 2.8 | 0.6 |
| Reading the old record, which is often in a file | 3 | 11.4 | 8.0 | 3.3 |
| Judging a commit, and making it | 3 | 15.8 | 13.2 | 2.5 |
| Taking it from the link | 3 | 9.7 | 6.7 | 1.8 |
| Rows, runs, checksums and the commit of a batch | 6 | 11.2 | 8.5 | 1.5 |
| Looking ahead, which now also hashes the idempotency key | 6 | | 9.8 | 2.5 |
| Checkpoints | 6 | 17.6 | 12.4 | 3.5 |
| Collecting garbage | 6 | 1.6 | 1.7 | |
| **All these** | | **78.9** | **69.6** | **18** |
| The rest: Raft, packets, the API and the loop | | 89.7 | 92.1 | |

Indexes, numbers and expiry take 0.1% of the profile where no tenant uses them.

## What was kept

| Change | What it gained by itself |
|---|---|
| **Looking ahead.** The worker skims 24 writes, and takes all their lookups one link further at a time: tenants, filters, memtables, hot values and the index (`c6308418`) | Applying fell from 51.4 to 49.0 µs above. It removes 12 µs of waiting, and costs 10 |
| **Checkpoints** copy stretches of a block without encoding them again, sort by radix, and ask for pairs and blocks ahead (`87004f99`) | 17.6 to 12.4 µs |
| A tenant's dictionary is asked for whole before a document is encoded (`017b0b6b`) | 8.4 to 6.5 µs |
| **Each table's bases have their own segments** (`a787f92b`). Old pages of idempotency records were copied whenever the records' pages beside them had died | 8% fewer bytes, below |
| **A leader reads a round's old records while it replicates** (`481efe0f`), if reads are missing the kernel's cache | See below |

The first three ran in turn with `9d83f25e` on an idle machine of 32 cores, by `benchmarks/cell/run -rate 80000 -seconds 16 write`:

| µs for a write | Before | After |
|---|---|---|
| All six nodes | 131.0, 122.6, 122.2 | 115.6, 118.4, 115.6 |
| A leader; a follower, medians | 35.3; 13.0 | 34.0; 12.0 |

**With compaction.** `BenchmarkNode -shards 1 -churn 0.8` has 1.25 million records, 400 MB in all, and 140 MB of memory. With `-disk 660` or `700` its disk is over four fifths full, about as those of the worst day are.
Three builds ran side by side, once. Each was edited to let a sweep take twelve shards' share of the free disk.

| µs on one copy; bytes written for a document's byte | `4f74bf2d` | The first three changes | And bases apart |
|---|---|---|---|
| Uneven traffic | 14.0; 3.57 | 11.4; 3.57 | 11.3; 3.29 |
| Even traffic | 21.2; 5.06 | 18.2; 5.07 | 17.7; 4.68 |

With even traffic a third of those bytes are values that compaction moves, and over a third the index and its mirror. Both follow from the room: uneven traffic took 2.4 bytes a byte on a disk that was three fifths full, and 1.8 on an empty one.

**From the disk.** On two-core machines a leader's writes waited 9 to 21 ms to be applied while it read old records. Here two clusters ran side by side, twice, at 3,000 updates a second, while `scripts/evict` emptied the kernel's cache.

| | Before | After |
|---|---|---|
| From the commit until applying begins, mean ms | 5.3, 5.0 | 0.7, 1.0 |
| Write p50; p99, ms | 28, 27; 63, 63 | 21, 22; 49, 60 |
| µs of CPU for a write | 460, 453 | 451, 475 |

**Beyond the budget, where it may have cost something.** On the idle machine `9d83f25e` ran in turn with the same and all five changes. One cluster had the least memory that a node may have:
`-rate 40000 -seconds 16 -records 1500000 -tenants 10000 -shards 12 -memory 256MiB write`, for 420 MB of records. A cluster like the last one, with an emptied cache, shared its disk. No answer was wrong.

| | Before | After |
|---|---|---|
| Little memory: µs for a write | 274, 282, 269 | 276, 257, 256 |
| **Its missed writes** | none | **1.9%, 0.6%, 3.2%** |
| From the disk: µs for a write | 785, 804, 776 | 738, 751, 737 |
| Its write p50; p99, ms | 11.4, 13.2, 11.8; 22, 26, 22 | 12.0, 11.0, 10.1; **48, 49**, 20 |

**The misses are not explained.** A checkpoint there is under a megabyte. We suspect the syncs of the further segments of bases, or the rests that a checkpoint now takes within a page. Both came with `a787f92b`.
So the gain in p99 from reading early is not confirmed either.

## Three designs, bounded

`e7112ea4`, in the history only, has a switch that leaves out the work which each would save. None is sound, so these are the most that each could gain. One run each, side by side as above, of 160 µs.

| Design | Gain | What stands in the way |
|---|---|---|
| Idempotency records in runs, as they come, with no key in the memtable or the index | 4% | Something must still find them, in memory, for 77 minutes. Salvage, re-seeds, repair and the replicas' checksums all go by their keys. It would gain more in a long run, where they are a fifth of the bytes written |
| A tenant's row once a checkpoint | 3% | A dozen readers take rows from the store, at one moment with the records |
| A put takes the old record's size from the index, and reads its value only if the undo is ever stored | 4.5%, and three reads of the disk for a cold record | See below |

**Why a put still reads what it replaces.** The read is also how damage is met before a write is acknowledged. If every replica has lost the record, the write is [made void](../details/repairing-damage.md), and the shard goes on.
Put off until a checkpoint, the same read would hold all three replicas on a write that can no longer be dropped, and one record would cost a re-seed. The sound form never reads at all: the checkpoint gives the old value's place to the undo.
That needs values that two keys share, in the memtable, in snapshots and in repair. We moved the wait out of the leader's way instead.

## What lost

| Design | Result |
|---|---|
| A sweep writes the new places of values as deltas, and not as new bases (`d98cd8d2`) | 3.4 bytes a byte against 4.9, where each sweep moved a twentieth of the values. But that was an artefact of one shard's small disk. With sweeps of the real size it was 3.2 against 3.1 and 4.6 against 4.6, for a tenth more CPU |
| A list picks its tenant's keys from those that are out of order, and sorts nothing (`a76b9763`) | 10.6 µs against 10.9 for a write with its share of lists |
| Varints made eight bytes at a time | Nothing, in a profile. It was not committed |

## Wrong guesses

- **That a page whose base locates no value has none to release.** After a drop the base has the delta's values too. That was [bug 1804](../bugs/1804-a-value-beside-a-drop-stayed-live.md), which 240 fresh seeds had not met.
- **That applying mostly waits for memory.** The hottest instructions were first loads, so we expected looking ahead to halve it. With those gone it is still 8 µs a copy on crowded cores, spread over some sixty functions of ours, of which none has 0.8% of the whole.
  What is left is the length of the path: a write is decoded, encoded as an entry, hashed for its checksums, and set as three keys and part of a run, each under a lock.
- **That one piece of the structure was the cost.** The three bounds say otherwise. To reach the limit, followers would have to store the bytes that Raft's log already has, and not work a write out again.
