# What became slower

2027-01-10

The changes that [spare small machines](where-the-time-goes.md) cost something on one machine of 32 cores. `904374fb` took turns with an earlier commit, three times.
The first is mended. The last was mostly the trial's own doing. The others are not mended.

| | Against | Before | After |
|---|---|---|---|
| Missed at 256 MiB, % | `4f74bf2d` | 0.15, 0, 0 | 8, 29, 13 |
| Server cores meanwhile | | 14.5, 14.0, 12.8 | 11.3, 9.1, 10.2 |
| The most writes with 8 threads, thousands a second | `af4c072f` | 126, 135, 129 | 111, 113, 116 |
| Served in an overload of those | | 107, 132, 126 | 95, 92, 88 |
| Write p50 at 80,000 a second, ms | | 26, 12, 13 | 42, 18, 20 |
| The whole peak's write p99, ms | | 22, 21, 11 | 27, 23, 24 |

## Little memory

The trial is `benchmarks/cell/run -memory 256MiB -tenants 10000 -records 1500000 -rate 40000 -seconds 10 write`. The nodes waited for checkpoints, which were so small that their syncs filled the disk.
They are [three times as large now](../decisions/the-least-checkpoint.md), and three runs refused nothing. The trial depends on the host's disk, so we no longer read these runs as a bisection:

| Commit | Missed, % |
|---|---|
| `f333bf20` | 11, 32, 23 |
| `0271c5e9` | 8, 15, 40 |
| `103703bf` | 11, 24, 30 |
| `a787f92b` | 0, 0, 9 |

Two of those twelve runs reported wrong answers. They were [the generator's mistake](../bugs/2000-a-benchmark-started-from-an-old-read.md).

## The peak's p99

`754992e5`, in the history only, notes every 50 ms what each node was doing, beside its writes of over 11 ms. Settings took turns every 3 s in one cluster, with 3 million records.

| Cause | Share of those writes, in three runs on a quiet host | Seen |
|---|---|---|
| The disk stalled | 71, 55, 84% | Syncs of 20 to 60 ms on several nodes at once. The worst were all in the first 10 s after the load, and came with the store's syncs switched off too |
| Go collected at the leader | 19, 14, 11% | Once in 5 or 6 s. It marks for 50 ms and sweeps for over 100, which slows a loop that is already 80 to 90% busy |
| The rest | 10, 31, 5% | |

**`cell -seconds 12 peak` measured just those first seconds.** The load leaves nothing unwritten in the kernel's cache, so we take it that the host was still writing it. `-warm-up 15` waits that out.
In successive turns of one run the p99 was 59, 11 and 10 ms. `af4c072f` had 16 to 21 in all its six, in one run, on a host that withheld more. So we claim neither a loss nor a half.

| Tried | Write p99 in the turns after the first, ms |
|---|---|
| As it is | 11, 10 |
| Two more threads while two cores are idle | 12, 12; 15, 12. Each collection made about half as many writes slow, for 0.4 more cores |
| That, and no standby | 12, 12, for 0.5 more cores again |
| That, and no segment is ever deleted | 10, 11 |
| That, and the store syncs nothing either | 11, 14 |
| Two more threads, and checkpoints are slower and write back every 128 KiB | 12, 37 |

Three times the room for garbage made collections rarer, and each about twice as harmful. A commit already needs no sync of the leader's if both followers have it, but on one disk all three stall together.

**What stands in the way** is the leader's loop. The median write takes 5 ms and the p99 twice that, even with no sync of the store. [Three leaders a cell](where-a-write-waits.md#two-designs) are the only design that has relieved it.

## Eight threads

At 135,000 writes a second the loop is 90% busy in both releases, and no function has over 6% of it to itself but for `af4c072f`'s first touches of memory. One run served 115,000 against its 97,000, but that was the machine's first, which is always slow.
So the loss is neither confirmed nor explained. A leader there has only four threads. With five or six (`54e55a9c`) it served 120,000, 113,000 and 111,000 against 76,000, 117,000 and 119,000, so that was taken out again.
