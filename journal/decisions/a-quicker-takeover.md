# A quicker takeover

2027-01-05

**The problem.** A dead region's tenants could not be written for 6.4 s, so at the peak 29,000 writes outlasted a caller's 5 s. Nearly all of that is the silence before a takeover,
which must outlast the lease. We wanted 4.5 s or less. But [a shorter lease](the-length-of-a-lease.md) also deposes a region sooner when it has only stalled, and a stall of two of its
twelve machines is enough, if they hold the directory.

## The options

| Option | Takeover | Why not, or why |
|---|---|---|
| A lease of 5 s, as before | 6.3 s | Too slow |
| A lease of 3.25 s, and nothing else | 4.3 s | A stall of two machines for 4 s deposes the region |
| The short lease, with an early takeover only when the whole directory is silent | Not built | The directory is one cell, and its three machines may stall together. Asking every node is no harder |
| **The short lease, with an early takeover only when no node at all is heard** | 4.2 s | Chosen |
| A lease of 5 s for the region, and a shorter one for each node | Not built | It would keep the old tolerance of lapses, but every node would have to hold a lease from another site, and safety would rest on that |

A region is now taken over after 3.9 s if neither the other region nor the witness has heard any of its nodes, and after 6 s, as before, if only its directory is silent.
The other region already probes the link, and now tries other nodes in each round. The witness heard only the directory's leader, so up to 16 nodes now ping it while their lease is not being renewed.
The rule decides only when a vote is asked for and cast. Safety already held for a takeover at any moment, and for leases of any length. `model/stalls.pml` checks the rule itself, with five mutants.

## The stalls that a region survives

These come from simulated machines, twelve a region, in steps of 0.25 s: `go test ./internal/core -run LongestStalls -v -stalls`. Each figure is the longest stall after which East still had its tenants.
In brackets is the longest in which it did not even lose its lease. "Any" means the 8 s that were measured, and the minute that a story demands.

| What stalls | Before | The short lease alone | Now |
|---|---|---|---|
| One directory machine | Any | Any | Any |
| Two directory machines | 5.75 s (4.25) | 3.75 s (2.5) | 5.75 s (2.75) |
| All three | 5.75 s (4.25) | 3.75 s (2.5) | 5.75 s (2.75) |
| Two or three, in a cut | 5.75 s (4.25) | 3.75 s (3) | 5.75 s (2.5) |
| All three, while the region cannot reach the witness | 5.75 s (4.25) | 3.75 s (2.5) | 5.75 s (2.75) |
| Every machine but one | 5.75 s (4.25) | 3.75 s (2.5) | 5.75 s (2.75) |
| **The whole region** | **6 s** (4.25) | 3.75 s (2.5) | **4 s** (2.75) |
| **The link and the way to the witness, together** | **5.5 s** (4.5) | 3.5 s (2.75) | **3.75 s** (3) |
| The witness | Any | Any | Any |
| The witness, in a cut | Any (4.75) | Any (3) | Any (3) |
| The link | Any | Any | Any |

## What it costs

- **A region that is wholly silent for 4 to 6 s is now taken over.** From outside it looks just like one that has lost power, so no rule can take over the one in 4.5 s and spare the other. An operator whose whole region can stand still that long should set `--lease 5s`, which gives the old times.
- **A directory that stalls for 3 to 4.5 s now pauses the whole region's writes** until it is back. Before, the lease outlasted that.
- The directory's leader asks six times a second, and not four.

A takeover that follows a change of the survivor's directory leader, or a restart of the witness, still waits out the longest lease, 5.25 s.

## On real processes

`homeport bench` on a new local cluster each time, with 40,000 tenants of one record, 1,000 writes and 3,000 reads a second, and a `kill_region` of East. The cluster and the load shared four cores of a busy machine.
All of East's tenants were writable after 4.1, 4.3 and 4.4 s. No request was missed or refused, no answer was wrong, and West's lease never lapsed.
That leaves little room below 4.5 s, and it has not been measured at full size or on separate machines.
