# What a leader's death costs its tenants

2027-01-04

**The problem.** At full size, the slowest write around a machine's death or stall took from 0.9 s to over 2.5 s. We wanted 0.7 s.

**Where the time went.** On a simulated clock, with the leader paused and writes repeated as a client would:

| A write sent to | Before | After |
|---|---|---|
| Another replica of the shard | 0.77-0.80 s | 0.44 s |
| The other region | 0.92-0.97 s | 0.59 s |
| A node with no replica | 2.2 s; 3.0 s with no idempotency key. (Measured with the faster detection below already in place) | 0.46 s; 0.94 s |

The election itself takes a few milliseconds. The first two rows are the 750 ms of silence after which a peer was given up. The third was a surprise:
such a node never heard of the election, and waited out its hop at the dead leader twice. Behind a load balancer, in a large region, that is most writes.
It now asks the shard's other replicas about a leader that has been quiet for 200 ms (`router/replaced.go`). A write with no key takes 450 ms more,
since it is not answered `unknown` while it could still start at the old leader.

## How long to wait for a silent node

We paused a simulated leader at random for three hours, and counted elections. All were needless, since it came back each time.

| Its stalls | Always 750 ms | Always 400 ms | **400 ms, or 750 for five minutes after a silence of 250 ms** |
|---|---|---|---|
| About 1,070 of up to 200 ms | 0 | 0 | 0 |
| About 1,040 of up to 700 ms | 0 | 406 | 1 |
| 18 of up to 700 ms | 0 | 10 | 5 |

We chose the last. A noisy machine keeps the old wait, so its death costs what it did. A quiet one pays for a rare long stall with an election,
at most once in five minutes, and its tenants would have waited out that stall anyway. The three differ only in two constants of `replica/silence.go`.
It needed [lag to stop resting on that wait](../decisions/lag-as-a-proof.md#a-roll-call-in-place-of-a-lease).

## On real processes

Two regions of six nodes on one busy machine, 2,000 writes and 6,000 reads a second from `homeport bench`. Old and new ran alternately, three times, before the
change to the router. These are each run's slowest request, in ms; no request failed.

| | Before | After |
|---|---|---|
| A leader is killed: write | 815, 815, 811 | 440, 459, 467 |
| The same: far write | 1,122, 1,045, 1,163 | 602, 631, 606 |
| A leader is paused: write | 946, 913, 807 | 561, 582, 506 |
| The same: far write | 1,163, 1,122, 1,032 | 786, 737, 651 |

**Not shown.** None of this was run at full size. The Go client seldom uses a node with no replica, so we do not know that the third row was the 2.5 s seen there.
