# What became slower

2027-01-10

The changes that [spare small machines](where-the-time-goes.md) cost something on one machine of 32 cores. `904374fb` took turns with an earlier commit, three times. None of these is mended.

| | Against | Before | After |
|---|---|---|---|
| Missed at 256 MiB, % | `4f74bf2d` | 0.15, 0, 0 | 8, 29, 13 |
| Server cores meanwhile | | 14.5, 14.0, 12.8 | 11.3, 9.1, 10.2 |
| The most writes with 8 threads, thousands a second | `af4c072f` | 126, 135, 129 | 111, 113, 116 |
| Served in an overload of those | | 107, 132, 126 | 95, 92, 88 |
| Write p50 at 80,000 a second, ms | | 26, 12, 13 | 42, 18, 20 |
| The whole peak's write p99, ms | | 22, 21, 11 | 27, 23, 24 |

The first trial is `benchmarks/cell/run -memory 256MiB -tenants 10000 -records 1500000 -rate 40000 -seconds 10 write`. Every miss was a write refused as `overloaded`.
The nodes refuse on fewer cores than before, so they are waiting for something. In the whole peak, the leader's own sync was a third to two thirds of the slowest writes' time, on a disk that six nodes shared.

The first trial already misses at `f333bf20`, so its cause precedes the changes to threads. `a787f92b` missed less, so there may be a second after that.

| Commit | Missed, % |
|---|---|
| `f333bf20` | 11, 32, 23 |
| `0271c5e9` | 8, 15, 40 |
| `103703bf` | 11, 24, 30 |
| `a787f92b` | 0, 0, 9 |

Two of those twelve runs reported wrong answers. They were [the generator's mistake](../bugs/2000-a-benchmark-started-from-an-old-read.md).
