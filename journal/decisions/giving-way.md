# Giving way, and one thread

2027-01-10

**The problem.** On two-core machines a node's three threads waited for a core 1.1 to 1.7 s in each second, and made 20,000 to 35,000 switches of context. A write is handed between goroutines
about ten times, and each hand-over cost 0.2 to 1 ms there. One thread [is a quarter cheaper](one-thread-and-a-cheaper-clock.md), but had always had the worse tail.

**Why it had.** Go looks at the network only with a thread that has nothing else to do. While a follower applied a lump, or a checkpoint ran, nobody noticed a packet, a timer of the loop or the end of a sync.
With one thread the slowest 1% of writes spent 9.4 ms in a sync that the disk does in 0.5.

## The design

- **Background work gives way.** After each 200 µs, a follower's applying waits for Go's poller, by an eventfd that it has rung itself. All that has arrived then runs first.
  `runtime.Gosched` cannot do that, since the goroutine that yields counts as something to do. Nobody gives way while a thread is idle, or for more than 10 ms of a job. A checkpoint needs only its rests.
- **A node keeps to one thread** until that is nine tenths full for 100 ms. It also leaves one when work has queued for 6 ms twice in 0.4 s, or the machine has under 0.4 of a core idle, since a thread whose core is stolen is full at half a core.
  It tries again once it uses under 1.15 cores, and half as often after each failure. A large collection gets a second thread, since Go's sweeper held the network up for 11 ms at a time.
- **A round waits for the last one's sync,** unless that is late. Rounds used to come by the clock, so a write waited for its round and then for the sync before it, at the leader and again at the follower.
- **Timers run after callers** in a turn of the loop, so a round takes the writes that have arrived. What an event puts off with `Soon` runs in the same turn.
- **Calls that are sure to wait for the disk give up their thread first:** a read that has missed the cache, and a write that makes the log longer.
- **Go's monitor thread sleeps for 500 µs,** in place of 70. A thread inherits its timer slack and the monitor starts before any of our code, so `homeport node` sets the slack and executes itself again.

## What each gained

One cluster on a 32-core machine took settings in turn, for 2 s each, twice round (`57f6c35e`, in the history only). Commas part the turns or the runs.
The first table's nodes were meant to have two cores each, but since `7419cfc2` the benchmark's `-cores` had only limited their threads. We found that afterwards, and mended it.

| A cell's share of the peak, with a limit of two threads a node | Write p50, ms | Write p99 | Server cores |
|---|---|---|---|
| As it was | 2.9, 2.7 | 5.6, 5.5, 5.5, 4.9 | 4.69, 4.57 |
| Giving way, with the threads as they were | 3.0 | 5.6, 5.8 | 4.89 |
| One thread | 2.9 | 12.7, 22.0 | 3.34 |
| One thread, giving way, and the loop's new order | 2.6 | 6.8, 6.9 | 3.49 |
| **The same, with rounds that wait for the sync** | **2.4** | **5.6, 6.3** | **3.48** |
| Without that, and with a leader applying on its loop | 2.6 | 6.2, 7.1 | 3.54 |
| Rounds of 2 ms, with the threads as they were | 3.3 | 5.9, 5.8 | 3.77 |

| The whole peak | Write p50, ms | Write p99 | Server cores | A typical write's own sync, ms |
|---|---|---|---|---|
| As it was | 6.5 | 14.4, 20.9 | 10.7 | 1.76 |
| **Giving way, the loop's order, and rounds that wait** | **5.0** | **10.1, 10.5** | **10.9** | **0.92** |
| The same on eight threads | 5.5 | 13.4, 13.3 | 11.2 | 1.18 |
| Three threads, with rounds by the clock | 4.9 | 9.8, 14.8 | 10.2 | 1.00 |
| *Another run:* eight threads, with rounds by the clock | 6.0 | 14.7, 11.2 | 11.1 | 1.69 |
| With rounds of 0.5 ms | 6.4 | 18.2, 11.3 | 11.4 | 2.31 |
| With no standby | 5.5 | 15.8, 10.4 | 11.5 | 1.45 |

The slow monitor took a leader from 6,900 switches a second to 4,700, and a follower from 5,700 to 3,700, in one crowded run each. Its gain in cores was within the noise there.

On 2 x 12 two-core machines at the peak, nodes then took 0.82 of the cores, and waited for one 0.1 to 0.6 s a second. That is one run of each, on hosts that stole far more in the second, so it says nothing of the p99.

**`af4c072f` then had the lower write p99 on those machines in every phase:** 163 ms against 266 at the peak, and 111 against 1,581 in a drain. Our build left one thread only by processor time, and hosts stole up to half of a core.
The rules for queueing and for a full machine came of that. So did longer jobs for a shard that is behind: at a full leader a job may run for 5 ms, and the wait for the next was 18 to 37. None of these was timed apart.
With the rule for queueing, the choice of a standby and the day's other work (`c3154e98`), the p99 was 80 ms at the peak and 91 in the drain, on 0.88 of `af4c072f`'s cores. A region alone was still worse, with 228 against 113. That is one run of each.

**Wrong guesses.** That a checkpoint should give way too: one that was far behind then got one stint for each look at the network. That processor time shows when a thread is full.
 That more threads would shorten the waits while cores are to spare: eight were no better than three. That applying on the loop would help one thread: a hand-over costs nothing there.
