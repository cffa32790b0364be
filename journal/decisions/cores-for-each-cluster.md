# Cores for each test's cluster

2027-01-09

CI refused five of eight submissions, each for a test on real processes. There are about 250 such tests, so that needs each to fail only once in 250 runs.

## What was wrong

A test booked three cores by a lock on a file, so ten clusters ran on 32 cores. But nothing held a cluster to its three, and each node could take 18 threads.
A flood of 12,000 writers booked the same three. The compiler built the other packages' tests meanwhile, on every core.

Starving a test shows what that does. Five copies of one test on eight busy cores [failed 26 times in 50](../bugs/1540-a-slow-phase-was-reported-with-zeros.md).

## Options

| Option | Verdict |
|---|---|
| Run a failed test again | No. Eight earlier failures of this kind were bugs of the product |
| Fewer clusters at once | It makes CI longer, and one flood still takes every core |
| A cgroup for each cluster | It needs root |
| Each cluster is bound to cores that no other has | Chosen |

`homeport local` starts every process on the cores of the cluster's link, so a cluster keeps to the cores that it was started on. That needs no flag, and holds for scripts and for `taskset` too.
A node may now have three threads where it had two, since only from three does it follow its load down to one.

| Test | Cores | Busy, on average |
|---|---|---|
| A cluster with the race detector, under 200 requests a second | 3; 4 with gateways or more nodes | 1.1 to 1.9 |
| The flood of writes | 6, and 2 for the flood | 3.8 and 1.2 |
| The attacks | 4, 3 for the attackers, and 1 for the bystanders | Not measured on a quiet machine |
| Damage that every replica searches its log for | 6 | Likewise |
| Each of the audit's three clusters | 3 | Likewise; each passed on 2 |

Tests of minutes, and those that follow one another, go ahead of the queue. Before, each of the hostile tests had to win a turn against some 200 others.
One test of the upgrade runs the earlier releases' stories on every core, and did so beside the clusters. It now runs with the simulated tests.
The audit books its cores in the same way, and so runs beside the other tests.

## What binding costs

A burst can no longer borrow idle cores. When a record is damaged everywhere, all six nodes search their logs, and the write that needs it is dropped only after the second search.
With the race detector on two cores each search took 15 to 22 s, and one of five runs had a write shed as `overloaded` meanwhile. Those tests have six cores.

`interruptedMove` had 35 ms in which to cut the link. Cutting first does not work, since a shard gives a tenant away only on a fresh answer from its peer.
It now opens one direction at a time, so that the move is committed while nothing of East's can cross. That caught it at the first try in four tests of four.

## What is not bound

A package's tests share one process, whose threads cannot be told apart, so it runs on any core unless it floods. So do browsers, and the builds of earlier releases.
