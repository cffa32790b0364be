# 190. A replaced shard used an old vouch, or its successor's takeover

**The last fix.** [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). A shard's rival replica is erased with no further restart, since it was retired before the winner was granted. `lease/placed.go` is gone. `TestASurvivorGoesOnWhenAShardsFormerMachinesReturn` passes. The rest of this page is what came before.

**How it showed.** As in [bug 174](174-a-replaced-shard-wrote-on-its-successors-lease.md), a shard's machines were cut off while East was founded again, and then reached one node of the new directory.
They wrote under a lower epoch for as long as that lasted, if the new East had taken over from West, or if the first East had once been vouched for. In any case they gave reads of the old history without `Homeport-Unconfirmed`.

**Cause.** A takeover or a vouch ended the wait of bug 174. But the takeover comes with any node's share of the lease, and the vouch stayed in the last bulletin of the first directory. The wait held back only writes.

**Fix.** The directory's leader tells each node which shards it keeps there (`lease/placed.go`). A shard from before the directory's restart raises its epochs, takes over or uses a vouch only once it has been named so, since that restart.
Until it has raised its epochs the lease does not cover it, so its reads are marked.

**Tests.** `TestAReplacedShardHasNoUseOfItsSuccessorsLease` and `TestAShardThatWasNotReplacedGoesOnWithoutWest` in `test/stories`.

**Cost.** After a directory has lost power, a shard's reads are marked, and its writes wait, until the directory has found the shard and the shard has raised its epochs. A share has a new field.

**A stop that this left.** When the former machines meet their successors, their replicas are erased as a rival history. That may be a further loss, so the successors commit a lossy restart (`replica/rival.go`), and wait for the other region like any shard that may have lost writes.
If that is dead, they wait for `vouch region`, which is then true (`TestAVouchEndsTheWaitThatAShardsFormerMachinesCause`). `TestASurvivorGoesOnWhenAShardsFormerMachinesReturn` was expected to fail.
To go on unasked, the shard would have to know that the rival's epochs were all below its own. The erased replica does not say that, and no fix was tried.

**Not covered,** by reading only. A new founding that goes on by a false word, while such machines run, has agreed no epoch bump by which they could tell. That breaks no promise: [a false word](../../docs/reference/promises.md#what-is-not-true) can always give two writers.

**Found by** an independent tester of the fix of bug 174, on real processes.
