# Leases and fencing tokens: why we need both

2027-01-04

**The problem.** P2 says that once a tenant's epoch advances, the old owner acknowledges nothing. The old owner may be
paused, cut off, or restarting from disk, and may never have heard.

## What others found

| Source | Fact | What we took |
|---|---|---|
| Chubby (Burrows, 2006) | A lock comes with a sequencer, which the protected server checks. For servers that cannot check, the lock is withheld for a delay. | The epoch is the sequencer, and the wait-out is the delay. |
| Jepsen, etcd 3.4.3 | A lock whose token the store does not check loses writes under pauses. | The epoch is judged where the entry is applied. |
| yugabyte-db#16 | A lease travels as an interval, and its holder counts it from when it sent the request, on its own monotonic clock. | The same, on both hops: grantor to directory, directory to node. |
| tikv#964 | A lease counted in ticks stretches when the thread that ticks is blocked. | `Holds` reads the clock each time. No timer has to fire for a lease to end. |
| Linux clocks | `CLOCK_MONOTONIC` stops during suspension; `CLOCK_BOOTTIME` does not. | `internal/system/clock`. |

The usual advice is that a token makes the lease a mere optimisation. That holds when both writers go through one store.
Ours do not: each region has its own, and the stale region's store is the one that has not seen the new epoch. So the
token keeps stale writes out of the *survivor*, and only the lease keeps the stale region from *acknowledging* them.
That is the one place where Homeport's safety rests on clocks: on their rate, within 1%.

A lease alone is not enough either. A shard's leader can commit, sleep through a takeover and a rejoin, and wake in a
region that has a fresh lease. So `Holds` takes the term under which the write was committed, and each node keeps a floor:
the last term in which its region was deposed.

## Can the tests fail?

We broke 14 rules, one at a time, and ran `go test ./internal/core/region/lease ./internal/core/region/witness`.

| Broken | Tests that failed |
|---|---|
| No wait-out; one 5% too short | 6; 3 |
| No floor | 10 |
| A ruler goes on granting; the witness grants to the accused | 10; 4 |
| A lease counts from the answer | 2 |
| A lapsed lease extends itself | 2 |
| A restarted directory does not wait; trusts the vote on its disks | 4; 1 |
| The wait-out ignores the witness's grants; the survivor's own | 1; **0** |
| A new witness acts before both have registered it; replaces any life it meets | **0**; 1 |
| The witness believes a late message from before a restart | 1 |

The two zeros were real gaps in the tests: in each, another rule happened to cover for the broken one. Each now has a test
that fails. 2,000 runs of random faults pass (`-storm-seeds 1000`), but the few seeds that run by default missed several of these
plants; stories written for one rule caught those.

One test was wrong. The random operator left a `confirm_down` waiting at a frozen node, where it took effect nine seconds later,
after the other region was back. That is a false word, not a fault of the system, and the operator now keeps the word true
until it is answered. It does show the limit: the word must be true when the order *arrives*.
