# A region comes back

2027-01-04

**The problem.** East died at peak and was started 140 s later. It was reinstated in 3 s, so its buyers went back. But a restarted region withholds the other's
tenants until it has all that it may once have shown, and after a takeover that is every tenant. It refused their reads, the refusals filled its processors, and
the backlog grew. 40% of all requests were missed for as long as the load lasted.

## The loops

| A refusal that made more work | Now |
|---|---|
| A withheld read was made again every 10 ms for 2 s: two hundred reads, each with a trip off the loop, for one refusal | It is passed on. Failing that, it looks again when its age has doubled, and without leaving the loop |
| Catching up yielded to the slowness that those reads caused | It has [a share of each round](a-share-of-each-round.md) |
| Each read that waited in vain for its token searched the list of all that waited | It is dropped where it stands |
| A token read behind a backlog waited its full second and was then refused, and retried | It is passed on at once if the lag is longer than its wait |

## The options

- **Serve the stale records.** That breaks "a restarted node never shows less", since its disks may be old.
- **Only say not ready.** Enough for the Go client and for a load balancer, but a plain client of one region would still fail.
- **Reinstate later.** Clients do not choose a region by that, and it would delay the moment when East can take over in turn.
- **Pass reads on, and say not ready as well.** Chosen. The others were reasoned about and not built.

Only the tenant's owner answers, under its lease, and a process's first read of each shard is a quorum read. Without either rule a restarted node can show less than it
did; both are planted bugs. The answer is labelled, because a read in one region used to prove that the region had the write. Those rules were still not
enough between rival rulers, as sweeps of the simulator showed within minutes: the two shards must also hold the same term.

A region counts as catching up until its lag is under 2 s, which is later than it may show records again. It is unready only while the other region answers and is not catching
up itself, so a cut, or two regions that restart together, leave clients somewhere to go. Our first version let a deposed shard answer for tenants that its rows still called its own,
and the first test read a record from before the outage.

## The simulator

A simulated machine can now have a processor, which is busy for each event, read and entry. `make simulate-load` runs long outages on such machines with the load still on. With the mend
taken out of the router, on three seeds that kill a region:

| | Until lag is normal and every node ready | Reads missed |
|---|---|---|
| Work is free, as it always was | under 5 s | none |
| Work takes time | 45, 56, 61 s | 7,003, 9,379, 10,469 |
| The same, with the mend | 23, 23, 28 s | none |

So the old simulator could not have found it. Its first 48 seeds on the mended code failed twice, and both were real: a refused read still cost as much as an answer, and a slow leader could apply
a backlog for so long that it lost its lead. After those were mended, 72 seeds passed, and 239 of the next 240.

**Seed 322, on `87998df`,** missed a read while a region on empty disks was re-seeded. We blamed the re-seed, which had begun again, but that was a symptom. Until a node had a floor, all its
reads were quorum reads. They swamped the survivor's leader, whose answers then came too late to set one. Since `a14aef6` one read at a time goes for the floor, and with that change alone the seed passes.
Its trace showed a second fault: a read that met silence became a quorum read too. So when one of the survivor's nodes froze, reads that a follower could have answered were refused, 3 of 450 in the story that we then wrote.
Since `0c1cb09` only a replica that declines sends a read to the leader. `test/stories/mirroring/catchup_test.go` has a story for each fault, and each fails without its mend. Seeds 1 to 540 now pass.

## On six cores, with Pebble

`scripts/pinned 0-5 benchmarks/workloads/six-cores.json`

Other clusters ran on the machine's other cores, and on the same disk. The aims are 0.01% missed in every phase, a wait of 1.5 s at most for a read, and normal lag in 45 s.

| | Lag is normal after, s | Missed after the return | Longest read, s | Write p99 after the return, ms |
|---|---|---|---|---|
| `5df0867`, the old pacer, three runs | 9.3 to 11.1 | 0, 0, 0.049% | 0.44 | 101 to 326 |
| `944a4b8`, three runs | 8.3 to 10.1 | 0, 0, 0.019% | 0.57 | 94 to 247 |
| `87998df`, eight runs, four at a time | 12.5 to 14.1 | none in five; 0.011, 0.023, 0.038% | 0.7 to 1.7; over 1.5 in three | 522 to 1,548 |

**The outage was gone, but the aims were not met in every run.** Nearly all that is missed after the return is writes shed as `overloaded`. The last row's steady write p99 was already 144 to 204 ms, where the
others had 17 to 44, and we did not find out whether the neighbours or the code between the commits made it so. In the 20 s after the death up to 0.016% were missed, all of them token reads that were
refused as `not_caught_up`, presumably for writes that had not left East.

**Tried, and not kept:** holding the returning region to its share, where it now takes its whole window. In two runs of each, side by side on a busy host, write p99 after the return was 684 and 705 ms against
1,065 and 1,597, and 0 and 0.026% were missed against 0 and 0.084%. But lag was normal only after 33 and 34 s, against 16 and 18. It did not meet the aims either, and on separate machines, where the
returning region takes none of the survivor's cores, we expected it to cost more than it gives.

A node with 1.4 GB was rebuilt in 30 and 41 s, under load and on one core. That path is unchanged; at that rate the full size's 4.3 GB would take 90 to 130 s, which was not measured.

## On six cores, with segments

The same command, four clusters at a time on a 32-core machine that ran nothing else. Rows that share a round ran side by side. Rounds differ more than rows do, so compare within one.

| Round | The returning region's window | Missed, in any phase | Longest read, s | Lag is normal after, s | Write p99 after the return, ms | Read p99, ms |
|---|---|---|---|---|---|---|
| 1 | Whole, `0c1cb09` | none | 0.87, 0.43 | 12.9, 13.2 | 729, 279 | 676, 241 |
| 1 | Two shares | none | 0.93, 0.40 | 20.4, 19.0 | 125, 247 | 83, 142 |
| 2 | Whole, `82fd261` | none | 0.74, 0.62 | 12.0, 12.9 | 395, 418 | 258, 204 |
| 2 | Two shares | none | 0.40, 0.28 | 19.1, 18.6 | 232, 381 | 58, 82 |
| 3 | Whole, `82fd261` | none | 0.40, 0.50 | 8.2, 8.1 | 102, 88 | 87, 62 |
| 3 | Two shares | none | 0.24, 0.35 | 14.2, 14.7 | 55, 46 | 37, 25 |
| 4 | **Two shares, as landed: `ae48147`** | none | 0.55, 0.37, 0.34, 0.54 | 20.0, 19.5, 18.5, 19.7 | 434, 311, 311, 354 | 373, 61, 79, 132 |

**All sixteen runs meet the aims,** with either window, so the credit is not the window's. The store and the cost of a packet both changed since the last table, and these runs had no other neighbours.
Of two more runs, on cores shared with a load average over 100, one missed nothing. The other missed 25,000 writes in 15 s while East was still dead; we suspect the shared disk, and did not see it again.

**We kept two shares,** which gives some of the spare time to clients: in each pair the p99 of reads fell by 40% or more, and that of writes by 9 to 83%, for 6 s more of lag. A returning region has no clients' writes of its own, so it
used to think that it had nobody to yield to. But the survivor reads and sends all that it takes. On 6 two-core machines, at a quarter of the size, a run with the whole window had a write p99 of 332 ms
in the worst ten seconds after the return, and one token read took 1.5 s. Two shares have not been measured there. A cluster with no writes in either region still drains with its whole window.
**The return is still rough:** write p99 is 3 to 28 times the steady one, for the phase as a whole.
