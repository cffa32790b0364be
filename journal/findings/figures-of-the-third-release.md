# Figures up to the third release

2027-01-10

This was the manual's page on performance at 0.3.0. [Today's](../../docs/reference/performance.md) has only what was measured again.

**Homeport holds the peak, and six times its writes on larger machines, while both regions are up. It misses most of its targets for latency, processor time and the worst day.**
The peak is 25,000 writes and 300,000 reads a second, on 60 million orders of 40,000 tenants.

Runs have fsync, TLS and authentication, and 70 ms between the regions. Those of `homeport bench` check every answer, and none below had a wrong
answer or a lost write. Commas part the runs, so a lone figure is one run. The machines are virtual, and vary twofold in speed, so compare only within a row.
[benchmark.md](../../docs/development/benchmark.md) says how to run each command and [workload](../../benchmarks/workloads).

| Machines | |
|---|---|
| Small | 2 x 12 of 2 cores and 8 GiB, whose network is a tunnel that takes their own cores. Eight generator processes |
| Large | 2 x 12 of 8 cores and 32 GiB, likewise. Ten generator processes |
| One | 32 cores, for one cell a region and the generator. *Crowded* means that other work ran there |

## The main job

`peak-and-twice.json` on the small machines, in turn with `ddda5ad`. [The journal](../../journal/findings/the-peak-on-small-machines.md#three-runs-in-turn) says why targets are missed.

| | Target | `312544d2` | `ddda5ad` | |
|---|---|---|---|---|
| The peak: missed | none | none in three runs | none | met |
| Write p99; read p99, ms | half | 88, 87, 55; 24, 28, 25 | 48, 68, 54; 24, 32, 24 | **missed** |
| Server cores | 0.7 x | 18.8, 20.1, 20.0 | 18.3, 19.8, 19.2 | **missed** |
| Twice the peak: missed; write p99, s | none; half | 0, 1.2, 0.09%; 0.6, 3.1, 0.5 | 1.2, 4.6, 4.0%; 2.6, 2.6, 3.6 | **missed** |
| Disk a node, just loaded, GiB | 5.6 | 6.5 | 5.0, with less free | **missed** |
| Loading, s | no longer | 156 | 135, 150 | **missed** |
| One region with a machine down (`survivor.json`): write p99 over steady | 2 x | 885 over 116 ms; 22% missed | 1,655 over 81 ms; 22% | **missed** |

**One region of these machines does not hold the peak alone:** with all twelve up, it refused 10% of `survivor.json`, and `ddda5ad` 11%.
The generators took 9 cores at the peak, and 11 for `ddda5ad`. Those of its third run were late at twice the peak.

The next table is of one machine, beside release 0.1.0, which is `59cbc9ed`. `cell` is `benchmarks/cell/run`, and `interfaces` is `go run ./benchmarks/interfaces`.
The host was busy in the later runs of gets, lists and writes. [The journal](../../journal/decisions/smaller-batches-of-reads.md#the-targets-on-one-machine-that-are-still-missed) has the reasons.

| | Target | Measured | 0.1.0 | | Command; commit, unless `b935b9e5` |
|---|---|---|---|---|---|
| The whole peak: write p99, ms | half | 12.2, 13.0, 13.2 | 19.1, 32.8, 26.0 | **missed** in two | `cell -seconds 12 peak` |
| Its server cores | half | 12.3, 11.9, 12.1 | 11.4, 11.0, 10.3 | **missed** | The same |
| CPU for a get, µs | 4 | 7.4, 12.1, 13.6 | 8.8, 20.7, 19.0 | **missed** | `cell -tenants 10000 -records 400000 -seconds 4 -rate 600000 get` |
| For a list of 20 | 50 | 78, 104, 111 | 84, 141, 150 | **missed** | The same, with `-rate 60000 list` |
| For a write, on six copies | 65 | 71, 106, 108 | 114 | **missed** | `cell -tenants 10000 -records 200000 threads` |
| Writes with 8 threads, over 2 | 2.5 x | 1.5 x | | **missed** | `cell threads`; `86856c66` |
| HTTP gets at a node, thousands a second | 2.5 x | 90, 70, 81 | 31, 23, 23 | met | `interfaces -only '^get 400 B, HTTP$'` |
| Bytes written for each overwritten | 2 | 2.17, 2.04, 2.27, crowded | 3.76, 3.93, 3.92 | **missed** | `scripts/bytes`; `0a3757d6` |
| Data ten times memory: cores, over data that fits | 1.5 x | 1.55 x, crowded | | **missed** | [`from-disk.json`](../../journal/decisions/reads-from-the-disk.md#results); `3329e33a` |
| CPU beside PostgreSQL | 0.25 | 0.74, 0.71, 0.75, crowded | 0.74, 0.75, 0.76 | **missed** | `benchmarks/compare/run -rounds 3 -trials traffic` |
| Import; restore, thousands of records a second | 3 x | 172, 185, 188; 131, 137, 139 | 45, 46, 46; 36, 33, 36 | met | `interfaces -only 'import orders'` |

## The worst day

`worst-day-in-turn.json` ran once, at the peak on the small machines. Nearly all that it missed were reads, refused as `overloaded`. [The journal](../../journal/findings/the-worst-day-at-full-size.md) says where its time goes.
The other workloads ran on one machine, with `scripts/pinned`.

| | Target | Measured | | Commit; workload |
|---|---|---|---|---|
| 30 million events drain | 150 s | 9.9 million in 105 s | **missed** | `9920d66c` with `e40a4879` and `aad8fe1e`; `worst-day-in-turn` |
| Write p99 meanwhile, over steady | 1.5 x | 148 over 80 ms, with 0.3% of requests missed | **missed** | The same |
| A takeover: the survivor's own write p99, over steady | 2 x | 14 x, with 6.3% of requests missed | **missed** | The same |
| 10.6 million stranded writes reach both ledgers; missed | 150 s; none | 10.8 million in 251 s, two thirds of them after the load had ended; 4.8% | **missed** | The same |
| Stranded writes replayed a second | 25,000 | 3,400; 42,000 with no load | **missed** | The same, and then `stranded replay --all` |
| A region returns, on six cores: missed | none | none, on a RAM disk | met | `2376a174`; `region-returns` |
| Lag on a healthy link, under a flood | 2 s | 0.34, 0.24, 0.16 s | met | `9920d66c`; `outrun-link` at 50 Mbit/s |
| One shard mirrors | 80 MB/s | 107 MB/s | met | `74795834`; `one-shard-mirrors` |
| One shard re-seeds | 50 MB/s | 55, 85, 82 MB/s | met | `9920d66c`; `reseed` |
| A region dies: all are writable, of 10,000 tenants a cell; of 400,000 | 4.5 s | 4.1; 4.1 s | met | `74795834`, `cell-deaths`; `2376a174`, `many-tenants-fail-over` |
| Failback of 200,000 tenants | 10 s | 4.6, 4.5 s | met | `2376a174`; `many-tenants-fail-over` |
| A machine dies; freezes: the longest write | 1.5 s | 0.83, 0.83, 0.71; 0.72, 0.83, 0.71 s | met | `9920d66c`; `cell-deaths` |

## Growth

`grown.json` has 200,000 tenants, 150,000 writes and 1.5 million reads a second, and 100 million records. The first three rows are of the large machines;
[the journal](../../journal/findings/six-times-the-load.md) has each run. `growth` is `benchmarks/growth/run`, on one machine.

| | Target | Measured | | Commit; command |
|---|---|---|---|---|
| Missed; write p99, over that at a sixth of the rates | none; 2 x | None at its peak, 0.45% with a region dead, and 3.3% on its return; 120 over 32 ms | **missed** | `25bedfdd`; `grown.json` |
| Writes a second of four cells, over one | 3.4 x | 339,000 over 85,000 | met | `25bedfdd`; `cells.json` |
| Write p99 beside a tenant of 20 million records and 15,000 writes a second | 1.3 x | 815 ms for 45 s, and then 57; 120 with it idle | **missed** | `25bedfdd`; `grown-giant.json` |
| The busiest of 16 cells, over the mean | 1.25 x | By arithmetic, it ends with only its busiest shard | not measured | `TestZipfTrafficIsEvenedAndThenNothingMoves` |
| Backup and verify of 20 million busy records | 256 MiB | 81 MiB, with small documents | met | `660fe978`; `NODES=1 BYTES=100 FOR=70 growth archive` |
| A shard splits: the longest write | 1 s | Shards do not split | **missed** | |
| From 3 nodes to 12: records moved a second; write p99 | 100,000; 1.5 x | 140,000; 2.3 x | **missed** | `34390d5f`; `growth add` |

[deploy.md](../../docs/operations/deploy.md#sizing) turns these into machines. After an outage of 15 hours, a billion records would re-seed in about an hour, [by arithmetic](../../journal/decisions/a-long-outage.md#fifteen-hours-by-arithmetic).

## Other figures

These are of one machine. [Earlier runs](../../journal/findings/figures-of-the-first-release.md) cover gateways and more faults.

**The change feed.** At the peak a consumer has a write 124 to 133 ms after it was sent, and 167 to 184 ms at p99. The servers use 0.96 to 1.08 of their usual cores.
A first copy of 800,000 records takes 5 s, or 1 s in eight partitions (`e0e67321`; `cell -records 800000 -seconds 7 -consumers N feed`).

**An order of 40 lines,** as one commit of adds to a merchant in East. An add rewrites its whole record, so keep counters in small ones.
These are medians of three runs (`2a702100`; `cell -tenants 100 -records 1000 -seconds 3 orders`).

| A stock record | Orders a second from East; from West | Their p99, ms |
|---|---|---|
| 200 bytes | 1,969; 107 | 8.6; 87 |
| 5 KB | 309; 81 | 43; 122 |
| 100 KB | 12; 2.7 | 932; 4,736 |
