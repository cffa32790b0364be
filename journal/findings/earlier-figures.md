# Earlier figures

2027-01-05

**Superseded** by [performance.md](../../docs/reference/performance.md), from which this page was moved.

All that follows is from before the present store, and is judged against the looser targets of that time. It was measured on `18b32cc` unless it says otherwise, with four-core load machines.
† marks a run in which 1% of operations left more than 9 ms late. The reports are in the history, under `benchmarks/results` at `2984541`.

## The peak, earlier

`peak`, for 600 s. Runs 1 to 3 were disturbed in their first two minutes by a copying of files to every machine. So it was run again, on
`01e2de9`. **Runs 4 and 5 had the better conditions:** the servers of runs 2 and 3, but not those of run 1, which were the slowest, and the quietest eight of 24 load machines.

| Run | Write p50 / p99 / p99.9, ms | Worst 10 s | Read p50 / p99 / p99.9, ms | Worst 10 s | Generator late, p99 | Server cores busy |
|---|---|---|---|---|---|---|
| 1 | 9.2 / 33.8 / 70 | 122 | 4.2 / 15.0 / 28 | 39 | 2.8 | 18.4 |
| 2 † | 9.4 / 42.0 / 112 | 138 | 4.7 / 32.1 / 107 | 134 | 14.2 | 18.0 |
| 3 | 8.3 / 26.6 / 50 | 70 | 4.2 / 15.7 / 32 | 37 | 4.2 | 17.3 |
| 4 | 6.6 / 18.1 / 30 | 25 | 3.4 / 11.7 / 21 | 16 | 2.1 | 17.0 |
| 5 | 6.2 / 17.7 / 30 | 27 | 3.4 / 10.05 / 19 | 19 | 1.0 | 16.8 |

`2e9b7ee`, before [checkpoints](../decisions/no-memtable.md) and [one leader a cell](../decisions/one-leader-a-cell.md), gave 28.5, 30.1 and 40.5 ms on 21 cores, on other
machines. So the cores have surely fallen; the gain in latency shows only in comparisons on the same machines, which the journal has. `baseline` (a494cd3) cannot hold
the full size on these disks. With 8 million records its write p50 and p99 were 17 and 60 ms, on 21 cores.

## The earlier targets

| Target | Must | Aim | Measured, run by run | Workload | |
|---|---|---|---|---|---|
| Write p99 | 20 ms | 10 ms | 33.8, 42.0†, 26.6; 18.1, 17.7 ms | `peak` | **missed in 3 of 5** |
| Local read p99 | 10 ms | 5 ms | 15.0, 32.1†, 15.7; 11.7, 10.05 ms | `peak` | **missed** |
| Far write p99 | 100 ms | 90 ms | 116, 122†, 103; 93, 92 ms | `peak` | **missed in 3 of 5** |
| Lag p99 | 100 ms | 65 ms | 75, 72†, 67; 61, 60 ms | `peak` | met |
| A far read with a token, p99 | 100 ms | 65 ms | 67, 70†, 59; 55, 55 ms | `peak` | met |
| A cell's leader stalls: the longest write, far ones too | 3 s | 1.5 s | 1.5, 1.5†, 1.4† s | `machine-dies` | met |
| It dies | 3 s | 1.5 s | 1.9†, 2.8†, 2.9† s | `machine-dies` | met, but see below |
| A wiped machine's copies are rebuilt | 300 s | 120 s | 151, 120†, 257† s, by its log | `disk-lost` | met |
| 30 million events drain | 300 s | 120 s | 363, 299†, 286 s | `cut-and-drain` | **missed in 1 of 3** |
| Write p99 in the drain, over steady | 2 x | 1.5 x | 2.6, 1.6†, 1.6 x | `cut-and-drain` | **missed in 1 of 3** |
| Read p99 in the drain, over steady | 2 x | 1.5 x | 1.8, 1.1†, 1.8 x | `cut-and-drain` | met |
| A dead region's 20,000 tenants are writable | 15 s | 10 s | 6.3, 6.6, 6.4 s | `region-dies` | aim met |
| The survivor's write p99, over steady | 2 x | 1.5 x | 1.7, 1.0†, 1.8† x | `region-dies` | met |
| The survivor's read p99, over steady | 2 x | 1.5 x | 1.0, 0.9†, 3.1† x | `region-dies` | **missed in 1 of 3** |
| 2.38 million stranded writes are in both ledgers | 180 s | 60 s | 118, 133, 118 s | `stale-return` | met |
| Failback of 20,000 tenants; a tenant's pause at p99 | 60 s; 2 s | 20 s; 250 ms | 0.4, 0.4, 0.5 s; 245, 183, 274 ms | `stale-return` | met |
| One tenant takes a third: the others' write p99 | 2 x | 1.2 x | 0.9†, 1.7†, 21† x | `hot-tenant` | **missed in 1 of 3** |
| And their read p99 | 2 x | 1.2 x | 0.7†, 2.1†, 25† x | `hot-tenant` | **missed in 2 of 3** |
| Three times the peak is shed; the last refusal after it | 10 s | 5 s | 2.7†, 0.1†, 7.2†% shed as `overloaded`; 1, 0, 2 s | `overload` | **not shown**: see below |
| Memory a core | 3 GiB | 2 GiB | 1.8 to 2.1 GiB | all | met |

## The earlier misses

**Latency at the peak.** Homeport takes 0.7 of a machine's two cores, and its virtual network and disk about as much again. A bare ping takes 3 to 8 ms at p99,
more when the hosts are busy; a write needs two such round trips and a disk, and waits up to 2 ms for each of two batches. The slowest percent belongs to the cells
whose hosts are busiest. A read waits up to 3 ms for its batch, and some wait for the disk. [The journal](../decisions/one-leader-a-cell.md) has what was tried:
shorter gaps, priorities, more threads and fewer.

**The drain** then yielded to clients down to the pace that would end it in 250 s; it now has [a share of each round](../decisions/a-share-of-each-round.md). On the slowest set of machines that pace hurt clients and still was not kept; we did not find
out which stream fell behind, or why. No disk filled: East's held up to 5.4 GiB at the heal and 5.7 at their fullest, of 7.8.

**The hot tenant** was served whole, but for 0.001% in one run. All its traffic comes from one load machine, which ran 49 and 942 ms late in the runs that missed.
The survivor's reads missed in such a run too. We take these for the load machines' misses, but have not shown it.

**Overload.** The load machines could not send three times the peak, and fell 7 to 9 s behind. The servers answered 860,000 to 950,000 operations a second and refused the rest.
Latency after it counts the generator's own backlog, and took up to 15 s to be normal. On `2e9b7ee`, with 6% shed, it was normal within 10 s.

**Refusals around a fault** passed the 0.01% that a figure may have in two places: 0.5 to 0.7% of the 30 s around a region's death, nearly all `overloaded`, and 0.15 to 0.5% of
the same 30 s in `stale-return`. In the third `disk-lost`, one write took 3.3 s.

![The peak, run 4](../images/peak.svg)
![A machine stalls, and another dies; run 1](../images/machine-dies.svg)
![A 20-minute cut, and the drain; run 3](../images/cut-and-drain.svg)
![A region dies; run 1](../images/region-dies.svg)
![A region returns with three minutes of unreplicated writes; run 1](../images/stale-return.svg)

## Other shapes

These are from `2e9b7ee`, and were not run again at full size. [On one machine](#other-shapes-on-one-machine) they were.

| One run each | Write p50 / p99, ms | Read p99, ms | Server cores |
|---|---|---|---|
| No skew (`uniform`, 150 s) | 13.8 / 51 | 20 | 25.8 |
| A near-idle `night` | 4.0 / 6.5 | 3.6 | 0.8 |
| `contended` conditional updates | 6.1 / 17.3 | 10.8 | 17.2 |
| `large-documents` of about 16 KB, 600 writes and 7,500 reads a second, 120 s | 3.9 / 9.2 | 4.5 | 6.6 |
| `bulk-import`: 100,000 records a second in commits of 500, beside the peak's reads | 24 / 207 | 13.6 | 20.1 |
| The peak for 90 s on 2 x 6 four-core machines, with half the records, since they have half the disks | 7.6 / 18.2 | 7.9 | 19.4 |

Fewer, larger machines do better on the same 48 cores: a burst has more cores to spread over, and a cell's packets carry twice as much.

## Growth

| | Must | Aim | Measured, once |
|---|---|---|---|
| Load held a core, on 4 times the machines, tenants and traffic | 75% | 90% | 102% by CPU, with nothing missed; but with 1.8 times the tenants, and write p99 68 ms† |
| Idle cost and connections a node, 24 to 200 machines | 2 x | flat | The median node: 1.4 and 1.7% of a core, 21 and 19 connections. Met, but the busiest, which serve the directory, went from 37 connections to 215 |

On `01e2de9`, 96 two-core machines with 192 shards served 100,000 writes and 1.2 million reads a second for 60 s, on 66.5 cores, where 24 take 17 for a quarter of that.
They held 72,000 tenants and 108 million records: the peak's workload with 18,000 tenants, at `--scale 4`, from 16 load machines. **Loading all 240 million records was given up,**
at 450,000 a second with the servers mostly idle. That is no faster than 24 machines load, and we do not know why.

On 200 one-core machines, at commit `144c175`, which also gave the idle figures, `homeport record --for 75s --rate 1000 --tenants 400` ran through a cut, a power loss in all of East, its
takeover and its return: 76,754 calls, 1,417 writes stranded, none lost, no violation.
[What a node pays for size](../findings/what-a-node-pays-for-size.md) has 300 nodes on one machine, and what 1,000 would need.

## On one machine

`make compare ROUNDS=3`, about 35 minutes. Commit `63d2b5c` on a quiet 32-core AMD EPYC virtual machine. Each system's servers have the same
8 cores, with fsync, TLS and authentication; [benchmark.md](../../docs/development/benchmark.md#the-comparison) says what PostgreSQL 15 is spared, and what *grouped* is.
The rounds were run back to back as three calls of `benchmarks/compare/run -rounds 1 -baseline BUILD_OF_a494cd3`, in each of which the systems take turns at every trial.
Figures are the median of the three, with the range; no round was left out. No answer was wrong and no write lost. The causes given below come from the journal: these rounds were not profiled.

| | Homeport | `baseline` | PostgreSQL | PostgreSQL, grouped |
|---|---|---|---|---|
| Server CPU at a tenth of the peak, µs an operation | 65 (62-70) | 183 (178-193) | 153 (144-171) | 139 (138-151) |
| Write p99 meanwhile, ms | 6.0 (5.6-7.3) | 20.6 (18.6-36.9) | 16.5 (11.6-27.3) | 9.8 (7.3-11.6) |
| Read p99 meanwhile, ms | 4.1 (3.9-5.4) | 9.0 (7.6-15.9) | 4.5 (3.5-5.5) | 3.3 (3.3-3.8) |
| One tenant's writes a second | 46,400 (45,100-46,800) | 29,700 (27,800-33,400) | 1,090 (1,010-1,120) | 12,300 (10,900-12,400) |
| Backlog drained a second | 273,000 (195,000-275,000) | 110,000 (91,400-118,000) | 29,200 (24,100-30,600) | 36,800 (35,500-37,800) |

| Ratio of medians, with the rounds' range | Must | Aim | Over PostgreSQL | | Over grouped | Over `baseline` |
|---|---|---|---|---|---|---|
| Server CPU | 0.5 | 0.25 | 0.43 (0.41-0.43) | must met; **aim missed** | 0.47 (0.45-0.47) | 0.36 (0.35-0.36) |
| One tenant's writes | 10 | 30 | 43 (41-46) | must and aim met | 3.8 (3.6-4.3), **which would be a miss** | 1.6 (1.3-1.7) |
| Backlog drained | 5 | 15 | 9.4 (6.7-11.4) | must met; **aim missed** | 7.4 (5.3-7.7) | 2.5 (2.1-2.5) |

Each verdict holds in every round. Grouped PostgreSQL had the lower read p99 in all three.

**CPU meets its must narrowly.** The margin is 11 µs, about a third of a core, and 4 µs against grouped. For no system does the meter count the kernel's own threads, and
[one of our changes](../decisions/waking-up.md) may have left more than that to them. The figure was 0.69 on `20e29d9`; since then the store has
[lost its memtable](../decisions/no-memtable.md), a cell has [one leader](../decisions/one-leader-a-cell.md), and [reads](../findings/what-a-read-costs.md) touch less memory.
As for the aim: at this load a round of Raft holds only a few writes, so each pays for much of a sync and its packets, and it is applied to six copies
where PostgreSQL has four. Three milliseconds between Raft's packets took off 16% in one earlier run, and was turned down because it added half
to the write p99. Keeping the store's iterators open gained nothing, nor did [gRPC between nodes](../decisions/transport.md).

**One tenant** is far ahead of a transaction for each write, but less than four times ahead of a client that groups them. All its writes pass through one shard's leader.

**The drain** was 4.2 times PostgreSQL's on `20e29d9`. A key for each run of log entries, checkpoints and a quicker start
[raised it](../decisions/draining-a-backlog.md). It misses the aim because each event is applied to three copies on the same eight cores, and because 800,000 events
last only 2.9 to 4.1 s, which include reconnecting and a pace that starts low to spare clients. Larger batches when behind were not tried: they would hold the loop for longer.
Ungrouped PostgreSQL took fewer writes during the cut, so its rate is that of a smaller backlog, 455,000 to 517,000 events.

**Plain HTTP**, with 128 connections of wrk to one node, flat out. CPU is that of all the servers. No request failed.

| | A second | p99, ms | µs of CPU each |
|---|---|---|---|
| GET | 71,400 (69,600-72,100) | 6.8 (6.7-7.6) | 60 (60-60) |
| PUT | 20,200 (20,000-20,600) | 11.2 (10.6-11.3) | 195 (190-197) |

`5dc6f8e` gave 62,400 GETs and 16,700 PUTs, and ratios over PostgreSQL of 0.45, 42 and 8.2. It was not run in turn with this commit, and the unchanged `baseline` and PostgreSQL
were mostly slower then too, so the difference may be that of the machines.

## Other shapes on one machine

`make bench WORKLOAD=FILE`, at a tenth of the full size on all 32 cores, with each shape's phase cut to 20 s and all but the last run on one load of records.
`2e9b7ee` and `1de055a` took turns, three times each. No answer was wrong and no request failed.

| | Write p99, ms: `2e9b7ee` | `1de055a` | Read p99, ms: `2e9b7ee` | `1de055a` | Server cores: `2e9b7ee` | `1de055a` |
|---|---|---|---|---|---|---|
| `peak` | 10.5, 113, 110 | 6.8, 6.5, 6.8 | 4.6, 6.6, 7.2 | 4.2, 3.8, 3.9 | 5.3-8.1 | 2.2-2.5 |
| `uniform` | 8.4, 45, 10.3 | 10.2, 6.7, 8.3 | 6.0, 6.1, 6.2 | 4.9, 3.9, 4.2 | 6.5-6.7 | 2.4-2.7 |
| `contended` | 5.5, 10.0, 7.4 | 9.0, 9.5, 10.1 | 3.7, 4.9, 4.1 | 4.8, 4.1, 4.5 | 3.5-4.5 | 2.3-2.5 |
| `bulk-import` | 99, 95, 94 | 166, 144, 140 | 9.7, 9.6, 9.2 | 6.9, 6.4, 8.0 | 2.4-2.7 | 1.7-2.0 |
| `night`, at its full rates | 6.9, 5.1, 4.7 | 3.8, 4.8, 4.8 | 1.7, 1.6, 1.9 | 1.8, 1.4, 2.5 | 0.8-1.1 | 0.4-0.5 |
| `large-documents` | 95, 144, 116 | 5.2, 7.1, 21.9 | 11.8, 12.9, 12.5 | 3.0, 3.4, 5.4 | 2.8-4.6 | 0.7-0.9 |

`peak` and `large-documents` begin just after their records are loaded, which probably flatters the newer commit: the older had more compaction left to do.
Contended writes may be a little slower. Bulk commits surely were, and that has [since been mended](../decisions/admission.md): in a later trial their p99 fell from 113-121 ms to 27-36.
