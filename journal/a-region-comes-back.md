# A region comes back

*2027-01-04*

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
**Seed 322, on `87998df`, is not mended:** while a region on empty disks was re-seeded, the survivor's leader stalled and handed over, the re-seed began again, and a read was missed in that second.

## On six cores

`scripts/pinned 0-5 workloads/six-cores.json`

Other clusters ran on the machine's other cores, and on the same disk. The aims are 0.01% missed in every phase, a wait of 1.5 s at most for a read, and normal lag in 45 s.

| | Lag is normal after, s | Missed after the return | Longest read, s | Write p99 after the return, ms |
|---|---|---|---|---|
| `5df0867`, the old pacer, three runs | 9.3 to 11.1 | 0, 0, 0.049% | 0.44 | 101 to 326 |
| `944a4b8`, three runs | 8.3 to 10.1 | 0, 0, 0.019% | 0.57 | 94 to 247 |
| `87998df`, eight runs, four at a time | 12.5 to 14.1 | none in five; 0.011, 0.023, 0.038% | 0.7 to 1.7; over 1.5 in three | 522 to 1,548 |

**The outage is gone, but the aims are not met in every run.** Nearly all that is missed after the return is writes shed as `overloaded`. The last row's steady write p99 was already 144 to 204 ms, where the
others had 17 to 44, and we did not find out whether the neighbours or the code between the commits made it so. In the 20 s after the death up to 0.016% were missed, all of them token reads that were
refused as `not_caught_up`, presumably for writes that had not left East.

**Tried, and not kept:** holding the returning region to its share, where it now takes its whole window. In two runs of each, side by side on a busy host, write p99 after the return was 684 and 705 ms against
1,065 and 1,597, and 0 and 0.026% were missed against 0 and 0.084%. But lag was normal only after 33 and 34 s, against 16 and 18. It did not meet the aims either, and on separate machines, where the
returning region takes none of the survivor's cores, we expect it to cost more than it gives.

A node with 1.4 GB was rebuilt in 30 and 41 s, under load and on one core. That path is unchanged; at that rate the full size's 4.3 GB would take 90 to 130 s, which was not measured.
