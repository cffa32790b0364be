# Larger checkpoints, and what else did not cure a drain

2027-01-05

**The problem.** Write p99 in a drain was two to three times the steady one, for a target of 1.5. [Timing it](../findings/where-a-drain-goes.md) had shown that the wait follows the
processor time that a drain takes, and that half of that goes to checkpoints.

**The outcome.** Checkpoints are now larger, and a drained event is cheaper. **The p99 did not clearly improve, and the target is still missed.**

## Larger checkpoints: kept

A checkpoint rewrites every page of the index that has changed, however little. A node kept 64 MiB of unsaved changes at most. It now gives them a third of the store's memory beyond 512 MiB,
up to 160 MiB (`b2f4481`). That is about 150 MiB on a machine of 8 GiB, and no change for a budget under 2.4 GiB.

These are single runs, side by side on a busy machine, with the usual share for unsaved changes and with three times as much. The second needs an edit of `unsavedShare`, since the node is scaled down.

```sh
TMPDIR=/dev/shm go test ./internal/core/shard -run - -bench CutAndDrain -benchtime 1x -v -timeout 0 -share 0.15
```

| For each event | The usual share | Three times as much |
|---|---|---|
| Steady: µs; bytes written | 40.6; 2,463 | 35.0; 1,055 |
| Draining: µs; bytes written | 26.2; 4,190 | 19.9; 2,335 |

The price is that the index's cache has about 180 MiB less on such a machine, and that a restart has more to apply again. We measured neither.

## On real machines

One cell a region ran on six two-core machines, 70 ms apart, with 15 million records and a quarter of the peak. A cut of 28 s at 50,000 writes a second left 1.3 million events. The servers were restarted for each run, in the order of the rows.
"New" has the larger checkpoints and both of the changes that were dropped below, so the build that we kept was not run by itself. Each p99 is of 5 s, and is read from the generator's progress lines: we had left too little time for these runs' audits and reports.

| | Events a second | Write p99 in the drain, ms | After it |
|---|---|---|---|
| Old | 76,000 | 20.6, 28.8, 21.2 | 10.6 |
| New | 83,000 | 15.6, 28.9, 16.6 | 11.0 |
| New, with a share of 160 entries a round and not 256 | 65,000 | 18.3, 21.6, 15.3 | 11.3 |
| Old | 64,000 | 21.4, 22.5, 23.4 | 11.5 |
| New | 68,000 | 25.7, 20.6, 23.7 | 9.8 |

So the new build drained 6 to 9% faster, at about twice the steady p99 as before. The smaller share also missed the target, and the slowest full-size run has no time to spare, so the share stays.

## More room for garbage: dropped

A draining leader allocates 150 to 200 MB a second, much of it in copies of the entries on their way through the link, Raft and the store. So Go collected every 2.2 to 3.7 s, and not every 10, and each collection
lasted 20 to 90 ms. That is more than a hundredth of the time, so we guessed that collections decided the p99. In `a6a9853` the room for garbage grows with the rate of allocation.
Collections were then 4 to 7 s apart, but a node took 2.0 GiB where it had taken 1.3, and the p99 is in the table. The kernel's cache of records has a better use for that memory.

## Sorting with overlapping cache misses: dropped

Keeping the memtable in order was 8% of a draining leader's profile, most of it in cache misses. In `089cc51`, 32 keys take each step of their binary searches together. That saved 15% in a benchmark of
sorting alone, and nothing in `BenchmarkCutAndDrain`: 1.99 s against 1.95.

## Not settled

In slots of 2 s within one drain, a share of 160 with rounds held to 2 ms gave 19.2, 13.2 and 12.2 ms at 68,000 to 79,000 events a second. The usual share and rounds gave 19.2, 19.8 and 12.7 ms at 79,000 to 84,000.
Three slots prove little, but [an earlier trial](../findings/where-a-drain-goes.md#one-thing-at-a-time) of short rounds pointed the same way. It is what we would try next.

## A very busy tenant, and twice the peak

These ran on the same cell, for 20 s each, once on each build. The busy tenant had 45% of the whole peak, which is 11,250 writes and 135,000 reads a second, beside 55% of the cell's usual load. Nothing was refused, and both audits passed.

| Write p99, ms | Old | New |
|---|---|---|
| Steady | 10.5 | 14.7 |
| With the busy tenant: all writes, of which 77% are its own; the other tenants' | 27.6; 25.0 | 26.2; 23.3 |
| Twice the peak | 17.7 | 19.7 |

The busy tenant's 182 ms on `ddda5ad` did not recur. It is now hardly slower than its neighbours, so admission is not what holds it back, and we changed nothing there. It still just misses the target of 25 ms.
