# 2359. A flood had a gateway refuse its neighbour

**How it showed.** `TestAttacksOnAGateway/calls_left_unread_on_many_connections` failed in a full run with nothing beside it. The neighbour's read was `overloaded`: "this gateway has fallen behind".

**Cause.** We sampled the gateway's scheduler ten times a second. An idle gateway runs on one thread, with a wide gate whose turns never yield. So the readers of 300 connections each began their 200 calls before any of those ran, and 8,600 to 12,500 goroutines waited in Go's queue, which knows no fairness. The gate narrowed only when a call was found to be late, and that took a pass through the same queue. The neighbour needed several passes. It waited 0.5 s here, and would wait the fatal 1.5 s on a machine that is three times slower.

We first suspected the collector, since the gateway peaks near its budget. It does take over a core during the flood, but the late requests all came in the first half second.

**Fix.** A wide gate also narrows once over 512 goroutines wait for a thread. The flood then queues at the gate, which is fair.

| On three cores, shared with the cluster and the flood | Before, three runs | After, three runs |
|---|---|---|
| The neighbour's read, p99 | 471, 612, 374 ms | 316, 224, 231 ms |
| Its write, p99 | 342, 549, 323 ms | 160, 119, 111 ms |

We did not choose to spare a caller that has used little. Turns are timed by the clock, so one preempted turn makes a quiet caller look like the flood.

**Cost.** A gateway looks at Go's scheduler every 5 ms while it is busy, as a node does. We did not see the refusal itself again, before or after.

`TestAttacks/frames_half_sent` has [another cause](../findings/the-checks-that-ci-does-not-run.md): a node that the machine stalls for a second refuses tokens until it hears from its directory.

**Test.** `TestAWideGateNarrowsOnceGoroutinesPileUp`. The attack's test is unchanged.

**Found by** the project's own tests.
