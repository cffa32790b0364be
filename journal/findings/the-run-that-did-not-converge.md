# The run that did not converge

2027-01-05

**The problem.** One benchmark of [the old pacer](../decisions/a-share-of-each-round.md), on `5df0867` and a busy host, ended with "the regions did not converge". Its logs were lost.
If it had been stuck, the cause might have outlived the pacer.

**What those words mean.** The benchmark says them whenever its audit does not finish. The run had 90 s of load after the region's return, and then 60 s of patience, in which the rejoin had to end
*and* every key had to be read back in both regions. The old pacer braked while clients were slow, down to a pace that would file the stranded writes in 120 s and no sooner. That leaves 30 s for the restart and the whole audit.

**What we tried.** We ran that commit and `ba9376b` through a cut of 55 s, East's death, and 90 s of load after its return, with `scripts/pinned` on three cores of a busy machine, 2,000 tenants and 5,000 reads a second. One run each.

| Commit | Writes a second | Stranded | Until the ledger was complete | Of the 60 s of patience, used |
|---|---|---|---|---|
| `5df0867` | 5,000 | 147,000 | 25 s | about 18 s |
| `5df0867` | 10,000 | 292,000 | 93 s, after the load had stopped | about 49 s |
| `5df0867`, beside a process that spins | 10,000 | 293,000 | 94 s, likewise | about 40 s |
| `ba9376b` | 5,000 | 147,000 | 20 s | about 11 s |
| `ba9376b` | 10,000 | 293,000 | 49 s | about 18 s |

All five converged, with no wrong answer. `make simulate-load FROM=9000` passed its 120 seeds too.

We also read today's code for a way to stand still. Catching up always has a share of at least 64 entries a round, and rests for at most a second between pieces of work. An undo keeps its place in the shard's state,
so a new leader goes on from it. Neither depends on anything learned earlier, as the pacer did.

**What we conclude.** We did not reproduce the failure. But under that load the old code finished only once the load had stopped, and came within about 11 s of the limit, without ever being stuck.
So the lost run was very probably slow. That is not a proof. A report's `evidence` says what an unfinished audit was waiting for, so keep the report of any run that fails.
