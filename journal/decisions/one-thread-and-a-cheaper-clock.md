# One thread on two cores, and a cheaper clock

2027-01-05

**The problem.** The main job had become 9% dearer than at `ddda5ad`. And a quarter of the peak took three fifths of the cores that the whole of it did.

**How it was measured.** One cell a region on six two-core machines carried a quarter of the peak from four processes, so that each node had a full-size node's traffic. It held only 1.5 million records.
Multiply its cores by four for the full size. A build with switches changed one setting on every node each 6 or 7 seconds. The machines shared their hosts, and write p99 ranged from 10 to 31 ms for one
commit, so it shows only large differences here.

For small differences in CPU, **two local clusters ran at the same time** on one eight-core machine, one on each build. Runs in turn differed by 10%, but the two halves of such a pair
agreed within 1% whenever a change did nothing.

## The clock

The one large difference between the two commits' profiles was the clock. Since [the cached clock was removed](taking-things-out.md), each reading was a system call, and those took 5% of a node's CPU on both kinds of machine.
Some thirty-five places read it, none for more than a tenth of that, so reading it less often would have been many small changes, some of them to the lease.

On x86-64 it is now [read through the kernel's vDSO](../../internal/system/clock/vdso_linux_amd64.go), in 32 ns. That is the same clock with nothing cached, so the lease's argument is unchanged. The price is a dozen instructions of assembly.
The first version (`5ec70ad`) gave the kernel's function 4.5 KiB of the caller's own stack. That cost each connection 8 KiB, which `TestAQuietConnectionTakesNoMoreThanItIsChargedFor` caught. The function now has a stack from a pool.

## Threads

Two-core machines had always run three threads, because one thread had [once been slower](the-cost-of-a-packet.md). With three, a twelfth of the profile is Go's scheduler.

| Threads | Cores at the peak | Write p99, ms | Read p99, ms | Cores at a quarter of that |
|---|---|---|---|---|
| Three | 3.23, 3.12, 3.02 | 24, 18, 19 | 9.2, 5.5, 5.7 | 2.00 |
| One | 2.62, 2.61, 2.58 | 18, 23, 18 | 6.5, 6.3, 6.4 | 1.50-1.60, in other runs |
| One, and a second during checkpoints and compactions | 2.58, 2.61, 2.59 | 28, 25, 20 | 9.8, 5.8, 6.5 | |
| **One for a node that uses under 0.45 of a core, otherwise three** | **2.89, 2.77, 2.74** | **20, 23, 16** | **5.6, 6.0, 5.7** | **1.62** |

One thread is cheapest, but costs the peak most of a millisecond of its read p99, whose target leaves no room for that. So a node [has one thread while its load is light](../../internal/system/threads/threads.go).
At the peak a follower is close to that line, and may be on either side of it. The last row's figures at the peak include the second thread for background work.

**A wrong guess.** We thought that on one thread the tail came from waiting behind background work and its system calls, and gave that work a second thread (`9318b40`). It bought nothing here or in a pair
(write p99 of 14.6 ms with it and 15.6 without), and was removed in `c5790c9`.

## What did not help

| In pairs | Cores without; with | |
|---|---|---|
| Profile-guided optimization | 1.56; 1.57, and 1.31; 1.29 | |
| The program on a file system of huge pages | 1.38; 1.37 | We did not check that the kernel mapped it so |
| News of commits and late answers held 3 ms | 1.85; 1.85 | |
| 5 ms between calls to another node, in place of 2 | 1.71; 1.72 | |
| Rounds of 2 ms from 600 proposals a second, in place of 1,500, unless there is a lone caller | 1.45; 1.43, and 1.51; 1.51 | |
| Rounds of 3 ms on a busy leader | 1.82; 1.70 | It adds 0.8 ms to the median write, and 1 ms to its p99 |

So on one thread little is left for waking up: the scheduler is 3 to 5% of the profile, and sockets a tenth. The rest is flat. A get is a chain of lookups, in the tenants, the memtable, two blocks and
the kernel's cache, and the profile's hottest lines are their first loads from memory. We believe that an operation is dearer at a low rate because the caches are colder, but have not counted the misses.

## All together

`ddda5ad` and this work in turn, on the two-core machines, each on freshly loaded data. Each figure at the peak is 14 seconds. No answer was wrong, and none was missed.

| | `ddda5ad` | Now |
|---|---|---|
| The peak: cores | 2.90, 3.08, 3.28 | 2.98, 2.97, 2.97 |
| Write p99, ms | 17.9, 17.7, 23.2 | 21.6, 19.5, 20.4 |
| Read p99, ms | 6.5, 10.2, 18.3 | 6.9, 6.7, 6.3 |
| A quarter of it: cores | 1.90, 1.86, 2.28 | 1.67, 1.68, 1.58 |
| Write p99, ms | 16.9, 14.5, 15.2 | 8.7, 17.0, 12.0 |
| Then at once twice the peak, for 4 s: write p99, ms | 23, 24, 27 | 28, 60, 35 |

The build also had the rounds from 600 proposals a second, which were not kept. An earlier one, with the second thread for background work, took 2.77 and 2.83 cores against 2.82 and 3.00,
with a write p99 of 21 and 17 ms against 24 and 31. So the peak is level with `ddda5ad`, and a quarter of it is at least a tenth cheaper. **A sudden burst after a lull was slower in all three runs.** It may be the 50 ms that
a node can take to leave one thread; we have not told that apart from the other changes.

**What is still missed.** A quarter of the peak would take about 6.6 cores at full size, for a target of 6. And thread for thread, the code is still dearer than `ddda5ad`, by 6 to 9% in pairs
(1.92, 1.97 and 2.00 cores against 1.81, 1.85 and 1.84). In the profiles, two fifths of that is reading the record that a write replaces, and the rest is spread thin.
For 10,000 updates and 120,000 gets a second on one eight-core machine, it took 3.02, 2.96, 2.61 and 2.76 cores, against 2.80, 2.55, 2.65 and 2.85. PostgreSQL was not run beside it, but that is no nearer to half of its CPU.

**Not built:** looking up a batch's keys together, so that their misses overlap; and a loop that polls its own sockets, which would let a node keep spare threads without waking them.
