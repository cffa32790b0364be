# A busy tenant, and a slow load

2027-01-04

**The problem.** At full size, a tenant with a third of the traffic had a tenth of its writes shed, and the rest waited seconds. We took it
for the limit of a two-core leader. But the raw results show all 8,250 writes a second served for 80 s, with a p50 of 11 ms.
Then, within seconds, it fell to about 4,800 and stayed there, with the servers no busier than before.

That is what [admission](../decisions/admission.md) gives at its least: 48 writes under way, and 2,500 a second besides. Beyond its allowance a tenant was paced by
the other tenants' latency, against a *usual* that is learned only while nothing waits. Once the others are slow for any reason that holding back
writes does not cure, such as the same tenant's 100,000 reads a second, the pace falls to its floor, the line never empties, and nothing is learned again.
The admission's simulated pipeline shows the same: slow it for another reason, and a tenant at a quarter of the node's capacity waits 522 ms and loses two writes in five.

| Option | Verdict |
|---|---|
| Learn what is usual while the pace is at its floor | Not built. On a slow machine a flood would teach it that slow is usual |
| An allowance that grows with what is usual | Not built. A tenant that is busy from the start never lets it be learned |
| Move other shards' leaders, or reads, off the node | Not built. At this rate the leader used 70% of a local core and its followers 55%, so it would buy little |
| Assure small writes of 16,000 a second | Not enough: a flood fills a machine that is slower than that, and in the pipeline the others' p99 was 50 ms |
| The same, while fewer than 256 are under way | Taken. Bulk commits, and a strained store, still go by the others' comfort alone |

**On real processes the collapse did not reproduce**; commits there are too quick for the allowance to bind. Three nodes a region, a core each in the owner, at `ce1c18d`, with and without the
assurance, alternately, on a busy machine. The others wrote 2,100 a second, with a p99 of 4 to 8 ms when alone. So these runs show only what it costs.

| The one tenant | | Without | With |
|---|---|---|---|
| 8,300 writes and 80,000 reads a second, and a busy loop on each core | Missed | none | none |
| | The others' write p99, ms | 58, 50, 25 | 46, 22, 17 |
| 40,000 writes a second | All writes served a second | 24,400, 18,200, 24,300 | 14,600, 29,400, 30,800 |
| | The others' write p99, ms | 44, 67, 40 | 1,540, 50, 40 |

In the run of 1,540 ms the flooded nodes kept finding themselves slow, and handed over twelve shards in six seconds. One later run, with
[one leader a cell](../decisions/one-leader-a-cell.md) and on a machine at twice its load, missed nothing in the first case, and gave the others 494 ms in the second. A flood of five times the target is not well contained.

## The slow load

Loading ran at 400,000 records a second on 24 machines, and only 620,000 on 96. It was the generator. All its parts together loaded about 128 tenants at a time, whatever
the cluster, and a tenant's turn takes some 300 ms, much of it waiting for the other region. That number now grows with the shards. One part of sixteen, against 192 shards on one machine,
loaded 41,500, 41,300 and 40,200 records a second, which times sixteen is the figure of the 96 machines. It now loads 79,000, 78,200 and 77,300.
