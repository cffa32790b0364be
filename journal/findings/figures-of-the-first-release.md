# Figures from around the first release

2027-01-04 to 2027-01-08

**Superseded** by [performance.md](../../docs/reference/performance.md), from which this page was moved. Each run is judged against the targets of its day.

## The worst day

`worst-day.json` ran once at full size and at the peak's rates, on `153d6c16` with the drain's pace of `2376a174`. The cut lasted 19 minutes, East died 57 s after the heal, and it returned 30 s later.
**The whole audit finished, with no wrong answer and no lost write, but most targets of time were missed.** The peak alone kept these machines 90% busy, and their leaders nearly full.
[Another entry](the-worst-day-at-full-size.md) says where the time went.

| At full size | Must | Measured | |
|---|---|---|---|
| Missed in the cut and its drain | none | none | met |
| 30 million events drain | 150 s | 4.9 of 27.8 million in 57 s, so over 320 s for all | **missed** |
| Write p99 meanwhile, over steady | 1.5 x | 553 ms; 89 ms just before the heal, and 406 just after loading | **missed** |
| A region dies: all its tenants are writable | 4.5 s | 4.5 s by the status, and 4.1 by the nodes' logs | at the limit |
| The survivor's own write p99 in those 10 s | 2 x | 1,507 ms, and 4.8% of requests were missed, nearly all reads | **missed** |
| 10.6 million stranded writes are in both ledgers; missed meanwhile | 150 s; none | 12.3 million in 347 s, the last 150 without load; 1.5% | **missed** |
| Clean stranded writes replayed a second, beside the peak | 25,000 | 3,400 in the first 15 s. Live write p99 was one to three times the usual | **missed** |

While the load lasted, West filed only 11,000 stranded writes a second, so at a lasting peak it would have needed about 19 minutes. The replay was not run to its end.

These are single runs of one cell a region on a quiet machine of 32 cores, on `74795834`. All but the first had two cores for each node.

| One cell | Must | Measured | Workload | |
|---|---|---|---|---|
| What one shard mirrors over 70 ms | 80 MB/s | 107 MB/s | `one-shard-mirrors` | met |
| A machine dies; freezes: the longest write | 1.5 s | 0.65; 0.71 s | `cell-deaths` | met |
| A region dies: all its tenants are writable | 4.5 s | 4.1 s | `cell-deaths` | met |
| The survivor's own write p99 in those 10 s | 2 x | 18 ms, after 5.5 | `cell-deaths` | **missed** |

These ran side by side on one such machine, with the drain's pace of `2376a174` and their data on a RAM disk.

| One cell | Must | Measured | Workload |
|---|---|---|---|
| A region returns after two minutes, on six cores: missed | none | none, in one run | `region-returns` |
| A takeover with 400,000 tenants | 4.5 s | 4.1 and 4.1 s | `many-tenants-fail-over` |
| A failback of 200,000 | 10 s | 4.6 and 4.5 s | `many-tenants-fail-over` |

## On one machine

`benchmarks/cell/run -records 800000 -seconds 10 peak` puts the whole peak on one cell a region. These are three runs in turn on 32 cores. [Another entry](../decisions/the-write-path.md) has what each change gained.

| | Write p99, ms | Server cores |
|---|---|---|
| `aa23ff2e` | 14.1, 15.3, 16.6 | 11.2, 11.3, 12.0 |
| `59cbc9ed`, which is 0.1.0 | 31.9, 24.2, 24.7 | 11.5, 12.4, 10.9 |

## Beside PostgreSQL

`benchmarks/compare/run` at `c797469`, three rounds on a 32-core virtual machine, with 8 cores for each system's servers. [benchmark.md](../../docs/development/benchmark.md#the-comparison) says what PostgreSQL is spared. The ratios are over the better of its two forms.

| | Must | Homeport | PostgreSQL | Ratio | |
|---|---|---|---|---|---|
| Server CPU at a tenth of the peak, µs an operation | 0.35 | 70, 69, 61 | 145, 156, 147 | 0.49, 0.44, 0.41 | **missed** |
| For 10,000 updates and 120,000 gets a second | 0.5 | 32, 30, 30 | 58, 57, 57 | 0.56, 0.53, 0.52 | **missed** |
| Backlog drained, thousands a second | 12 x | 258, 258, 275 | 36, 34, 38 | 7.3, 7.7, 7.2 | **missed** |

PostgreSQL could not keep up with the second trial, and missed up to 3.4% of it. `ddda5ad` ran that trial in turn with these. It took the same processor time, 30, 33 and 29 µs, and its write p99 was 14.0, 14.8 and 13.2 ms against 16.1, 16.0 and 15.2.
On 32 cores, `go run ./benchmarks/interfaces bin/homeport` gives 85,000 to 92,000 [plain HTTP gets](../decisions/one-turn-for-a-get.md) a second at one node.
With 200 tenants it [imports](../decisions/checking-json.md#import-and-restore) 159,000 to 177,000 records a second, restores 134,000 and exports 273,000 to 290,000.

## At full size

60 million records of 40,000 tenants; 25,000 writes and 300,000 reads a second; 2 x 12 two-core virtual machines with 8 GiB of
memory and 8 GiB of disk each, 70 ms apart, and a one-core witness; fsync, TLS and authentication; transparent huge pages on. Four eight-core load machines
stood at no distance from either region. On each, for `i` from 0 to 3, with the faults made from outside and the generator never told of them:

```sh
homeport bench --cluster cluster.json --workload benchmarks/workloads/NAME.json --part $i/4 --start-at $T --external-faults --raw part$i.json.gz
homeport bench merge part*.json.gz --raw run.json.gz && homeport bench plot run.json.gz > run.svg
```

Each workload ran on three sets of machines at once, on 2027-01-04, with its seed set to 2 so that all could share one load of records. The sets shared their hosts
with each other and with strangers, and differ in speed. [results/2027-01-04](../../benchmarks/results/2027-01-04) has the reports.

Two commits were measured. `a23119c`, with `--store segments`, has the new store, but still a cache of records and gRPC for the Go client.
`6274a57` also has the cheaper packets, the lane for bulk commits and the balancing of cells.

### The peak

`peak-and-uniform`: 40 s of the peak just after loading, 50 s more of it, and 40 s with no skew. **That is much shorter than `peak`'s ten minutes.** The longest steady
load was the 20-minute cut below, in which write p99 was 12.4 to 16.5 ms. Times are in ms, as p50 / p99 / p99.9, and then the p99 of the worst ten seconds.

| Commit | Machines | Writes at the peak | Reads at the peak | Cores | No skew: write p99; read p99; cores | Write p99 just after loading |
|---|---|---|---|---|---|---|
| `6274a57` | D | 5.5 / 15.6 / 31; 23 | 2.9 / 11.2 / 21; 16 | 11.7 | 11.6; 8.2; 13.4 | 24.3 |
| `6274a57` | E | 5.2 / 14.5 / 26; 18 | 2.6 / 6.1 / 10; 7 | 11.5 | 13.0; 6.3; 12.7 | 11.8 |
| `6274a57` | F | 5.3 / 12.0 / 22; 15 | 2.7 / 6.2 / 11; 7 | 11.8 | 15.2; 8.6; 13.0 | 11.3 |
| `a23119c`, segments | A | 5.5 / 14.8 / 27; 16 | 2.9 / 6.8 / 12; 7 | 13.7 | 14.6; 8.0; 15.6 | 19.3 |
| `a23119c`, segments | B | 5.3 / 15.2 / 24; 18 | 3.0 / 10.9 / 18; 14 | 13.5 | 14.3; 8.2; 15.6 | 16.9 |
| `a23119c`, segments | C | 5.4 / 17.0 / 29; 20 | 3.0 / 10.8 / 19; 15 | 12.9 | 16.5; 10.0; 15.0 | 16.5 |
| `a23119c`, bbolt | B | 6.2 / 29.2 / 48; 37 | 3.1 / 10.1 / 23; 12 | 15.2 | 35.3; 11.3; 17.1 | 23.4 |
| `aaf5576`, Pebble | A | 6.2 / 16.8 / 35; 20 | 3.5 / 9.3 / 17; 10 | 16.3 | 23.9; 15.8; 21.0 | 22.9 |
| `aaf5576`, Pebble | C | 5.8 / 15.9 / 31; 18 | 3.2 / 8.3 / 16; 10 | 15.7 | 22.9; 14.0; 20.7 | 21.0 |

On the same machines the new store took 16 to 18% off the cores at the peak, and a quarter with no skew. It did not clearly lower the peak's p99.

| The main job | Must | Aim | Measured, run by run | Commit | |
|---|---|---|---|---|---|
| Write p99 | 13 ms | 10 ms | 15.6, 14.5, 12.0 ms | `6274a57` | **missed in 2 of 3** |
| Read p99 | 7 ms | 5 ms | 11.2, 6.1, 6.2 ms | `6274a57` | **missed in 1 of 3** |
| Server cores busy | 12 | 8 | 11.7, 11.5, 11.8 | `6274a57` | met |
| Far write p99; lag p99 | 90; 65 ms | 82; 52 ms | 89, 87, 85; 55, 56, 55 ms | `6274a57` | met |
| No skew: write p99 over the peak's | 1.3 x | 1.1 x | 0.7, 0.9, 1.3 x | `6274a57` | met, narrowly |
| No skew: read p99 over the peak's | 1.3 x | 1.1 x | 0.7, 1.0, 1.4 x | `6274a57` | **missed in 1 of 3** |
| One region alone (`survivor`): write p99; missed | 25 ms; 0.01% | 10 ms | 19, 19, 24 ms; none | `6274a57` | met |
| And with a machine down | 25 ms; 0.01% | 10 ms | 387, 96, 53 ms; none | `6274a57` | **missed** |
| Imports (`imports-by-day`): write p99; missed | 100 ms; 0.01% | 30 ms | 17.7, 17.8, 15.9 ms; none | `a23119c` | aim met |
| Single writes beside imports: p99 over steady | 1.5 x | 1.2 x | 1.3, 1.3, 1.3 x | `a23119c` | met |
| Memory a node, with a budget of 3.9 GiB | 1.25 x | 1 x | 1.5 GiB at most | `6274a57` | aim met |

**Not measured at full size:** twice and three times the peak, heavy lists, a hot tenant and eight-core machines. The journal has some
of them on one cell: [imports and the loop](../decisions/imports-and-the-loop.md), [the cost of a packet](../decisions/the-cost-of-a-packet.md).

### The fleet

The peak from many processes, on `5df41d4`, on 2027-01-05. The servers are as above. Twelve eight-core machines each ran 4 or 16 generators and, on loopback, one [gateway](../../docs/operations/gateway.md) for each region,
so only the hop from the gateways to the nodes had TLS. Machine `m` ran parts `m`, `m+12` and so on, with `--via gateways` or `--via http`. The four kinds of run took turns, three times, on one set of machines.
**Each figure is only 13 seconds,** after 4 of warming up. None of these runs gave a wrong answer or lost a write. [results/2027-01-05](../../benchmarks/results/2027-01-05) has the reports.

| Processes | Writes: p50 / p99 / p99.9; worst 10 s | Reads: p50 / p99 | Missed | Server cores | Gateways' cores | Generators' cores |
|---|---|---|---|---|---|---|
| 4, straight to the nodes | 6.5 / 14.7 / 42.5; 14.9 | 3.1 / 7.4 | none | 12.7 |  | 5.2 |
|  | 6.5 / 16.4 / 50.2; 16.3 | 3.0 / 7.0 | none | 12.7 |  | 5.0 |
|  | 6.4 / 14.7 / 25.1; 14.4 | 3.3 / 10.2 | none | 12.6 |  | 5.1 |
| 48, through gateways | 7.9 / 20.2 / 28.9; 20.7 | 5.0 / 14.5 | none | 14.0 | 16.4 | 17.3 |
|  | 8.7 / 29.8 / 45.1; 31.2 | 5.3 / 24.4 | none | 14.1 | 15.8 | 17.2 |
|  | 7.1 / 19.7 / 41.7; 19.8 | 4.7 / 13.4 | none | 13.9 | 16.4 | 16.9 |
| 192, through gateways | 7.1 / 20.6 / 35.6; 20.4 | 4.5 / 12.8 | none | 13.3 | 17.5 | 31.1 |
|  | 8.4 / 28.4 / 44.8; 29.6 | 5.1 / 17.5 | none | 14.1 | 17.0 | 31.5 |
|  | 7.8 / 31.1 / 68.1; 32.1 | 5.1 / 25.1 | none | 14.1 | 16.6 | 31.6 |
| 192, plain HTTP through gateways | 23.3 / 4,784 / 6,685; 4,882 | 21.8 / 4,522 | 17% | 12.8 | over 16 | 36.9 |
|  | 94.2 / 4,817 / 7,143; 4,882 | 91.1 / 4,653 | 19% | 12.6 | over 19 | 35.9 |
|  | 15.1 / 4,080 / 5,276; 4,260 | 14.5 / 4,080 | 15% | 12.6 | over 16 | 36.2 |

| Write p99 over that from 4 processes in the same round | Must | Aim | Measured, run by run | |
|---|---|---|---|---|
| From 48, through gateways | 2 x | 1.3 x | 1.4, 1.8, 1.3 x | met; the aim is missed |
| From 192, through gateways | 2 x | 1.3 x | 1.4, 1.7, 2.1 x | **missed in 1 of 3** |
| From 192 that use plain HTTP | 2.5 x | 1.5 x | about 300 x, with 15 to 19% of requests missed | **missed** |

The path for plain HTTP has since been made leaner. In ten short runs on noisy hosts its write p99 was between 31 ms and 3.6 s, so **that target is still missed** ([the runs](../decisions/serving-the-fleet.md#a-leaner-path-for-plain-http)).

Before there were gateways the first two were 3.1 and 14 times. Part of that was the generator's own questions for the status, which it no longer asks so often. Many processes without gateways were not measured again at full size.
The gateways take more cores than the servers do. Over plain HTTP the busier load machines could not both make their requests and pass them on, and some of their gateways did not answer for their CPU.
[Another entry](../decisions/serving-the-fleet.md) has that, a tier of gateways, and a design without any.

### Recovery

| At peak load | Must | Aim | Measured, run by run | Workload and commit | |
|---|---|---|---|---|---|
| A region dies: the longest read | 1.5 s | 0.5 s | 0.12, 0.16, 0.18 s | `survivor`, `6274a57` | aim met |
| It freezes: the longest read | 1.5 s | 0.5 s | 0.47, 0.41, 0.42 s | `region-freezes`, `a23119c` | aim met |
| All its tenants are writable | 8 s | 4 s | 6.4, 6.4, 6.3 s | `survivor`, `6274a57` | met |
| Missed in the 20 s after a death | 0.01% | none | none; but see below | `survivor`, `6274a57` | aim met |
| And after a freeze | 0.01% | none | 0.04, 0.02, 0.04% | `region-freezes`, `a23119c` | **missed as counted then** |
| It returns after 140 s: missed; until lag is normal | 0.01%; 45 s | none; 15 s | none; 13.0, 11.2, 12.8 s | `survivor`, `6274a57` | aim met |
| 30 million events drain | 150 s | 60 s | 166, 137, 150 s | `cut-and-drain`, `a23119c` | **missed in 1 of 3** |
| Write p99 in that drain, over steady | 1.5 x | 1.2 x | 2.1, 3.6, 2.9 x | `cut-and-drain`, `a23119c` | **missed** |
| A quarter of a million events drain, five times a run | 5 s | 2 s | 2.6 to 3.2, 2.6 to 3.4, 2.4 to 3.0 s | `unsteady-link`, `a23119c` | met |
| 2.25 million stranded writes are in both ledgers | 90 s | 30 s | 61, 38, 45 s | `stale-return`, `6274a57` | met |
| Failback: a tenant's pause at p99 | 500 ms | 150 ms | 148, 181, 144 ms | `stale-return`, `6274a57` | met |
| A cell's leader stalls: the longest local write | 2 s | 0.7 s | 0.54, 0.54, 0.57 s | `machine-dies`, `a23119c` | aim met |
| It dies, and is started again | 2 s | 0.7 s | 1.0, 0.95, 0.78 s | `machine-dies`, `a23119c` | met |
| A machine of a lone region dies | 2 s | 0.7 s | 3.7, 2.3, 1.9 s | `survivor`, `6274a57` | **missed in 2 of 3** |
| A wiped machine's replicas are rebuilt | 150 s | 60 s | 76, 67, 59 s, by its log | `disk-lost`, `a23119c` | met |

`machine-dies`, `disk-lost` and `stale-return` ran with shorter phases around their faults. In `stale-return` East lost power, so what it had not synced was dropped.

![East dies, West carries everything and loses a machine, and East returns; the third run](../images/survivor.svg)

### The misses

**Writes wait for the takeover.** No region may write a dead region's tenants for about 6.4 s. The benchmark waits 5 s, so the writes of the first second and a half are refused: 0.3% of all
requests in those 20 s. It counts them as expected refusals, and the rest as far writes of up to 5 s. That was with a lease of 5 s. The default [is now 3.25 s](../decisions/a-quicker-takeover.md), and [the latest figures](figures-before-the-dictionaries-returned.md#the-latest-figures) have its effect.

**After a freeze,** all the misses were reads with a token whose write had not left East. No region could answer them. The generator of `a23119c` counted them as misses, where those before and
after it count them as expected refusals. That run was not repeated.

**A lone region with a machine down** answers everything, but slowly: the leader sent the returning machine all that it had missed at once. That has since been [mended](../decisions/a-machine-comes-back.md), which on one cell took write p99 from 438-610 ms to 20-43.
One of three runs on `a23119c` also shed 0.04%. Write p99 in the two minutes after East's return was 35 to 144 ms.

**The drain** takes [a share of each round of Raft](../decisions/catching-up-beside-clients.md), and at most 40,000 events a second into each cell while its clients write. Their wait follows its rate, through checkpoints and garbage collection.
**The target of 1.5 times is missed.** [The worst day](the-worst-day-at-full-size.md) has the latest figures.

**The steady state** was also compared on one cell, in six runs of 14 s each. `b9ac733` had a write p99 of 9.9 to 12.3 ms on 2.64 cores, and `ddda5ad` 8.3 to 11.3 ms on 2.43. Both means are 9% higher. The journal says why.

**The peak's p99** differs more between sets of machines than between commits. In the slowest run the load machines themselves sent 1.6 ms late at p99.

Figures from before the present store are [in the journal](earlier-figures.md).
