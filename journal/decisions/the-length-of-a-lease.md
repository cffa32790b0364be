# The length of a lease

2027-01-04

> Partly superseded by [A quicker takeover](a-quicker-takeover.md): the default lease is now shorter.

**The problem.** A dead region's tenants should be writable within 8 s, and better within 4. Nearly all of that time is the silence that must pass
before a takeover, which follows from the lease's length. But a region that is taken over while it only stalls has its last writes stranded, and needs a failback.
The length was a constant of 5 s, chosen on simulated machines that are never busy.

## Making it safe to change

During a rolling restart, nodes disagree. If West waited out its own 2 s while East held a lease of 5, both would write.

| Option | Why not, or why |
|---|---|
| One length in both charters, changed by an operation | It needs a protocol of its own, cannot finish in a cut, and old disks bring old values back |
| The grantor chooses, and the holder takes what it is given | The witness needs a setting too, and a region's beat no longer fits its lease |
| **The asker names the length, and the grantor notes when that lease ends** | Chosen. Nothing is stored, nobody must agree, and the witness has no setting |

A new leader, a new life of the witness and a takeover on an operator's word cannot know what was granted, so they wait out the longest length that can be set.
That is why the longest is a constant, and why it is no more than the old 5 s: a larger one would slow those cases for everybody.
`model/clocks.pml` has a mutant for each of these rules. Half of the simulator's runs now have short leases or changing ones.

The simulator's first thousand seeds with short leases found nothing wrong with lengths, and [one thing wrong with rivals](what-no-design-can-do.md).

## What a short lease costs

A local cluster of 3 + 3 nodes and a witness, with `--set lease=L`, under 300 writes and 2,000 reads a second. The machine has 32 cores and was shared, with a load average of 26 to 80.
One run for each length, one after another. A lapse is a node's log line "the lease had lapsed".

| | 2 s | 3 s | 4 s | 5 s |
|---|---|---|---|---|
| The busy machine alone, for 45 s: lapses | 0 | 0 | 0 | 0 |
| Six directory leaders killed: lapses | 0 | 0 | 0 | 0 |
| Six frozen for 4 s: lapses | 6 | 6 | 6 | 0 |
| East's three nodes on one core, beside 16 and then 64 busy loops, for 25 s each: lapses | 0 | 0 | 0 | 0 |
| All of East stopped, with no load, in steps of 0.5 s: the shortest stall that let the lease lapse | 2 s | 3 s | 4 s | 5 s |
| ... and the shortest that had it taken over | 3 s | 4 s | 5 s | 6.5 s |

The six lapses are one for each frozen node, and as long as the freeze less the lease. No run missed a request or gave a wrong answer, and none had a takeover before the stalls.

We had guessed that starving a region would cost it a short lease. It did not, though writes then took up to a second: the lease needs very little of a processor.
What decides is how long a whole region can stand still, and one machine cannot tell us that.

## What a short lease gains

`homeport bench` on a new local cluster each time, with 40,000 tenants of one record, 1,000 writes and 3,000 reads a second, and a `kill_region` of East. The lengths took turns.

| From East's death until all its tenants are writable | 2 s | 3 s | 5 s |
|---|---|---|---|
| Three runs | 3.0, 3.2, 3.1 s | 4.2, 4.4, 4.2 s | 6.9, 6.9, 6.4 s |

No run gave a wrong answer or lost a write. Each takes the silence and 0.4 to 0.9 s more. None of this was measured at full size, or on separate machines.

## The default stays at 5 s

It [was shortened later](a-quicker-takeover.md).

It meets the 8 s, and **misses the aim of 4 s.** Only a lease under 3 s reaches that, and at 2 s a region that stands still for three seconds is taken over.
A death comes seldom, and then costs four seconds more. A false takeover strands acknowledged writes, which someone must reconcile, and we have no figures on how
often a real region stalls. An operator who has them can set `--lease 2s`, and watch `homeport_lease_lapses`.

With a default of 4 s every story in `test/stories` passed unchanged, but that would gain 1.2 s and still miss the aim. With 3 s, two failed.
