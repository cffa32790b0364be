# Sparing a full leader

2027-01-08

**The problem.** [At full size](../findings/the-worst-day-at-full-size.md) write p99 was 553 ms in a drain and 1,507 ms in a takeover. That run's metrics showed three causes besides the lack of cores.

- **Reads fell on the leader** whenever both followers were slow for a moment. In the worst seconds the leader's reads took 1,100 ms and its followers' 460. Writes share a connection with them.
- **Writes that had waited for the takeover went first.** Each of eight clients kept 512 queued at each leader, and the median of new writes was 643 ms.
- **Writes waited for admission,** probably through [bug 400](../bugs/400-a-drained-shard-held-back-the-others.md).

**The limit.** A process there gets about 1.1 of its two cores, and the peak takes 0.65 to 1.0. By our estimate a drained event costs each replica 15 µs, so the target's 25,000 a second for each cell need 0.4 more.

## What was kept

| Change | What it gained by itself | What it costs |
|---|---|---|
| A draining shard's writes do not fill the window of lag (`c7cb2d40`) | In simulated time, a p99 of 2.6 s fell to within a quarter of the steady 137 ms | Nothing seen |
| Held writes leave while their leader owes fewer than 64 answers, but at least as fast as they came (`3f36e30e`) | Own write p99 in a takeover fell from 45 and 48 ms to 33 and 30. At half as much load again, from 77 and 80 to 35 and 63 | Held writes' median rose from 2.7 to 3.4 s, and from 3.0 to 4.0. Their p99 fell from 4.5-4.8 s to 4.1-4.3 |
| A leader whose machine is full asks for no reads (`f9e47c11`), until both followers have been slow for half a second (`aad8fe1e`) | Not timed apart. At the peak, leaders served at most 24 gets a second, where they had served up to 7,600 | Probably refused reads: see below |
| The pace's bound is 50,000 (`e40a4879`) | Not timed. 40,000 was in units of cost, and so 35,000 events. That is just the rate of the runs in which even spacing was a third slower | |

The second row is two runs each of one cell, with one core a node and a quarter of the peak. A third is left out, since the host withheld its cores.

## A share that grows with the round

We tried a third of each round, up to 10 ms (`365586d1`) and up to 5 ms (`248a10dc`), in place of a fixed 2.5 ms. The first two rows are of one cell, with half a core a node on a crowded machine.

| | Fixed: thousands of events a second; write p99, ms; missed | Growing |
|---|---|---|
| A tenth of the peak, up to 10 ms | 36, 33, 38; 117, 90, 84; none | 50, 43, 44; 133, 88, 113; none |
| 15% of it, which filled the cores and the generator's | 34; 305; none | 37; 1,351; **7%** |
| Full size, up to 5 ms: the first 75 s | 122; 148 over the whole drain; 0.3% | 176; 170 in the median 5 s, and 2,850 in the worst; **21%** |

That last run was stopped, so it has no audit, and its misses are one generator's. **We took the growing share out.** We had read a long round as a small machine that keeps up. It is also all that tells a leader that its followers are full.

## What is left

**The share follows the leader's speed, and it is now followers that run out.** The reads that fell on a leader probably used to slow its drain. With the same share the drain is now faster, and the slowest followers refuse reads, where the earlier run missed none.
The hosts differed, so that is not proved. The next thing to try is for a follower to tell its leader that its reads queue, and for the share to shrink as it does for a strained store.
