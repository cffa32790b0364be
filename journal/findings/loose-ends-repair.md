# Loose ends of repair

Suspicions about damage that we could not turn into bugs, and stops that we have kept.

## Does a reassembly drop a kept bank without a search?

It did, if the shard's state was lost too, since only the state says that the spare bank is an old one. We could not make that lose a record. The replicas mend one another while they are stuck, and followers that have the record refuse the leader's
snapshot, so the re-seed found it on those. But the leader had deleted its copy, and [such a snapshot is now taken more readily](../bugs/91-a-replica-with-a-lost-record-denied-its-shard-a-quorum.md). So the bank is now kept until it has been searched, as any other is
(`keepSpare` in `shard/reassembled.go`). The test is `TestAReassemblyThatHasLostItsStateSearchesTheKeptBank`.

## A shard that has given way stops if the other region then loses its disks

That wait stays. The reassembled keys have holes, in which a record may be missing or be of another age than the rest, and the other region has nothing to check them by. To serve them could answer `not_found` for a record that exists.
To be re-seeded would destroy the only trace of writes. The other region's right disks end the wait with nothing lost, and [an operator's choice](../../docs/runbooks/damaged-data.md#a-shard-is-stopped-on-all-three-nodes) ends it otherwise.
A command that exported those keys would make that choice cheaper. We have not written one.

## Replicas that cannot be merged, and cannot give way

Three replicas that have each lost a different page may be beyond an exact merge. In a cut the shard then stops until the link heals, when it gives way. An exact state could be had by rolling an older page forward from the logs,
but that needs a rule for each table, and each could give a wrong answer. We have not tried it. The stop outlasts the cut if the other region lacks entries that have been trimmed. That is part of [what is left of bug 60](../bugs/60-damage-to-one-thing-stopped-a-shard.md).

A dictionary that no index locates also stopped a shard. No node makes dictionaries any more, and folders that have them are refused, so that cannot happen.

## The faults that had been softened

- The simulator again ruins any store, even the newest of a region's old disks.
- It no longer takes damage back when a Raft log has the last sound copy. If that log is on the damaged node and the node is running, it restarts the node, which must then find the damage before it reuses the log.
- `TestRandomDamage` also damages a second store while only the first one's log has the value.

Two allowances remain, and no design could do without them. Damage is taken back if no file in either region has a sound copy. And a node is made to read or to restart when only a log has one. However often a node checked its store,
damage could come between the last check and the write over the log's file, and a log that is never written over fills the disk.
