# The client finds the living region

2027-01-04

**The problem.** When a region froze, its buyers' reads waited 5 s. The Go client could go around a region, but the benchmark pinned every
call to one, and turned to the other by logic of its own: it polled both regions' status, and on a local cluster it was simply told of
each fault. So the figures described a client that no user had.

Reading the client with a dead region in mind showed two more faults, both of which make a refusal cause more work:

- **A write that waited for a takeover kept asking.** Its pause was a fifth of its age, from 4 ms, which comes to about 35 attempts
  in six seconds. At the peak, 12,500 writes a second begin such a wait, and every attempt goes to the one region that is left.
- **An open connection counted as a living region.** A restarted region accepts connections long before it can answer a read, so
  every read went back to it, and was refused three times before it tried the other.

## What was chosen

**The generator knows nothing.** It names the buyer's region as the one to prefer, and hands the call to the client.

**A region has a condition** in the client: fit, catching up, or unfit ([condition.go](../../client/condition.go)). It becomes unfit when none
of its nodes answers. Only its own answer about routes makes it fit again, and that answer now says whether the region has its lease and whether it is
catching up. One node's bad news is checked by asking again, so that a node that has just restarted does not empty its region.

**Calls that no region can take wait in the client** ([waiting.go](../../client/waiting.go)), in one room for each shard. Ten times a second
a room sends one of them. When that is answered the room opens, and lets calls go only while their node owes fewer than 512 answers.

Two simpler designs were reasoned about and not built. A longer pause for each call, of half a second, would still send 175,000 attempts a
second by the end of a takeover, and would add that half second to the outage. Holding the writes in the survivor would need no change to any client,
but its memory and its requests' deadlines would then have to cover the longest takeover.

## Measured

East is frozen under 6,000 writes and 60,000 reads a second, with 2,000 tenants, on one busy machine. The servers are those of `aaf5576` in both rows, and
the fault is made from outside. One run each; [another entry](../findings/figures-of-the-first-release.md) has the full size.

| | Longest read | Read p99 in the next 20 s | Refused while no region could write |
|---|---|---|---|
| The generator turns to the other region (`aaf5576`) | 5,079 ms | 5,046 ms | 1.52% |
| The client does (`742c369`) | 395 ms | 13 ms | 0.35% |

The writes that are still refused are those sent in the first second after the death, since the benchmark waits 5 s and the takeover took 6.1.

## What it changes in the figures

The load machines reach both regions even during a cut, so the client now takes a far write to its owner, where it used to be refused. A cut therefore
leaves a slightly larger backlog than it did. A write that waited for a takeover counts as a far write; one that went around a dead machine still counts as an ordinary write.
