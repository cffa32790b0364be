# What it costs to wake up

2027-01-04

At a tenth of the peak, six nodes on eight cores used 176 µs of CPU an operation, more than PostgreSQL. They switched threads
79,000 times a second for 32,500 operations. A fifth of the profile was in the kernel's scheduler, and 11% in Go's monitor
thread, which any ordinary system call wakes and which then looks around every 20 µs until the process is idle again. A
node that syncs its log all the time seldom is.

## What was tried

Prototypes, each run once for six seconds of [traffic.json](../../benchmarks/compare/trials/traffic.json) on a quiet machine. Runs of one
build differ by up to 15%. The last column includes the generator and the kernel's own threads, to catch work that only moves.

| | µs an operation | Write p99, ms | Switches a second | Whole machine, cores |
|---|---|---|---|---|
| As it was, two threads a node | 182 | 9.9 | 69,000 | 6.5 |
| Raw socket calls (as in all below) | 182 | 8.8 | 75,000 | 6.7 |
| The monitor slowed to 1 ms | 161 | 6.7 | 53,000 | 6.0 |
| An asynchronous fsync | 150 | 7.2 | 61,000 | 6.3 |
| An asynchronous direct write | 161 | 6.7 | 56,000 | 6.1 |
| One thread | 155 | 10.5 | 57,000 | 5.1 |
| One thread, given up before each fsync, and a slow monitor | 138 | 9.0 | 37,000 | 5.4 |
| One thread, asynchronous fsync | 115 | 7.3 | 38,000 | 5.0 |
| **One thread, asynchronous direct write** | **115** | **5.7** | **32,000** | **4.6** |
| The same, with news of commits held 5 ms | 118 | 5.8 | 32,000 | 4.8 |
| The same, with 3 ms between Raft's packets and 4 ms for that news | 97 | 8.6 | 26,000 | 4.0 |

Raw socket calls were our first guess, and alone they did nothing: the fsync still woke the monitor. Slowing the monitor takes a
privilege, or an exec of oneself. An asynchronous fsync hands part of its cost to a kernel thread, where our meter would not see it.
Longer gaps buy CPU with latency, which matters more.

## What was kept

- [quiet](../../internal/system/quiet): raw calls on sockets and timers.
- [direct](../../internal/system/direct): a log write is one `O_DIRECT|O_DSYNC` request, whose end arrives as a packet would. The price is
  that entries for a follower that lags are read from the disk, on the loop, where they used to be in the kernel's cache.
- [threads](../../internal/system/threads): one thread while a node uses less than a core, doubled within 50 ms when it is full. On
  separate two-core machines one thread was worse ([the slowest percent](../findings/the-slowest-percent.md)), so those were left alone, [until later](one-thread-and-a-cheaper-clock.md).
- A batch's keys go to the store in order and each once, and written records go into the cache until it first fills. Neither
  was timed alone.

All together, three runs of each in turn (`a432209` and `20e29d9`):

| | µs an operation | Write p99, ms | Read p99, ms | Switches a second | Whole machine, cores |
|---|---|---|---|---|---|
| Before | 176 (174-184) | 15.6 (14.7-18.4) | 7.5 (7.0-8.4) | 79,000 | 6.3 (6.3-6.8) |
| After | 110 (109-126) | 7.1 (6.4-8.9) | 4.0 (3.7-4.9) | 27,000 | 4.8 (4.7-5.5) |

The servers' meters fell by 2.1 cores and the whole machine by 1.5, so some of the gain may be work that the kernel now does in
its own name. What remains is flat: applying 23%, reading 16%, sockets 10%, the log 6%, the scheduler and the monitor 10%.

Not built: one Raft round for all of a cell's leaders, a clock without a system call (under 2% of the profile), and any change to HTTP itself.
