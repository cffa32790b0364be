# 2471. Hung disks that keep the lease

**Open.** It is what [2343](2343-failing-disks-held-up-a-drain-and-a-takeover.md) left.

**How it shows.** The disks of a cell hang while the directory's work, or all hang in a region that has no witness, has manual failover, or is the survivor. Its tenants have no writer. The alarm is `no_second_replica` or `no_leader`, and `homeport recover` does not end the wait.

**Cause.** A region gives up its lease only if its directory cannot commit, and a takeover could follow by itself. `recover` takes no region that answers for dead.

**What ends it.** `homeport failover` with a witness, and otherwise stopping the region's nodes.

**Test.** `TestACellThatCanCommitNothingIsTakenOver`, marked.

**Found by** a model, by reading.
