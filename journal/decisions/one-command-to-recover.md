# One command to recover, and one to found

**The problem.** The runbook had 49 rows, and each alarm named its own sequence of words. When East lost power and the survivor died, it took a vouch, a restart of the witness,
a failover with two flags and another vouch. [The five rules](../../docs/development/ownership.md#the-five-rules-of-recovery) make more outages wait, so the way out had to be one step.

## Recover

The nodes list waits as codes. A pure planner (`operate/recovery`) turns two statuses into steps, each with its assumptions as data, so the simulator's operator can refuse the false ones.

- **It plans again after each step.** One wait hides the next: a directory with no leader cannot say that it will need confirming. So the first plan also shows the steps that may follow, and the run stops at one that needs more.
- **A step must have been called for during 3 s,** and gets 12 s before another is tried. Clusters pass through waits that end by themselves. That costs time: on real processes a blackout took 13 s, and an outage of three steps 49 s.
  The word on former machines has since been folded into the steps that carry it; that was not timed again.
- **A silent region is taken over,** and the other is not vouched for. A vouch leaves half the tenants without a writer, and is false if the silent region had taken over.
- **A wrong guess:** the first planner showed every step that any wait might need. So it asked for "these disks are current" of a region that was restored from snapshots, though a true word sufficed ([bug 260](../bugs/260-recover-asked-for-a-false-word.md)).

## Init

The order could have held back the first election. But a region that has lost its disks must form a directory before it can learn that its peer remembers, so that needed a second protocol across the link, and was not built.
Directories form as before, and two that were never confirmed wait for an order that names both their histories (`lease/initialize.go`). A first version could not be founded after a region had restarted on its empty disks,
since the other kept to the first history. Before the founding it now takes the later one.

The cost: a cluster that has lost every disk needs `init` before a restore. `homeport local up` gives the order only if its folder has no node's data folder.

## The rescheduling on real processes

`TestRescheduling` cuts off two of East's machines, and starts their nodes again under the same addresses. Two clients write for 25 s. Between two sites, 59cbc9ed acknowledged 283 of 676 writes under a stale epoch on empty disks, and 317 of 703 on copies.
At a survivor with a witness it was 448 of 898, and 443 of 893. Now none is.

The rules cost time after `vouch disks`: service returns after 5.7 s, where the audit had demanded 3.
