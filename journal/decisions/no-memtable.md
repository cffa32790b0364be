# A store without a memtable

2027-01-04

> Partly superseded by [The store](the-store.md): our own store replaced Pebble.

**The problem.** At the peak, on two-core machines, applying was 27% of a node's CPU and all of it on the loop, where every
write waits. Inserts into Pebble's memtable, a skip list of 64 MiB, were 10%, and the gets that searched it
4% more. Flushes and compactions were another 10%, and wrote 30 MB a second.

A memtable keeps every key in order at every moment. We needed little of that: the [Raft log](raft-log.md) is what is durable,
and one read in fifty is a list.

## What was chosen

A copy's changes go into a hash table ([keyspace](../../internal/core/storage)). New keys are sorted 2,048 at a time, off the loop,
and a list looks through the few that are not. When a node holds 64 MiB of changes, the copy with the most writes them as
tables, which Pebble ingests. Nothing else ever writes to Pebble.

Two smaller designs were reasoned about and not built. To write behind into the memtable, sorted, about once a second would
have made inserts cheaper and left the reads' search. To keep one indexed batch open would only have moved the skip list.

One cell's share of the peak (`--scale 0.25`, 12 shards, a million records, two threads a node, 25 s) on a quiet machine.
Three runs of each in turn, as medians and ranges:

| | Write p99, ms | p99.9 | Read p99 | µs an operation | Load, records a second |
|---|---|---|---|---|---|
| The memtable (`d04bd7c`) | 12.7 (12.4-15.5) | 25.5 (24.6-30.5) | 5.4 (4.8-5.4) | 89.8 (86.0-90.0) | 136,000 (90,500-141,000) |
| Checkpoints (`61b183e`) | 6.7 (6.3-6.9) | 10.2 (9.5-11.6) | 4.1 (4.0-4.4) | 81.5 (80.3-84.4) | 167,000 (164,000-173,000) |

The tail gained far more than the CPU did. At full size on the two-core machines, in a first trial, write p99 went from 31 to 24 ms.

## What followed from it

- **The cache went beneath the changes** (`6528146`). A recent write hides the cached record until a checkpoint refreshes it, so a
  write no longer touches the cache, and the rule that kept it exact no longer involves tenants.
  With a better index and sort in the same commit, and measured as above, write p99 went from 6.8 ms (6.6-7.8) to 6.2 (6.2-6.3).
  The CPU, 82.9 µs (81.3-89.8) and then 81.6 (77.5-83.0), is within the noise.
- **Logs are never compacted.** A checkpoint makes a table of each kind of key, and Pebble puts one that overlaps nothing in its last level.
- **Tables move 64 KiB at a time**, where Pebble made a system call for each block: those writes had become 7% of a node.
  `BenchmarkCopyATable` went from 7.8 ms (6.6-9.5) to 4.3 (3.1-5.0), three runs of each on a busy machine, and not in turn.

## Wrong guesses

**That ingesting would keep the logs apart by itself.** In the first version compactions joined the
logs to their neighbours again, and each trimming then rewrote them. **That larger checkpoints would write less.** They did not.
The steady phase of `BenchmarkCutAndDrain` at full size, two stretches of 250 s in one run of each:

| | Bytes written for a write |
|---|---|
| As first committed | 4,229; 5,509 |
| Compactions end their tables where a kind of key ends, and drop parts of tables | 1,663; 1,546 |
| The first of those, and 128 MiB of changes | 2,155; 1,519 |

**That Go's map would do.** A lookup is four dependent misses of the processor's cache, and was 0.5 s of the 0.9 that adding
keys took in one profile. The table that replaced it is fifty lines.

Tenants' rows are still written with every batch. Lists and digests read them at one moment with the records, and to
derive them would save, by our estimate, under 1%.

## What it costs

- About a thousand lines of our own where there was a library's. A test compares them with a map, through crashes and snapshots.
- A restart applies again up to a minute of a copy's log.
- Beginning a checkpoint holds the loop for 0.25 ms (0.65 at worst, in a minute of the peak's writes), about every two seconds.

## Bugs

The test against a map failed at once: deleted keys came back. The code that wrote snapshots asked for the options of Pebble's last
level, which mark deletions as obsolete. A snapshot has none, so it had never mattered.
