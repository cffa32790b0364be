# One rule for gaps

2027-01-10

**The problem.** With cores to spare a read waited 3 ms, and two goroutines read slower than one ([1331](../bugs/1331-two-goroutines-read-slower-than-one.md)). With cores short, packets filled them.
Four rules chose the waits: the client's own floor of 2 to 3 ms, its own rule for writes, the node's advice, and the length of a round. The client had two faults besides.
`book` cut short every booking that waited, so it sent two batches in each gap. And a call that was alone left at once, which in a fleet of quiet clients is nearly every call.

## The rule

    gap = unit * sqrt(senders) / spare cores

[`machine.Gap`](../../internal/machine/gap.go) has the argument. Spare cores count between a quarter and four. They are the lesser of what the process's limit leaves and the idle time of the cores that it may run on.
The old rule took the idle *share* of the whole machine, so half of 32 cores counted like half of two, and a process that was confined to two full cores of a quiet machine saw no load.

| Wait | Unit | Bound | One sender, four cores to spare | Eight, and 0.6 of a core | 200, and a full machine |
|---|---|---|---|---|---|
| Between a client's batches of reads | 1 ms | 50 ms | 0.25 ms | 4.7 ms | 50 ms |
| Between its batches of writes | 0.6 ms | 30 ms | 0.15 ms | 2.8 ms | 30 ms |
| Between rounds of Raft | 5 ms | Three quarters of a commit's time | 1.25 ms | The bound | The bound |
| Between calls to a node of the same region | 2 ms | 2 ms | 0.5 ms | 2 ms | 2 ms |

The client has no gap of its own any more. The wire is unchanged, so old clients take the new advice, and new clients that of old nodes.

**Callers that wait for each answer must never wait for a batch,** since nobody will join it. That is why rounds stay under a commit's time, and why the client has [a crowd](../../client/crowd.go):
once as many calls are queued as were lately under way at once, all leave. We considered three other signs of such callers, and built none. A wait whose second half gathers nothing is common in a fleet too.
A call that comes within 0.2 ms of an answer misses workers that think in between. And a node that asks for no gap while it is idle helps nobody on a busy one.

## On two-core machines

**The question.** A packet [costs 70 to 90 µs](gaps-follow-the-machine.md) there, and their gaps were tuned with both faults. With a client that obeys, which gaps and rounds are best, for 8 and for 200 client processes?

One cell a region had 1.3 quarters of the peak from eight processes, and 1.7 times that for a lone region. It held 2 or 3 million records. Settings took turns every 5 or 6 s (`02693a19`; `6ab721d3` for the second set of machines).
Commas part the turns. The hosts are shared, and one setting's write p99 varied threefold, so only large differences count. No answer was wrong.

| Read gap; write gap, ms | Write p50; p99 | Read p50; p99 | Server cores |
|---|---|---|---|
| None | 17, 25; 274, 395 | 32, 68; 371, 528 | 5.1, 5.3 |
| 2; 2 | 9.6, 12; 26, 46 | 4.4, 3.8; 17, 35 | 4.8, 5.0 |
| **4; 2** | 7.4, 12; 18, 34 | 5.4, 5.0; 20, 16 | 4.9, 4.9 |
| 8; 2 | 7.0, 11; 16, 35 | 7.7, 7.8; 17, 18 | 4.7, 4.8 |
| 4; none | 6.7, 12; 15, 46 | 5.6, 4.9; 16, 15 | 4.5, 4.7 |
| 4; 8 | 12, 13; 22, 102 | 5.6, 5.0; 19, 15 | 4.4, 4.7 |
| 4; 2, with rounds of 1 ms | 8.4, 13; 40, 51 | 6.3, 5.2; 26, 17 | 4.7, 4.8 |
| With rounds of 4 ms | 9.1, 11; 18, 34 | 5.3, 5.2; 15, 18 | 4.5, 4.4 |
| With rounds of 8 ms | 11, 14; 21, 55 | 4.9, 4.9; 9.8, 19 | 4.1, 4.4 |
| With one thread | 8.9, 12; 39, 43 | 5.4, 5.6; 15, 23 | 4.1, 4.0 |
| With 5 ms between calls, and 10 across the link | 9.0, 14; 29, 75 | 4.7, 5.4; 13, 28 | 4.8, 4.8 |
| `af4c072f`, afterwards | 11 to 13; 27 to 33 | 8.9 to 10; 26 to 30 | 4.6 to 4.8 |
| *A lone region's load:* 5; 2.5 | 15, 20; 56, 163 | 7.6, 8.3; 135, 307 | 5.4, 5.8 |
| **12; 6** | 14, 15; 36, 45 | 12, 13; 71, 112 | 5.4, 5.4 |
| 24; 6 | 15, 14; 68, 63 | 20, 20; 305, 123 | 5.4, 5.1 |
| 12; 6, with rounds of 10 ms | 20, 18; 47, 31 | 12, 11; 61, 23 | 5.2, 5.0 |
| `af4c072f`, afterwards | 15 to 17; 36 to 45 | 9.6 to 12; 26 to 72 | 5.7 to 6.1 |

The units were chosen to give the two bold rows. **With eight clients the curve is flat: the right gaps halve the median read, and do not shorten the write p99.** That follows the slowest leader's host.
On the second set of machines, with the hot table of reads as well, write p99 was 76, 96 and 84 ms against 232, 187 and 307 for `af4c072f`, and 72, 354 and 309 against 375, 301 and 155 at a lone region's load. They ran one after the other, on hosts that were getting slower, so we claim nothing from it.

**With 200 clients the gap is everything.** They offered a quarter of the peak, from two machines. Late answers were held for a gap, which made no clear difference. The figures are those of the generator that kept time better; it was still up to 22 ms late at p99, and 88 ms against `af4c072f`.

| Longest read gap | Write p99, ms | Read p50; p99 | Missed | A follower's packets a second |
|---|---|---|---|---|
| `af4c072f` | 2,458, 3,850, 4,784 | 99 to 436; 1,663 to 4,489 | 1.4, 5.2, 1.8% | 22,000 |
| 12 ms | 2,097, 3,457 | 133, 36; 1,327, 1,028 | none | 21,000 |
| 25 ms | 387, 578, 301, 688 | 20 to 29; 104 to 502 | none | 14,000 |
| **50 ms** | 140, 189 | 31, 35; 89, 115 | none | 10,000 |

What is left there is the leader's: each client writes too seldom to fill a batch, so each write is two or three packets. Only [gateways](serving-the-fleet.md) that many processes share can mend that.
The price of the long bound is that whoever opens hundreds of busy streams to a full node widens its other clients' gap to 50 ms, where it was 12.

## On 32 cores

The whole peak, with 150,000 to 400,000 records. Settings took turns every 3 or 4 s, in three runs (builds like `02693a19`). The host withheld much time in one run of each set, which is left out.

| | Read p50, ms | Write p50 | Server cores |
|---|---|---|---|
| One client, before the hot table: no gap | 17, 15 | 13, 7.5 | 12.7, 12.6 |
| 0.25 ms | 3.1, 3.3 | 5.1, 5.1 | 12.0, 12.2 |
| 1 ms | 3.9, 3.4 | 6.0, 5.2 | 11.7, 11.5 |
| 0.25 ms, with rounds of 0.25 ms | 5.3, 4.5 | 6.6, 5.9 | 13.4, 13.5 |
| With rounds of 1.2 ms | 6.4, 2.5 | 7.2, 4.3 | 13.0, 12.2 |
| With rounds of 3 ms | 5.1, 3.1 | 7.3, 6.1 | 11.7, 10.8 |
| Eight clients: no gap | 0.9, 1.0 | 5.2, 5.9 | 14.4, 15.1 |
| **0.7 ms** | 1.2, 1.2 | 5.2, 5.0 | 13.4, 13.8 |
| 2 ms | 2.3, 2.4 | 5.6, 6.1 | 12.9, 13.6 |
| One client, with the hot table: **0.25 ms** | 1.6, 1.7 | 4.9, 5.2 | 11.4, 11.1 |
| 0.6 ms | 2.2, 2.2 | 5.2, 5.2 | 10.9, 10.7 |
| 0.25 ms, with rounds of 2.5 ms | 1.6, 1.6 | 6.7, 6.4 | 11.2, 10.5 |

**No gap at all is the worst choice even here.** One goroutine serves a connection, and with tiny batches it is full. No setting moved the write p99 beyond its noise.

## What lost

| Design | Result |
|---|---|
| Other goroutines deliver a large batch while the client reads on (`0c47ec40`) | Read p50 of 1.63 and 1.68 ms against 1.51 and 1.79, for 0.3 to 0.4 more cores in the client |
| Answers that waited for a token are held for a gap (`03271db1`), since a follower sent its clients 1,400 packets a second for the 940 that it got | The four followers' packets were 16,900, 18,600 and 18,800 a second without, and 15,700, 17,900 and 18,300 with. For two gaps they were 16,200, 15,700 and 15,000. Each such read waits that much longer. We first misread the columns, and took the gain for a quarter |
| Rounds of up to one and a half commits on a full machine (`6ab721d3`) | 3 to 8% fewer cores on two-core machines, a longer median and the same p99. By arithmetic it would slow callers that wait for each answer by a third |
| Rounds of 0.2 ms, for 64 connections of plain HTTP | 20,400, 19,600 and 19,800 puts a second against 19,800, 17,800 and 20,100, for a fifth more CPU |

**Wrong guesses.** We took the 3 ms of a read on 32 cores for the client's gap. Its batches were already leaving early, at 96 requests, and the wait was the node's serving them one after another.
We then took the client's one goroutine for the next queue, and it was not.

**Not built:** timing a client's writes to the leader's rounds, which would save about half a round; and leading from a cell's fastest machine. The worst day was not run on 2 x 12 machines.
