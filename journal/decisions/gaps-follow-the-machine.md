# Gaps follow the machine

2027-01-08

> Partly superseded by [One rule for gaps](one-rule-for-gaps.md): the client sent two batches in each of these gaps.

**The problem.** On two-core machines [the peak was not held](../findings/the-peak-on-small-machines.md), though a process used only one of its cores.

**How it was measured.** One cell a region on such machines held 15 million orders, and got the traffic of the busiest of four: 1.3 quarters of the peak, a quarter of that for one tenant, from eight processes.
A build with switches changed its settings every 9 s, and each figure is the last 7. The hosts are shared, and one setting's write p99 varied twofold within a run. No answer was wrong.

## Where the two cores go

`683973ad`, in percent of one core, by the kernel's counters:

| | The process | The network's tunnel | The host's other guests | Idle | Packets a second, in and out |
|---|---|---|---|---|---|
| A leader | 87 | 67 | 19 | 30 | 7,500 |
| A follower | 71 | 48 | 0 | 73 | 6,600 |

**The roofline is packets.** Each costs 70 to 90 µs outside the process. Bytes are cheap: an echo server took 22% of a core for a thousand answers of 200 bytes a second, and 28% for answers of 30 KB.
Clients sent and got 70% of a leader's packets and 80 to 90% of a follower's. Earlier trials had lengthened only Raft's rounds, which is why they found nothing.

On a machine that is so full, each hand-over between threads waits for a core. A write waited 3.0 ms for the loop, 4.6 for a worker and 1.9 for the loop again. Applying it took 0.2.

## What was kept

| Change | What it gained by itself |
|---|---|
| **A busy tenant's window follows the time of a round** (`546f78cb`) | In simulated time, with rounds of 80 ms and 5,000 writes a second, its p99 had been 1,994 ms beside the others' 120. It is now under twice theirs |
| **The gap between reads grows as the machine's idle time shrinks** (`c8daa683`) | A follower's packets fell from 7,600 to 3,300-3,600, and its idle time rose from 32 to 56-65% of a core. Read p99 was 33 and 33 ms against 50 and 34. **The median rose from 6 to 10 ms** |
| **The node asks for a gap between writes too** (`c8daa683`, `81c4b540`) | A leader's packets fell from 7,900-8,800 to 6,600-7,100. With 10 ms in place of about 5, write p99 was 48 to 86 ms in five phases, against 54 to 145 in ten |
| Rounds of up to 5 ms, in place of 3 (`81c4b540`) | 4.9 and 4.9 cores against 5.6 and 5.1, and write p99 of 65 and 44 ms against 52 and 123. Rounds of 8 ms did no better |
| A follower is chosen for each batch, and the leader is spared (`0d4568b8`) | Not timed apart. A leader served 140 to 420 gets a second, where one had served 1,560 |
| Prefetching and warming wait for many misses (`589af5c1`) | Not timed apart. Prefetching had been 8% of a follower's profile and 6% of a leader's, though some of that only moves to the reads |
| 5 ms between calls to the other region (`81c4b540`) | Not timed apart. The link had been a sixth of a leader's packets |
| Twice the room for garbage, in a budget of 4 GiB (`a751f3bc`) | Not timed apart. Collections took 1.3 to 2.2% of a leader's time, and doubled a write's wait. It costs 0.5 GiB of the kernel's cache |

With the gaps, the cell also served 1.7 times that traffic and refused nothing, but write p99 was 285 and 360 ms.

These machines drop every cached page that has been idle for a while. So a few hundred reads a second always miss, and any one miss used to start both a prefetch of every batch and a read of a whole file.

## What did not help

| Six phases each, in turn | Cores | Write p99, ms |
|---|---|---|
| Three threads, as kept | 4.8 to 5.8 | 69 to 110 |
| Two | 4.5 to 5.3 | 64 to 86, which is within the noise |
| One | 4.1 to 4.5 | 122 to 2,130 |

An answer that had waited for its token was held for its client's next batch (`c8daa683`). That also held the rest of any batch that took two turns, and was taken out in `57a3a172`.

## Wrong guesses

- **That fewer packets would make the process much cheaper.** They took only about 5% off it. They free the machine.
- **That the tail was checkpoints and compaction.** Over slots of 50 ms, one leader's median wait was 9.5 ms with neither under way, and 10.1 and 11.1 with them. The other leader, with the same work on a slower host, took 20.5, 28 and 27.
  The slowest leader's machine makes the p99.
- **That writes waited for old records on the disk.** A leader made 130 to 400 such reads a second, of 0.3 ms each.

**Not tried:** giving the leadership to the cell's fastest machine, and having the Go client decompress documents, which is a tenth of a follower's CPU.
