# Where the time goes

2027-01-10

**The question.** What does `brief-day.json` miss on 2 x 12 machines of two cores, how far is each phase from the hardware's limit, and what do the machines do meanwhile?
One machine of 32 cores cannot hold six copies of 60 million orders and make the load too, and its packets are nearly free. The busiest of four cells decides, so this takes all 24 machines.

**The answer: every answer was right, and a lone region does not hold the peak with little skew.** The machines were busy, and not waiting, except in a rejoin.
A third of their work was the kernel's, for packets. The slowest requests were those of a machine whose host withheld its time.

## How it was measured

The machines are virtual, with 8 GiB, on hosts that others share. Their network is a tunnel that runs on their own cores, and 70 ms part the regions. Eight generators ran on eight machines of eight cores.
Every 5 s each machine noted `/proc/stat`, its packets, its threads' `schedstat` and its node's `/metrics`. The hosts changed from minute to minute, and took up to 60% of single machines' time.

| The limit | How it was counted |
|---|---|
| 1.1 cores for the peak | 294,000 gets at 1.4 µs, 6,000 lists at 15 and 25,000 writes at 25, which are the least that a saturated prototype took |
| 2 ms for a read | One round trip. The network promises no less |
| 5 ms for a write | Two round trips, and a sync of under 1 ms |
| 15 s for the drain | 30 million events on three copies at 2 µs, which is a follower's time in a large lump, over the 12 cores that were idle |
| 4 s for the ledgers | 3 million stranded writes likewise, over West's 4.5 idle cores |
| 3.9 s for a takeover | The lease and its margin |

## The whole day, before the changes

`4f74bf2d`, once. No answer was wrong, no write was lost, and no alarm was false. `verify` then took 90 s. [The report](../../benchmarks/results/2027-01-10/brief-day-4f74bf2d.report.json) has the rest.
The last five columns are shares of the machines' time, for leaders; followers. *Network* is all work outside the node's process.

| Phase | Write p50; p99, ms | Read p50; p99 | Missed | Cores | Node | Network | Disk | Withheld | Idle |
|---|---|---|--:|--:|---|---|---|---|---|
| *The limit* | 5 | 2 | none | 1.1 | | | | | |
| Steady | 18; 74 | 6; 61 | none | 18.3 | 40; 37 | 28; 19 | 1; 0 | 7; 9 | 24; 34 |
| A machine dies | 21; 118 | 7; 63 | none | 18.6 | | | | | |
| The cut | 18; 131 | 6; 99 | 0.001% | 18.5 | 39; 38 | 24; 17 | 1; 0 | 11; 12 | 25; 32 |
| The drain | 36; 220 | 12; 614 | 1.6% | 23.5 | 48; 47 | 27; 19 | 1; 1 | 9; 15 | 16; 19 |
| The takeover | 37; 1,163 | 12; 934 | 2.2% | 11.9 | 53; 48 | 25; 16 | 1; 3 | 5; 13 | 16; 20 |
| Alone | 30; 332 | 10; 473 | 0.9% | 11.9 | 53; 48 | 24; 17 | 1; 0 | 6; 12 | 16; 23 |
| With little skew | 51; 354 | 23; 803 | **24%** | 13.9 | 58; 58 | 22; 16 | 0; 1 | 5; 10 | 15; 15 |
| Less a machine | 34; 257 | 15; 811 | **10%** | 12.0 | 57; 50 | 23; 16 | 1; 0 | 4; 16 | 15; 18 |
| The return, in West | 41; 623 | 12; 930 | 4.6% | 21.4 | 55; 51 | 25; 16 | 2; 0 | 6; 12 | 12; 20 |
| The return, in East | | | | | 30; 28 | 10; 6 | 1; 1 | 9; 18 | 50; 46 |

| Work | Limit | Half were done | The last | Why it was last |
|---|--:|---|---|---|
| 29.8 million events drain | 15 s | Three of eight leaders by 280 s, judged by the bytes that they sent | One was not done when the link was cut again, at 330 s | More work, and a follower with 36% withheld. A shard was also moved in the middle |
| 20,000 tenants are writable | 3.9 s | | 4.7 s | |
| East undoes 3 million writes | | Half of its shards by 14 s, and 90% by 21 | 44 s | The two busiest shards, each on one thread |
| Both ledgers have them | 4 s | | 202 s, once the load had ended. **So the failback was refused** | Waiting: West's full machines let little in, while East's were half idle |

A steady write's mean 13.8 ms at its leader were 1.1 in the intake, 2.9 waiting for a round, 6.7 replicating, 2.1 waiting to be applied, 0.1 applying and 0.9 answering.
Nearly all of that is waiting for a core. A node's threads together waited 1.2 to 1.5 s in each second, and a machine made 24,000 to 29,000 switches of context.

**What we took from it.**

| Seen | Done |
|---|---|
| A leader had 3,000 packets a second each way with eight clients, and 450 with its followers. Each costs about 90 µs | Clients take turns with a node that has none to spare |
| Every hand-over between threads waited for a core | [Background work gives way](../decisions/giving-way.md) |
| Leaders' jobs waited for up to 2,300 old records a second from the disk | A leader reads them while it replicates |
| A slow follower refused reads while its cell had room | The client draws a replica by its burden, and takes a refused read to another |
| The slowest writes were one leader's, beside idle followers | [Leadership leaves a crowded host](../decisions/one-judgement-of-health.md#a-crowded-host) |

## After the changes

`short-day.json` has the same size and rates, with cuts of 90 and 40 s. This is the first run of `904374fb`; [three took turns](#in-turn-with-af4c072f) with `af4c072f`.
[Later commits ran the whole day](the-day-on-the-fourth-release.md). The generators were 46 ms late at p99 in the steady phase, and 2 to 15 ms in the others.

| Phase | Write p50; p99, ms | Read p50; p99 | Missed | Cores | Node | Network | Disk | Withheld | Idle |
|---|---|---|--:|--:|---|---|---|---|---|
| *The limit* | 5 | 2 | none | 1.1 | | | | | |
| Steady | 20; 218 | 7; 183 | none | 15.6 | 38; 29 | 24; 18 | 1; 0 | 6; 14 | 31; 38 |
| The cut | 15; 100 | 6; 77 | none | 15.7 | 37; 31 | 22; 19 | 1; 1 | 6; 11 | 34; 39 |
| The drain | 23; 159 | 7; 68 | none | 19.1 | 46; 38 | 26; 20 | 0; 0 | 4; 10 | 23; 32 |
| The takeover | 22; 508 | 8; 159 | none | 11.1 | 53; 44 | 22; 15 | 0; 0 | 3; 17 | 22; 23 |
| Alone | 23; 108 | 8; 66 | none | 10.8 | 49; 43 | 22; 17 | 0; 0 | 3; 13 | 25; 26 |
| With little skew | 23; 189 | 11; 205 | none | 13.8 | 56; 58 | 21; 17 | 0; 0 | 4; 5 | 19; 20 |
| Less a machine | 22; 105 | 8; 57 | none | 11.1 | 52; 48 | 20; 18 | 1; 0 | 8; 8 | 19; 25 |
| The return, in West | 27; 195 | 7; 54 | none | 20.2 | 58; 45 | 23; 18 | 0; 1 | 7; 8 | 12; 28 |

| Work, by statuses 4 s apart | Limit | Half of the shards | 90% | The last | Why it was last |
|---|--:|--:|--:|--:|---|
| 2.3 million events drain | 1 s | 10 s | 14 | 23 | More work: it was shard 2, which had 2.5 times the backlog of any other |
| 510,000 writes reach the ledgers | 1 s | 12 s | 12 | 20 | The same shard |

### In turn with af4c072f

0.3.0 is `af4c072f`. 0.4.0 is `38537cda` in the first run, and `904374fb` in the others; in the third a generator stalled during the takeover. The targets are scaled to the short cuts, and a share of under 0.01% is shown as 0.

| | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Missed, %: with both regions up | 0; 0; 0.36 | 0; 0; 0 | none: met |
| In the takeover | 4.1; 0; 6.3 | 0; 0; 0 | none: met |
| Alone | 0.29; 0; 4 | 0; 0; 0 | none: met |
| Alone, with little skew | 11; 3.2; 9.9 | 6.2; 0; 0 | none: **missed** in one |
| Alone, less a machine | 2.2; 1; 0.54 | 0; 0; 0.26 | none: **missed** in one |
| In the return | 1.9; 0.45; 3.2 | 0; 0; 0 | none: met |
| Write p99, ms: in the drain | 111; 90; 208 | 83; 159; 115 | 1.5 x steady: not shown |
| In the takeover | 729; 528; 844 | 412; 508; 1,057 | 2 x steady: **missed** |
| 2.3 million events drain, s | 28; 16; 36 | 24; 20; 29 | 11: **missed** |
| All tenants are writable, s | 4.4; 4.6; 4.7 | 4.5; 4.6; 4.7 | 4.5: **missed** in two |
| 510,000 stranded writes reach both ledgers, s | 47; 41; 59 | 46; 22; 33 | 13: **missed** |

## Why the generators were late

We had suspected the new Go client, since its generators were 8 to 46 ms late at p99 in three steady phases, and those of `af4c072f` 2 to 5. It was their hosts.
Each of those phases had one generator whose host withheld 62 to 85% of the time that its machine wanted. Over all phases of five runs, in windows of 5 s on one machine, the two clients are alike:

| Withheld, % | 0-20 | 20-40 | 40-60 | 60-80 | 80-100 |
|---|--:|--:|--:|--:|--:|
| Late at p99, ms: `af4c072f` | 0.65 | 1.6 | 4.4 | 27 | 29 |
| The new client | 0.55 | 1.5 | 4.1 | 20 | 2,100 |
| Windows, old and new | 492, 770 | 244, 412 | 298, 413 | 187, 195 | 11, 42 |

One generator sends an eighth of the requests, so one such host decides every merged p99.

## What stands in the way

The peak takes 14 times the limit's cores, and its median write three to four times the limit's wait.

- **Batches are small.** The peak is spread over 24 nodes and eight clients, so a node gets two to ten requests a packet. The cluster pays 48 µs for a request, where saturated cores take 15.
  A leader still has 5,000 packets a second, and the network is a fifth of every machine's time. Fewer packets mean longer waits: [that curve is flat](../decisions/one-rule-for-gaps.md).
- **One thread is cheaper, and a full machine cannot have it.** With one, the peak took 13.9 cores (`f96d6364`), but a full leader's writes waited for seconds. With three on full machines it takes 15 to 16, and a leader's threads again wait 1.2 s in each second.
- **A write costs what it did,** 120 µs on six copies. [No redesign of the store that we bounded](../decisions/what-a-copy-costs.md) gains over 5%.
- **These hosts decide the p99.** It was 163, 42 and 287 ms in three runs of `af4c072f`. A smaller difference needs machines with cores of their own.
- **With little skew a lone region is 80% full,** so it refuses reads as soon as one host withholds a quarter of a follower's time.
