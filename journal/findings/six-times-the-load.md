# Six times the load

**The question.** Do 2 x 12 machines of 8 cores hold 150,000 writes and 1.5 million reads a second of 200,000 tenants, through a machine's death and a region's?
Do the neighbours of a tenant with 20 million records notice it, and do four cells write four times what one does?
The servers and generators of that load need about 100 cores, so one machine of 32 cannot say.

**The answer: two regions hold it, and one alone does not.** The servers were `25bedfdd`, with 32 GiB of memory and 24 GB of disk each,
and 48 shards. Ten machines of 8 cores made the load. The disks took 100 million records, a tenth of the target, so all data
fitted in memory. No run in these tables had a wrong answer or a lost write. [The reports](../../benchmarks/results/2027-01-08) are kept.

| `grown.json` | Missed, in two runs | Write p99, ms | The generators' delay at p99, ms | Server cores |
|---|---|---|---|---|
| A sixth of the rates | none; none | 34; 32 | 2; 2 | 32; 32 |
| The peak | none; none | 141; 120 | **102**; 7 | 76; 79 |
| A machine dies | 4 writes; 2 | 242; 150 | **199**; 12 | 74; 76 |
| East dies | 0.02%; 0.45% | not known | **15,000; 20,000** | 53; 51 |
| East returns | 0.13%; 3.3% | not known | **56,000; 41,000** | 69; 64 |

All tenants were writable 4.3 and 4.5 s after the death. Lag was normal 85 s after the return in the first run. In the second, 2.4 million
events waited until the load had ended, and 38 million reads were checked only by their checksums. A failback of 100,000 tenants, with no load, took 1.2 and 1.3 s.

## Why one region is not enough

**Probably one leader's loop.** At the peak the busiest leader took 26,000 writes a second, and its loop used 0.83 of a core, on a machine that was 44% idle.
Alone, that cell gets twice the writes, and then sends a backlog too. In the first run it refused 243,000 commits, and the other nodes that we asked under 200 each.
[A second loop](../decisions/what-is-left-in-a-write.md) would gain 1.4 times at most. More, smaller machines should do better than these, but were not tried.
But most of that run's refusals came in the drain, so they may have been [bug 400](../bugs/400-a-drained-shard-held-back-the-others.md), which has since been fixed.

**Placement made the second run worse.** The giant had been loaded in between. While the cluster was idle, four of West's shards left its cell for their size,
and two went to the cell that is busiest under load, which then had 13. A shard of this size moves for load only after some minutes without a fault, and the machine died first.
We did not mend that. To judge a destination by the 20 minutes that the controller remembers would have mended this run, but not a real night.

**The generator of the busiest tenant** has 120,000 requests a second for it, which queued at one lock. Reads now seldom take that lock (`5ba94d0a`), and the second run had that change and
ten generators in place of eight. The two were not timed apart. With East dead two generators still fell behind, for a reason that we have not found. They then offered less than they should, so those rows flatter the servers.

## A giant

`grown-giant.json` ran once, just after the second run. Loading the giant took nine minutes, at 37,600 records a second, since its commits go one at a time.

| | Missed | The others' write p50; p99, ms | Server cores |
|---|---|---|---|
| With the giant idle: the second run's peak | none | 20; 120 | 79 |
| The first 45 s | 0.004% | 20; 815 | 87 |
| The next 45 s | none | 18; 57 | 83 |

So the median does not notice it, and the tail varies too much to say. The first period began under a minute after a failback, and we did not trace its tail.

**Two earlier runs with it are void.** One began while the other was still writing and reading back the same tenants, and each took the other's writes for faults.

## Four cells over one

`cells.json` on fresh clusters, once each, with 8 s at each rate. The data is small, so this leaves out compaction.

| Offered to each cell, a second | One cell: served; write p99, ms | Four cells |
|---|---|---|
| 70,000 | 69,900; 48 | 279,700; 49 |
| 85,000 | 84,900; 84 | 338,600; 120, with 2 writes missed |
| 100,000 | 60,800; 4,850 | 319,100; 4,620, with generators late |

That is 4.0 times, to within a step. Overload still lowers what is served.
