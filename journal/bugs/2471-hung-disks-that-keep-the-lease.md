# 2471. Hung disks that keep the lease

It is what [2343](2343-failing-disks-held-up-a-drain-and-a-takeover.md) left.

**How it showed.** The disks of a cell hung while the directory's worked, or all hung in a region that has no witness, has manual failover, or is the survivor. Its tenants had no writer.
The alarm was `no_second_replica` or `no_leader`, and `homeport recover` did not end the wait.

**Cause.** A region gives up its lease only if its directory cannot commit, and a takeover could follow by itself. `recover` took no region that answers for crippled, unless its nodes were silent.

**Fix.** A shard that has no majority without a node whose sync has taken 10 s lists the wait `disks_hang`, which names that node. Heartbeats already carried the figure.
`recover` then offers a takeover by the witness's vote, as it does for dead machines, and that assumes nothing. With no vote to be had, it asks for the region's nodes to be stopped, and then takes over in the same run.

**Rejected.** To give up the lease whenever one cell hangs. That would move every tenant and strand writes of the cells that work, which the death of a cell does not do either.
To go by `no_second_replica`, which a follower that is catching up raises too.

**Cost.** It still takes an operator. Disks that nothing is written to are not known to hang.

**Test.** `test/stories/health/hung_disks_test.go`. It replaces a marked story that demanded a takeover with no operator and no write.

**Found by** a model, by reading.
