# The brief's day on the fourth release

2027-01-10

## Questions for separate machines

One machine of 32 cores cannot hold 60 million records six times over, and has neither packets nor a disk for each node. So these need 2 x 12 machines of two cores:

1. Does all of `brief-day.json` end with no wrong answer, no miss and a failback? The newer paces of drains and rejoins have met only short cuts.
2. Do a node's disk and memory level off in over an hour of the peak?
3. Is every acknowledged write there after a real loss of power, which drops what was not synced?

The machines and the method are those of [Where the time goes](where-the-time-goes.md), which also has the limits.

## The day on `09e76b8f`

It ran once. No answer was wrong, no write was lost, and no alarm was false. The failback succeeded, and `verify` then took 38 s.
[The report](../../benchmarks/results/2027-01-10/brief-day-09e76b8f.report.json) has the rest. The last four columns are shares of the machines' time, for leaders; followers. The disk had 1% at most.

| Phase | Write p50; p99, ms | Read p50; p99 | Missed | Cores | Node | Network | Withheld | Idle |
|---|---|---|--:|--:|---|---|---|---|
| Steady | 20; 96 | 7; 55 | none | 16.9 | 37; 34 | 24; 18 | 6; 17 | 32; 30 |
| A machine dies | 19; 59 | 8; 66 | none | 17.6 | | | | |
| The cut | 16; 81 | 7; 70 | none | 17.2 | 36; 36 | 20; 19 | 9; 13 | 34; 32 |
| The drain | 33; 346 | 8; 82 | 0.0001% | 23.0 | 49; 47 | 24; 20 | 7; 11 | 20; 21 |
| The takeover | 37; 432 | 11; 242 | 0.0001% | 11.9 | 53; 48 | 22; 15 | 6; 18 | 18; 18 |
| Alone | 26; 147 | 9; 159 | none | 11.4 | 52; 45 | 22; 14 | 7; 21 | 19; 18 |
| With little skew | 35; 1,028 | 23; 1,028 | **14.5%** | 14.3 | 61; 59 | 20; 13 | 7; 13 | 13; 14 |
| Less a machine | 28; 252 | 10; 324 | **0.23%** | 12.1 | 56; 51 | 20; 16 | 6; 16 | 17; 17 |
| The return, in West | 35; 569 | 9; 176 | **0.12%** | 20.3 | 55; 51 | 22; 17 | 8; 13 | 15; 19 |

| Seen | Done |
|---|---|
| 27 million events drained in 195 s. The cell of the busiest shard then went on alone at 17,000 a second, and had not ended at the second cut | [Backlogs have deadlines](../decisions/backlogs-have-deadlines.md) |
| Meanwhile writes queued behind the drain at leaders whose loop was 80 to 90% busy | The same: a drain follows its leader's idle time |
| Both ledgers had 2.55 million writes after 130 s. The last 45 s went on a tenth of them | The same |
| With little skew, a follower served half as many reads while it refused some as while it refused none | [An overload of cold reads](../decisions/an-overload-of-cold-reads.md) |
| With a machine down, read p99 was 120 ms although the other follower had time | [Reads leave an overdue replica](../decisions/reads-leave-an-overdue-replica.md) |
| Whole cells changed leader 80 times in 22 minutes, as their hosts changed | Nothing |

With no load, a replay of that whole ledger took 54 s. It made 790,000 writes again, and left open the 1.76 million that it refused. The peak had by then run over those records for another 25 minutes.

## The day on `ce91dc63`

It ran once, on the same machines, with the remedies above. No answer was wrong, no write was lost, and no alarm was false. **But the failback was refused,** since East was still rejoining 155 s after its return.
`verify` took 39 s. [The report](../../benchmarks/results/2027-01-10/brief-day-ce91dc63.report.json) has the rest. The hosts differed between the two days, so a difference between the tables is no proof of a gain or a loss.

| Phase | Write p50; p99, ms | Read p50; p99 | Missed | Cores | Node | Network | Withheld | Idle |
|---|---|---|--:|--:|---|---|---|---|
| Steady | 21; 154 | 8; 63 | none | 15.6 | 40; 29 | 25; 17 | 5; 19 | 29; 35 |
| A machine dies | 21; 150 | 7; 58 | none | 15.7 | | | | |
| The cut | 19; 121 | 8; 74 | none | 16.4 | 39; 32 | 21; 17 | 9; 18 | 31; 33 |
| The drain | 33; 299 | 11; 103 | none | 22.5 | 50; 46 | 22; 17 | 8; 17 | 19; 19 |
| The takeover | 18; 184 | 9; 88 | none | 11.9 | 46; 47 | 22; 18 | 3; 11 | 28; 23 |
| Alone | 19; 109 | 9; 165 | none | 11.5 | 49; 47 | 22; 17 | 1; 14 | 27; 22 |
| With little skew | 32; 187 | 21; 868 | **8.2%** | 14.8 | 61; 61 | 18; 15 | 6; 12 | 15; 12 |
| Less a machine | 22; 113 | 11; 252 | **0.23%** | 12.0 | 53; 54 | 21; 15 | 3; 13 | 22; 17 |
| The return, in West | 25; 141 | 13; 170 | 0.007% | 19.9 | 53; 53 | 22; 16 | 3; 15 | 21; 16 |

The drain of 29.7 million events ended after 282 s, which is its deadline. The rejoin took 196 s, and not the 85 to 100 that we had expected.

**Why the rejoin was slow.** West had 6 million events for East. Five million went in 75 s. The rest went at an even 9,000 a second, while East's machines were half idle and West's leaders a quarter.
That is about the floor of `SendingPace`, 10,000, which holds while reads queue at *any* node of the sender's cell. One follower in the busiest cell had 22% withheld, and was 7% idle.
We infer that it held its leader to the floor; the pace was not recorded. That rule is the same on `09e76b8f`, where the failback passed.

**Not mended.** Sending takes the leader's time and no follower's, so its pace should follow the leader alone. And the deadlines bind only the receiver. Either change needs the whole day run again.

**The steady p99 is one leader's.** It was 10% idle, and the other seven 25 to 40%. Whole cells changed leader about 120 times, the load included.

## An hour of the peak

The cluster of `09e76b8f` then served the peak for 16 more minutes, with no wrong answer. West's nodes had run since the load, but for the one that the day kills. These are their medians and their most, in GiB.

| Minutes since the day began | 0 | 5 | 22 | 36 | 48 | 53 | 59 |
|---|---|---|---|---|---|---|---|
| Disk | 6.2, 6.2 | 6.5, 7.1 | 6.9, 7.1 | 7.6, 8.1 | 7.9, 8.1 | 8.1, 8.1 | 8.1, 8.4 |
| Memory of the process | 1.8, 1.9 | 2.3, 2.7 | 2.3, 2.6 | 2.5, 2.6 | 2.5, 2.7 | 2.5, 2.7 | 2.5, 2.7 |

Memory levels off. The disk grew by 0.7 GiB with the ledger, and by 0.5 in the 23 minutes after. An hour is too short to show that it stops, since logs are kept for a day while there is room.
The peak then took 19 cores, where it had taken 17. We do not know whether that is the older store, the ledger or the hosts.

## Losses of power

The machines' power was cut under the peak, so that they dropped what they had not synced, and `/dev/shm` was emptied. The disks that can do so hold 8 GiB, so the runs had 8 million orders.

| Lost its power | What followed, on `465cf5cf` |
|---|---|
| Three machines, one at a time, for 6 s | Nothing was missed |
| All of West, for a second | It went on by itself. Its writes waited 4 s, and 0.001% were missed |
| All of East, for 15 s | West took over in 4.5 s. East rejoined in 14 s, with 802 writes in the ledger |

[The audit](../../benchmarks/results/2027-01-10/power-465cf5cf.report.json) found no wrong answer and no lost write.

An earlier run, on `465203f0`, also cut the power of everything. Both regions waited for `homeport recover`, as the manual says, and that took 16 s. No answer was wrong, but **that run has no audit.**
The generator repeats each write whose outcome is unknown, and such repeats are refused for 80 minutes after a recovery. `homeport vouch region` would have ended that.

## Not measured

**984 nodes on one machine gave no figure.** `homeport local` allows 150 a region, so we widened its ports in a copy, and started all at once with two threads and 256 MiB each.
Neither `af4c072f` nor `ce91dc63` was up after 210 s, with all 32 cores busy. We did not trace that, and nodes of the first may still have run beside the second.

The comparison with PostgreSQL and Valkey, `grown.json`, a giant tenant and growth from 3 nodes to 12 were not run on this release.
