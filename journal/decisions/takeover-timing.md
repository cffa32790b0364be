# A takeover in six seconds, with a five-second lease

2027-01-04

> Partly superseded by [A quicker takeover](a-quicker-takeover.md): the waits still overlap, but the lease and the silence are shorter.

**The problem.** Three wishes pull apart. A dead region's tenants should be writable within 10 s. A directory's election
must not let the lease lapse. And a region that restarts, or stalls for a few seconds, should not be taken over, because
a takeover strands writes and needs a failback.

The starting design does two waits in turn: notice the silence, decide, then wait out a lease. Under 10 s, every second
given to one is taken from the other.

## The waits can overlap

A region that has been silent has not been asking for leases. Its last lease counts from its last ask, not from the
decision. The survivor knows when it last granted, and the witness's vote says when it last could have. So the wait-out
runs from the later of the two, and after 6 s of silence it is already over.

From a region's death until every node of the other may take over, on simulated machines, 40 seeds each, least / median / most:

| | Waits in turn | Overlapped |
|---|---|---|
| A region dies | 11.2 / 11.5 / 11.8 s | **5.8 / 6.1 / 6.4 s** |
| ... and the survivor's directory leader too, up to 6 s later | 12.6 / 15.8 / 18.4 s | 7.1 / 10.4 / 12.9 s |

It has a second merit. By the time that anyone decides, the accused has stopped writing anyway, so an automatic takeover
never interrupts a region that was working.

What is not known is not guessed. A new leader counts from its election, and an order without a vote from the decision.

## How long a lease?

We killed directory leaders during a cut, with the witness dead, and between two sites: 60 runs of four kills each.

| Lease | 1.5 s | 2 s | 2.5 s | 3 s |
|---|---|---|---|---|
| Runs in which some node stopped writing | 60 | 41 | 0 | 0 |

Simulated machines are never busy, so we doubled the shortest that worked. With the overlap, that costs a dead region's
tenants nothing. It costs an *ordered* takeover of a live region 5.25 s.

## On real processes

`homeport bench --cluster D/cluster.json --workload benchmarks/workloads/storm.json`, on `homeport local up` with three nodes a region, on one
shared and busy 32-core machine:

| Three runs, no wrong answer in any | 1 | 2 | 3 |
|---|---|---|---|
| East killed, until all its 20,000 tenants are writable in West | 6.3 s | 6.5 s | 6.7 s |
| Failback of 20,000 tenants | 0.6 s | 1.0 s | 0.5 s |
| A watched tenant's pause, p99 | 537 ms | 799 ms | 403 ms |

The pause meets the 2 s that it must, and misses the aim of 250 ms. Every shard moves its tenants at once, in one entry. We have not
measured how much of the pause is that entry, and how much is the client backing off before it retries.

## The link's state is each node's own

We first meant the directory's leader to pass on whether the link is up, with the lease. But a far write is refused while the link
is down, and an election in either directory lasts about as long as a cut may go unnoticed. So each node probes one far node, four
times a second. That depends on no leader, and costs a node the same at any size.
