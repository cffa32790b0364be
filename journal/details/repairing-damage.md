# How damage is repaired

2027-01-08. [The runbook](../../docs/runbooks/damaged-data.md) has the steps for an operator. This is how it stood at `25bedfdd`.

## The mechanisms

Repair never destroys: a node gives up nothing that it holds until a whole replacement is durable.

- The store keeps its index twice, and the index has each value's checksum. A value that cannot be read is fetched by its key and checksum from any
  other replica, in either region, with no leader (`replica/repair.go`). Meanwhile a read of it goes to another replica.
- A replica that has lost both its manifests makes them again from the footers of its segments (`segments/footer.go`).
- A value that no store has is put together from what is left of it on each replica (`replica/repair/combine.go`), and from the same document wherever else it lies: a Raft log,
  even an erased one, the outbox or the record (`replica/rebuild.go`, `shard/rebuild`). The checksum says whether the result is right.
- A store is not known to be sound until it has been **scrubbed**, which follows every start and any new damage (`segments/scrub.go`). Until then its node reuses no file of its Raft log, unless the disk
  goes on filling after writes are refused, and none of its leaders lets a replaced node erase a replica.
- A replica that cannot read what an entry needs is **held**. It goes back to its last checkpoint and applies nothing, but still takes entries and
  votes. It goes on once it has the value, or a snapshot (`replica/hold.go`). The node's other shards are not affected.
- A start reads on past damage in the Raft log, and asks the other replicas for the entries in the gap (`replica/gap.go`).
- An entry that leaves a log stays on the disk, and can be asked for, until its replica is sound (`replica/kept.go`). If nobody can fill a gap, the writes beyond it come back
  from the other region, or go to the ledger (`replica/rescue.go`, `shard/rescue.go`). So do the intact writes of a damaged entry, which are found by their own checksums (`wal/labels.go`).
- One function deletes a replica's keys (`destroy` in `replica/erase.go`). It first sets aside in a file every write whose place in a log their successor lacks, and keeps the keys if it cannot.
  The file is deleted once the leader has found each write in force, or has filed it (`replica/unfiled.go`, `shard/salvage`). The file also has the replica's quotas, homes and discards, which are
  made again (`shard/lost_decisions.go`), and if need be a list of its records, which shows what it had deleted (`shard/lost_deletes.go`), and its tenants (`shard/lost_creations.go`). A write that an election overruled is left out (`replica/overruled.go`).
- A record that no replica has is refused, with an alarm, until a put or a delete replaces it (`shard/lost.go`). A write that needs it and is already in the log is
  made **void**, once every replica has said that it never applied it (`replica/void.go`).
- An item of the ledger that no replica has is **set aside**: commands take it for missing, and a note keeps any decision on it until a copy is found (`shard/lostitems.go`).
- A deposed shard that has lost some of its stranded writes, or what would undo them, hands what is left to the ledger, and is re-seeded. A lost record crosses in a re-seed as a **stand-in**, which is refused likewise.
  The receiver first looks for that record in its own replicas, by its checksum, and takes the stand-in only if none of them has it (`fillIn` in `shard/mirror/reseed.go`).
  Its leader then looks in both regions once a minute, with an alarm, until the record is found or written again (`shard/standins.go`). A lost item of the ledger or run of a log is sought in the same way (`shard/lacking.go`).
  The receiver keeps its old keys for as long as anything is lacking (`shard/staging.go`).
- If no replica of a shard can go on, its leader **reassembles** a state from what each can read (`replica/reassemble.go`). The shard uses that only to hand its unsent writes to the other region's
  ledger, and is then re-seeded (`shard/reassembled.go`). Entries, records and items that no index locates are found by their labels in the segments (`segments/label.go`, `shard/salvage/unindexed.go`), and the files are kept.

## What each kind of damage leads to

| The alarm names | What clients see | What to do |
|---|---|---|
| A record | `unavailable`, with the record's key, for a read of it, for a page of a list that includes it, and for a write with a condition on it. It is never said to be missing. Backups of its tenant fail | Replace it with a put or a delete that has no condition, from a backup if you have one |
| A record whose damage `came with a re-seed` | The same, unless the other region has the record | The other region had lost it when it sent the shard. It is asked for once a minute, so the alarm ends that long after it is found or replaced. No metric counts it. The shard keeps its old keys until then, which takes up to twice its room on the disk |
| A stranded write or a log whose damage `came with a re-seed` | This region's ledger counts the write, and either marks it `incomplete`, or does not list it and is not called `complete`. A replay that depends on it is refused, and if it may be a tenant's creation, only an admin can list that tenant's writes. Readers of the log are told that it is trimmed | Use the other region's ledger. It is asked for once a minute, and the shard keeps its old keys meanwhile. A log's alarm also ends when the log is trimmed further |
| A stranded write, in both regions | Pages of the ledger that include it are refused, and so are its replay and its discard. The ledger is not called `complete`. So is a replay of another write that depends on it, such as any write of a tenant whose creation it is. An admin can still discard those. A repeat under its idempotency key may be refused until the key expires | Start any node that is down. If that has the item, it comes back, with any decision that was made meanwhile. Otherwise ask the tenant what it wrote |
| A dictionary of a tenant | `unavailable` for reads of the tenant's records that were compressed with it, and for its commits that merge, add or check. A re-seed goes on without it | All twelve copies are damaged or out of reach. If none comes back, put the tenant's records again from a backup. The alarm stays, and so does the refusal of those commits |
| The keys that a shard had before its re-seed | Nothing | Nothing. They go when the alarms that `came with a re-seed` end |
| A log, in entries that the other region has | Readers of that log are refused there | Nothing. The entries are trimmed in time |
| A log, in entries that the other region lacks | That shard's writes do not reach the other region | After a minute the shard drops its log, takes over the shard's tenants, and re-seeds the other region. Afterwards run `homeport failback` |
| A replica that is kept from applying writes, on one node | Nothing | Nothing. It is being sent a snapshot, or waits for a lost record to be replaced |
| The same on all three nodes of a shard | `unavailable` for that shard in this region | If a node is down, start it. Otherwise it is re-seeded |
| A key, in a region that is rejoining | Nothing, since the other region serves the tenants | Nothing. If it is needed to undo a write, the shard is re-seeded, and that write is listed in the ledger without what it overwrote |

A re-seed does not go on without a record or a stranded write until the receiving region's replicas have been searched for it. If the receiving leader is damaged, that shard's
re-seed waits while one of its nodes is down or a disk refuses reads, since the only sound copy may be there. Start that node, or replace its disk.
In a region with a spare node the wait also ends once the node has been replaced, and a stranded write that only it has then misses the ledger. So start it soon.
If the record did not come, a node that returns with it keeps its replica, and logs `could not take a snapshot in`, until the leader has fetched the record. That takes a minute or two, and needs the shard's other two nodes, so start them.

A put or a delete of a lost record is accepted at once if the record fails its checksum on all three replicas, and otherwise after a minute, in case
a disk recovers. The write cannot be undone: if a takeover strands it, the shard is re-seeded. The tenant's `bytes` fall by the record's size if the start of
the record is left on two replicas. Otherwise they are counted afresh by the write that replaces the tenant's last lost record.

## A node cannot use its Raft log

A segment of the log with sectors that fail with an I/O error does not stop a start. The node logs `the log is damaged`, fetches the entries from other replicas, and deletes the segment once it has caught up.
If that deletion fails too, the node says so and goes on. Replace the disk when you can.

If a start fails with `the log cannot be used`, the error is of another kind, such as a missing permission, too many open files or a read-only file system. Mend that and start the node again. Delete nothing.
It also fails so if a segment cannot be opened at all, since that file may be intact and hold the only sound copy of a write. If the file is beyond repair and the region's other
nodes are ready, move it out of the data folder. The node then fetches its entries from them.

Mend a disk that fails reads before you start its node, if you can. What a start cannot read at the end of the log does not return to that node's log. If the other replicas lack it too,
the node keeps the file and reads it again until the disk returns it. It then goes to the ledger.

## A node has given up entries of its Raft log

If no replica can supply a damaged entry, and the three damaged copies do not make it whole, the entries after it cannot be applied, since their answers may have depended on it. The shard goes on without them, and
`homeport losses` reports a loss window. What had crossed the link comes back from the other region by itself. The remaining writes and creations of tenants go to the ledger
of both regions, once the shard takes writes again and the other region has heard from it. Until then the nodes keep them on their disks, so do not empty those.

A few such items can also appear with no damage, after any restart that lists a possible loss. A node that returns late may have writes that the others lack, and cannot tell whether they were acknowledged.
They are left out if the others had gone on writing without that node before the restart, and its disk is sound.
As a rule they were not, and their clients have sent them again. So if an item has no idempotency key, look at its records before you replay it.

1. Run `homeport stranded list`. These items have `outcome_unknown`, since nobody can tell what their clients were answered. A tenant's items from one disk are in the order in which they were sent.
   But one whose `seq` is 0 may be listed after a newer write that a takeover stranded, that another disk had, or that was made after a move. If you force several at once, it is then left open.
2. Look at each item that has a condition, with `homeport stranded show ID`. Its client may have been refused, and **a replay does not check the condition**. A write may also have been refused for its epoch or its quota, or never answered.
3. **Do not force an item that has `may_be_in_force`.** The tenant may have had that write, and later ones since. Ask its client, or compare it with the record, and discard it unless you know that it is missing.
   The others are not in force. Compare each with its current record, which may be newer, and replay those that you want, in order, with `--force`. An item is closed by itself if its client repeats it with its idempotency key.
   A write with the conflict `tenant` may be of another tenant of that name, and force does not make it. Force its creation if the ledger has one. Otherwise make sure whose it is, put its records yourself, and discard it.
4. The damaged write itself is gone, unless it had crossed the link. So are any moves, changes of quota and discards after it. Go on as for any loss window.

If a node logs `the disk fails to read entries that were given up`, it has handed over those that it can read. It keeps the files, and tries the rest again every 30 seconds.
The ledger is incomplete meanwhile. If the disk will never read them, give their writes up: stop the node, move the files that `the log is damaged` has named out of the data folder, and start it.

## A node has set writes aside

Alarm: `NODE may have the only copy of writes to shard N`.

A replica that returns after its shard has gone on without it may have acknowledged writes that nobody else has. Before its keys are deleted, it copies those to `DATA/copies/unfiled`.
So does each replica of a shard that is re-seeded, if it has trimmed writes that the other region lacks. If its leader cannot, the alarm is `shard N waits for its re-seed`: make room on that node's disk, and it goes on within a minute.
It hands them to the shard's leader, which files those that neither region has, and then it deletes the file. Decide on the items as above.
If both regions had lost writes whose entries were trimmed, each record that they left is an item of its own, marked `incomplete`. So is each record that they deleted, unless it has been written again since.
If you can choose, put the oldest disk back first, and decide on the items once all are back. The delete of a record that was also created in the lost time is filed along with its put.

The disk's quotas, changes of home and discards are made again by themselves, unless somebody has changed that setting since. A tenant that was moved gets its home back and keeps its owner, so run `homeport failback`. A move that never reached the other region is not made.
A tenant whose creation was lost too is in the ledger as a creation. It gets its quota and its home when you replay that, or when its client repeats it with the same key, and is owned by the region that does so until a failback.

A write that destroyed pages of the index hide is filed with `may_be_in_force`, if its entry, its record or its item of the ledger is whole. A record may be filed in several versions, of which the last listed is the newest, and it may have been deleted after them all. The files are kept in any case.

- The leader files nothing until the other region has heard from it, since that region may have the writes in force. Heal the link, or start that region, on empty disks if its own are gone.
  A shard with no writes records that only every ten seconds, and a new leader counts afresh, so just after a restart or a takeover the filing can take about 15 s.
- If the node logs `could not set aside the writes`, it keeps the replica, which stays behind, and tries again every ten seconds. Give the disk more room, or mend it if it refuses reads.
  If that cannot be done, keep a copy of the data folder and start the node on an empty disk. That gives up the writes.
- If it logs `could not read writes that were set aside`, it has handed over those before the damage, and tries the rest again every 30 seconds. To give them up, move away the file that it names.

## A node has kept files that it cannot read

Alarm: `NODE has kept the files of a replica with a damaged index in DATA/copies/unfiled/SHARD-unindexed-HASH`.

The replica may have had writes that its shard went on without, as above or by giving way, but it had lost both its manifests and a footer of its segments, or both copies of a page of its index, or it had been put together from such replicas. The node has set aside the writes that it could find,
and has copied all the replica's files to that folder before it replaced them. The shard serves as usual. **The ledger may lack writes that are in those files,** even when it is called complete.

1. If another of the shard's old disks survives, start its node on it. That files whatever it has.
2. Move the folder out of the data folder. That ends the alarm. No command reads the files, and they hold tenants' documents, so keep them safe if the loss window matters, and otherwise delete them.

## A node has preserved a Raft log

If damage has destroyed an entry that the other region lacks, its write is made up from its records, and marked `incomplete` in the ledger. The commands that its replicas' Raft logs have from that place
are filed too, as `outcome_unknown`. So is the whole write, if a node that was away returns with it. Before the shard goes on without the entry, each of its replicas also copies
what it can read of the shard's Raft log to `DATA/copies/unsent/SHARD-TERM-OFFSET`. The three files may differ, and any of them may have the write.

No command reads them, and they hold tenants' documents. Each is a series of `Command` messages (`internal/core/shard/shardpb/shard.proto`), each after its length as a varint. They are in no certain order,
they include writes that were refused, and their documents may be compressed. Keep the files if the loss window matters.
Otherwise empty them with `truncate -s 0`, since a node writes a shard's latest file again at its next start if it is missing. A node that has no room for the file stops, and tries again when it is started.

## A shard is stopped on all three nodes

That happens only if each of them is damaged, or was erased for missing a restart. Below, shard 7 is stopped in East.

If the replicas have lost different pages of their indexes, they first try to merge their checkpoints. A node logs `the merged checkpoint is whole`, and the shard goes on with nothing lost and nothing for you to do.

Otherwise the shard gives way after 20 s. Its leader logs `no replica can be repaired`, and puts together what the three can read. West takes over the shard's tenants, files East's unsent writes in the ledger, and re-seeds East. Then:

- See `homeport losses`, which lists a loss window, and decide on the items in `homeport stranded`. An item that was made up from its records is marked `incomplete`, and may lack some of its operations.
- Run `homeport failback --to east`.
- If some write could not be handed over whole, see the preserved Raft logs.
- If a replica's index was damaged and West lacked some of its entries, the node has kept its files, for which it needs room. The writes that it found without the index have `outcome_unknown` and `may_be_in_force`. One may also be listed as `incomplete`: replay the whole one. Changes of quota or home and discards that it found in that way are made again by themselves.
- If both manifests were lost, and the segments' footers could not stand in for them, the leader has moved the shard's segments to `DATA/copies/unindexed`. No command reads them, and they hold tenants' documents. Keep them if the loss window matters, and otherwise delete them.
