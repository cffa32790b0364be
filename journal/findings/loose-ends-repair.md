# Loose ends of repair

Suspicions about damage that we could not turn into bugs, and stops that we have kept.

## Does a reassembly drop a kept bank without a search?

It did, if the shard's state was lost too, since only the state says that the spare bank is an old one. We could not make that lose a record. The replicas mend one another while they are stuck, and followers that have the record refuse the leader's
snapshot, so the re-seed found it on those. But the leader had deleted its copy, and [such a snapshot is now taken more readily](../bugs/91-a-replica-with-a-lost-record-denied-its-shard-a-quorum.md). So the bank is now kept until it has been searched, as any other is
(`keepSpare` in `shard/reassembled.go`). The test is `TestAReassemblyThatHasLostItsStateSearchesTheKeptBank`.

## A damaged shard waits if the other region lacks its writes

That wait stays, in two forms, until sounder disks come or an operator says that none will ([bug 60](../bugs/60-damage-to-one-thing-stopped-a-shard.md)). In both, to be re-seeded unasked would put acknowledged writes out of force, even those that both regions had,
while a disk that has them may still return.

**The shard has given way, and the other region then loses its disks.** The reassembled keys have holes, in which a record may be missing or be of another age than the rest, and the other region has nothing to check them by.
To serve them could answer `not_found` for a record that exists. If the hole took the shard's state, they do not even say which term or epochs it had reached.

**The replicas cannot be merged.** Each page may be sound on some replica, but in checkpoints of different ages, and the older replica needs its lost page to apply the entries between. We looked at three ways to make an exact state all the same:

| Way | Why not |
|---|---|
| Take the lost page from the newer checkpoint, and apply the entries | A condition or a quota would be judged by a later record, so a write could be refused that was acknowledged |
| Take the newer checkpoint, and fill its hole from the older | The entries between may have written or deleted keys in the hole, and only applying them shows which |
| Check such a page by the checksum of the one that was lost | A page has the places of its values in one replica's files, so no other replica can make its bytes |

What is left is to roll a page forward with a rule for each table. A slip in any of those would give a wrong answer that nothing detects, so we have not built it. In a cut such a shard waits only until the link heals, if the other region has all that it has trimmed.

A dictionary that no index locates also stopped a shard. No node makes dictionaries any more, and folders that have them are refused, so that cannot happen.

## The faults that had been softened

- The simulator again ruins any store, even the newest of a region's old disks.
- It no longer takes damage back when a Raft log has the last sound copy. If that log is on the damaged node and the node is running, it restarts the node, which must then find the damage before it reuses the log.
- `TestRandomDamage` also damages a second store while only the first one's log has the value.

Two allowances remain, and no design could do without them. Damage is taken back if no file in either region has a sound copy. And a node is made to read or to restart when only a log has one. However often a node checked its store,
damage could come between the last check and the write over the log's file, and a log that is never written over fills the disk.

## Can a merge across adjacent lost pages drop a key?

We found no way. A stretch is skipped only where some replica has read that it has no key, and replicas differ only in how they cut their logs into runs, which `shard.Adjoins` checks. We also spoiled thirteen pairs of pages, near and far,
in two replicas with different runs. Eleven were merged, with every record right in both regions. In the other two the spoiled records were within 17 writes of each other, and the replicas were not merged.

## An incomplete item may not have its client's token

One run of the simulator reported that no client had sent a write in the ledger. The item was two of the five operations of an acknowledged write, with its epoch and `seq`, and was marked `incomplete`.
The reassembled state ended before that write, so the shard could not vouch for its offset, and filed it under another token on purpose (`renameUnsure` in `shard/reassembled.go`). To guess would risk giving one write another's token.
The client's token then reads as `lost`, and a loss window is listed.

That answer is true, and it asks for what `stranded` would: to write it again. So the checker was wrong. It now matches such an item by its epoch, `seq` and operations, but only if no client has the item's token and the client's own reads as `lost`
(`renamedTo` in `test/history/order.go`). That in turn needs lost disks and a listed loss, so a token that is changed for no reason is still caught.
