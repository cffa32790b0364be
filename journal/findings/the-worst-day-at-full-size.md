# The worst day at full size

**The question.** Do 30 million events drain, and ten million stranded writes reach both ledgers and replay, while the peak goes on?
One machine of 32 cores cannot hold six copies of 60 million orders and make that load too. It also hides what a real network and a full page cache cost a node of two cores.
The busiest of four cells decides, so this takes all 24 machines.

**The answer: rightly, but too slowly.** [Another entry](figures-of-the-first-release.md#the-worst-day) has the latest figures, and [the last section](#the-second-question) those of both runs.

## Why it is slow

Means over 8 s, at one of West's leaders:

| | Idle; taken by the host | Replication; waiting for a worker, ms | Applying the other region's log, share of the process |
|---|---|---|---|
| Steady | 16%; 8% | 9; 6 | |
| Draining | 10%; 12% | 17; 7 | 7% |
| Alone, and filing stranded writes | 4%; 14% | 30; 25 | 2% |

Catching up gets one share for each round, and a share is what a node applies in 2.5 ms. Rounds of 25 to 60 ms therefore leave it a tenth to a twenty-fourth of one thread:
about 11,000 events a second into each cell in the drain, and 3,000 stranded writes. The targets need 25,000 and 18,000. That is the yielding which was designed, on machines with nothing to spare.
Once the load stopped, West filed 130,000 a second, and the last shards 33,000. East, which had no clients, undid its 12.3 million in 190 s.

**A larger share was not tried here.** Filing costs a replica about 20 µs, so 18,000 a second is a third of a core, and West was already refusing 1.5% of requests.
On one machine, [640 entries a round](../decisions/catching-up-beside-clients.md#how-fast-to-drain) raised write p99 in each of three runs. The peak has to get cheaper first.

## The tail of a drain

One cell a region, two cores a node, a quarter of the peak, and 585,000 events. These are single runs of `74795834` with switches, two at a time on 32 cores.
Steady write p99 was 4 to 17 ms, so only large differences mean anything. The host was busy in the first row, which overstates the gain of the second.

| | Thousands of events a second, both ways | Write p99, ms: on a disk | With the files in memory |
|---|---|---|---|
| A share that follows the time of a round | 82 to 99 | 28 | 176 |
| Batches spaced evenly, at 30,000 a second each way | 51 | 9.8 | 11 |
| The same, always on three threads | 50 | 12 | 18 |
| The same, with no garbage collection | 52 | | 4.8 |
| At 15,000 | about 30 | | 4.6 |

**On idle cores the tail looks like the garbage collector's,** where we had blamed checkpoints. A leader allocated 3.2 KB for each event that it sent and received, and a follower 1.9 KB.
Three changes followed. They were not timed by themselves.

- Batches are spaced evenly, at 40,000 a second. The busiest cell needs about that to drain in 150 s. It also bounds a cell's replays, to 20,000 a second while clients write.
- A stream that is far behind keeps no tail. After a cut the tails were 87,000 of a leader's 208,000 objects, and marking took 82 ms of processor time with them and 26 without.
- A received batch is encoded into memory that is used again. That was 7% of what a leader allocated.

**Together they have not shown a gain.** In two runs each, in turn, 584,000 events drained in 6.0 and 5.4 s before them, and in 8.4 and 8.5 s after.
Write p99 meanwhile was 16.6 and 12.4 ms before, and 18.4 and 7.4 ms after. Two other clusters ran on the machine's other cores for part of the time.

**Not built:** using a memtable's chunks again, which are a third of what a follower allocates. Readers hold them with no lock.

## Found on the way

- The audit took 3 to 4.5 minutes in seven parts, and 11.5 in the eighth. That part had the busiest tenant, whose ledger is listed one page after another.
- The report dated East's death by West's lag, which in a drain is as old as the cut. It now takes the time at which East last served.

## The second question

With a share that follows the round, and with reads and held writes kept off a full leader, how long does the whole drain take, and what do the buyers wait?
One machine cannot say: its packets are cheap, so its rounds are long only when its cores are full. The busiest of four cells decides, so this again takes all 24 machines.

**Writes now wait less, more reads are refused, and the targets are still missed.** [The growing share lost](../decisions/sparing-a-full-leader.md). `worst-day-in-turn.json` then ran once, on `9920d66c` with `e40a4879` and `aad8fe1e`.
Its audit found no wrong answer and no lost write. One of East's machines vanished during that audit, for a reason that we do not know; its node had used at most 2.1 GB.

The hosts were not the first run's. Both backlogs were built at higher rates, the first a third as large as the target's. The second had less skew, which flatters filing.

| At the peak | The first run | This one | The second design, and why it is still missed |
|---|---|---|---|
| The drain | 4.9 million in 57 s, unfinished | 9.9 million in 105 s, so about 320 s for 30 | The growing share reached 176,000 a second, and followers refused a fifth of all requests |
| Write p99 meanwhile; steady; missed | 553; 89 ms in the cut; none | 148; 80 ms, or about 57 after the drain; 0.3% | Sparing the leader. Most leaders still have only 6 to 14% of their time left, so every hand-over waits for a core |
| A takeover: writable; own write p99; missed | 4.5 s; 1,507 ms; 4.8% | 4.2 s; 1,106 ms; 6.3% | Held writes leave slowly, and the worst median fell from 643 to 162 ms. But the p99 was over a second before any had left: twice the reads fill the slower followers, and then their leader |
| Alone after that: write p99; missed | 688 ms; 0.9% | 226 ms; 1.5% | |
| Stranded writes in both ledgers | 12.3 million in 347 s, the last 150 unloaded | 10.8 million in 251 s, the last 53 unloaded | West filed 18,000 a second under load, and 135,000 after it. The growing share was withdrawn before it could be run here |
| Write p99 meanwhile; missed | 1,245 ms; 1.5% | 338 ms; 4.8% | Half of West's followers had 7% of their time left or less, and refused reads. West also sent East 12 million events meanwhile |
| Replays a second | 3,400 | 3,400, and 5,000 passed over as conflicts. With no load, 42,000 and 43,000 | [A cheaper item](../decisions/a-cheaper-replay.md). A loaded leader probably still gives a replay only the least share of each round |

The replay ran to its end in 279 s, of which only the first 90 had load. It replayed 5,940,025 writes and left 4,843,044 open as conflicts, which together are the whole ledger. The audit of that load was clean too.
