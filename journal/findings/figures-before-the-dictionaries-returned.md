# Figures from before the dictionaries returned

## What the fixes cost

`make bench`, which loads 6 million orders and runs a tenth of the peak for a minute, on one machine of 32 cores. The two commits ran in turn, three times each. No run had a wrong answer or a lost write.

| | `cd3f5b49` | `bc697888` |
|---|---|---|
| Loading | 19, 20, 20 s | **75, 74, 73 s** |
| The whole run | 103, 103, 105 s | 167, 166, 167 s |
| Write p99 | 7.4, 6.5, 8.2 ms | 7.6, 8.0, 7.5 ms |
| Read p99 | 3.9, 3.6, 3.8 ms | 3.8, 3.8, 3.7 ms |
| Server CPU for each operation | 70, 68, 69 µs | 74, 73, 71 µs |

So steady traffic takes about 6% more processor time at the same latency, and a bulk load takes 3.7 times as long. Why the load is slower has not been established.

The same was done again at `80304597`, on a noisier machine. The later fixes show no cost beyond that noise.

| | `cd3f5b49` | `80304597` |
|---|---|---|
| The whole run | 102, 111, 104 s | 158, 160, 176 s |
| Write p99 | 7.5, 9.2, 16.3 ms | 7.6, 7.8, 7.6 ms |
| Read p99 | 3.9, 4.9, 6.1 ms | 3.9, 4.0, 3.9 ms |
| Server CPU for each operation | 71, 82, 72 µs | 72, 79, 76 µs |

And at `8afc5a85`, with the fixes up to bug 200:

| | `cd3f5b49` | `8afc5a85` |
|---|---|---|
| The whole run | 102, 100, 101 s | 153, 164, 161 s |
| Write p99 | 7.4, 7.9, 9.6 ms | 7.6, 9.5, 7.7 ms |
| Read p99 | 3.7, 4.3, 3.7 ms | 4.0, 4.0, 3.9 ms |
| Server CPU for each operation | 69, 75, 69 µs | 75, 79, 73 µs |

## The latest figures

These are of `c797469`, on 2027-01-05, each beside `ddda5ad`. Times are in ms, run by run.

### At full size, on overloaded hosts

The machines were [as before](figures-of-the-first-release.md#at-full-size), but their hosts were so busy that they ran at about half speed. `ddda5ad` took 18 cores there and had a write p99 of 28 to 37 ms, where it had taken 11.9 cores and 12 ms.
So these runs can be compared only with each other, and we gave up the other rows. [The journal](on-overloaded-hosts.md) has what they showed.

| The peak, in three periods of 20 s, 40 s after a restart of every node | Write p99 | Read p99 | Server cores | Missed in the first 40 s |
|---|---|---|---|---|
| `ddda5ad` | 34, 30, 28 | 19, 18, 16 | 19.0, 18.2, 17.7 | 0.09% |
| `c797469` | 73, 57, 65 | 28, 25, 24 | 20.4, 20.0, 20.5 | 9% |

Each commit had its own machines. Later, with warm caches and the other clusters stopped, `c797469` missed nothing after a restart and had a write p99 of about 40 ms.

| `survivor`, at half its rates | Must | `ddda5ad`, once | `c797469`, twice |
|---|---|---|---|
| All the dead region's tenants are writable | 4.5 s | 6.3 s | 4.3, 4.5 s |
| One region alone: write p99; missed | 25; 0.01% | 49; none | 133, 55; **1.7, 0.3%** |
| And with a machine down: write p99; the longest write; missed | 40; 1.5 s; 0.01% | 55; 2.8 s; none | 58, 114; 0.4, 2.5 s; none, **2.1%** |
| The two minutes after the region's return: write p99 | 40 | 823 | 39, 30 |
| From its return until lag is normal | 20 s | 14 s | 17, 19 s |

Nearly all that `c797469` missed were reads that were refused as `overloaded`, as were 6 to 8% of the requests in the 20 s after the region's death. The first of its two sets of machines ran without [the larger checkpoints](../decisions/larger-checkpoints.md).

### On one cell a region

Each of these was measured by the change that it belongs to, in short runs at a quarter of the rates. They do not show that a target is met at full size.

| | Must | Measured | The runs |
|---|---|---|---|
| Cores at the peak; at a quarter of it, times four | 12; 6 | 11.9; **6.6** | [One thread, and a cheaper clock](../decisions/one-thread-and-a-cheaper-clock.md) |
| A lone region's follower dies and returns: write p99 | 40 | **43**, 20; it was 610, 438 | [A machine comes back](../decisions/a-machine-comes-back.md) |
| Its leader does | 40 | **483**, which is the election; it was 1,311 | The same |
| Write p99 in a drain, over steady | 1.5 x | **about 2 x** | [Larger checkpoints](../decisions/larger-checkpoints.md) |
| One tenant has 45% of the peak: write p99 | 25 | **28, 26**; it was 182 at full size | |
| Twice the peak: write p99 | 25 | 18, 20 | |
