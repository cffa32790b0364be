# The least checkpoint

2027-01-10

**The problem.** Nodes of 256 MiB [refused up to 29% of 40,000 writes a second](../findings/what-became-slower.md), on cores that were not full. Counters showed what they waited for:

- Such a node began a checkpoint at 2 MiB of changes, and stopped applying at 8 MiB, which is a quarter of a second's writes.
- With 48 shards a checkpoint had about 250 KB. It takes six syncs or more, however little it saves: a segment, a manifest, their mirrors, and the folder twice.
- So a node made 100 to 150 checkpoints and 900 syncs a second, and spent four fifths of each checkpoint in those. Six nodes filled the disk with them.
- Whenever the disk was slower for a moment, the leader held its shards for 0.3 to 1 s. The busiest tenants' writes then outwaited admission.

## The options

Settings took turns in one cluster on an idle machine of 32 cores, for 2 s each (`333b3320`, in the history only). Its disk is ext4 with no journal. Commas part the turns.

| | Checkpoints; syncs a second, at a leader | Was applying held? | Write p99, ms |
|---|---|---|---|
| As it was | 119; 895, 102; 886 | Yes | 165, 2,023 |
| A checkpoint's files are synced together, in three waits (`5089df23`) | 116; 880, 98; 875 | Yes | 226, 1,942 |
| That, and one segment for up to 1 MiB | 101; 820 | Yes | 999 |
| That, and a share of 6 MiB | 94; 844, 104; 925 | No | 121, 129 |
| *With a log four times as long:* as it was | 112; 874 | Hardly | 54 |
| A share of 6 MiB | 68; 718 | No | 41 |
| That, synced together | 72; 782, 62; 687 | No | 53, 522 |

**We chose a share of at least 6 MiB,** with nothing else. It changes only budgets under about 480 MiB.

In the trial itself, `ce91dc63` took three turns with the same commit without it. The host withheld more time from the first two runs without.

| | Without | With |
|---|---|---|
| Refused, % | 46, 42, 6.8 | none |
| Write p99, ms | 4,014, 3,883, 2,507 | 102, 125, 93 |
| Loading, s | 23, 24, 20 | 16, 16, 15 |
| A node's most memory, MiB | 232, 231, 219 | 188, 191, 186 |

An earlier trial had 700,000 records, for 7 s. That host's disk was quick, and neither refused a write.

| | Without | With |
|---|---|---|
| Loading, s | 8.7, 9.7, 10.6 | 6.7, 6.6, 6.1 |
| Write p99, ms | 41, 37, 48 | 181, 40, 47 |
| µs of CPU for a write | 274, 268, 270 | 241, 263, 261 |
| A node's most memory, MiB | 163, 166, 166 | 194, 176, 174 |

**Its price** is up to 20 MiB more of the heap. In the heavy test of a rejoin the worst node had 240 MiB of its 256, where 206 was last recorded. The disk's reserve grows from 8 MiB to 24.

## What lost

- **Syncs together** cannot help a disk that is full of syncs: a checkpoint that ends sooner is followed by a smaller one. On a slow disk with a journal, in a crowded machine, it did end the holds.
- **A longer log too** (`ce2d8dda`) is the faster: write p99 was 32 ms against 47, and the load took 12 s against 21, in one run each. Cutting the log back forces checkpoints, so it limits their size as well.
  But a node that returned on an old, nearly full disk was then not ready in 90 s, in `TestAShardThatDoesNotFitTwiceIsSent`. It presumably got the log where it needed a snapshot. We did not trace that.

**Wrong guess.** That one commit had made checkpoints wait. The trial stood at the edge of what the disk could sync, and we did not find which change took it over.
