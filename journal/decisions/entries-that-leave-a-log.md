# Entries that leave a log

2027-01-05

*Partly superseded:* bugs [13](../bugs/13-a-returning-replica-was-erased-with-its-unsent-writes.md) and [21](../bugs/21-the-ledger-was-given-writes-in-force.md) mend much of [what is left](#what-is-left).

## The problem

[Repair never destroys](repair-never-destroys.md) held for the store, and not yet for the Raft log. A review on real processes showed two things.

- With the same bit wrong in one entry on a region's three logs, the 40 acknowledged writes after it were out of reach, although they were intact on three disks. They went to a file that nothing read.
- An entry could leave a log in four ways, and each had a keeper of its own: fragments that could not be joined, a log whose store was too old, an erased log, and that file. Three of the four lived in memory.
  So each had a hole: the next stop forgot them, or other groups' writes trimmed their segments. Seed 1021005554 of `29e1bb8` lost writes through one of these.

## One rule for keeping them

An entry that leaves a log stays where it is on the disk, and can be asked for, until its replica is sound. We weighed four ways to make that so, and built only the last.

| Way | Why not, or why |
|---|---|
| Trim nothing while a replica is unsound | All groups share the log, so one stuck replica fills the disk. A budget would bring the hole back |
| Write the entries again at the end of the log before each trim | An erased log can be as long as the whole log, and would be copied again at every trim |
| Copy them to a file | It needs room just when a disk may have none, and a second format with a second reader |
| **List their stretch of the log in the group's head, and skip those segments when trimming** | It writes a few bytes, a restart forgets nothing, and a stuck replica holds only the segments that it held when it got stuck |

Nothing but the list is in memory. A worker reads the stretches for whoever asks: a replica with a gap, the search for a damaged value, a start, or the ledger.

The numbers of the segment files may now have holes. A start tells a hole from a deleted file by the records that say what was retired. That also let a node go on when it cannot delete a segment.
A last segment with no record used to be deleted, although it may only have read as zeros. Each segment's first record now names the last one before it that had any record, so the empty one can stay.

We thought of naming entries by a chain of checksums, as values are named, so that any copy of any history could answer. Every slot, base and snapshot would have to carry one. A stretch has its history's lineage instead.

## The writes beyond a lost entry

They cannot be applied, since a condition or a quota in any of them may have depended on the lost entry. Executing them anyway could put in force a write whose client was refused.
What had crossed the link needed no new mechanism: the shard finds that its peer has more of its log than it has, and is re-seeded. The rest goes to the ledger, where an operator decides.

Each replica sends the leader the writes that it gave up, and keeps their segments until the leader has committed them. The hard part was to file only what is really lost, and only once.

- **The group may have the entries,** in another replica's checkpoint. The applied state therefore remembers where each of its last 32 terms ended.
- **The other region may have sent them back.** A command has no offset, but its entry of the outbox has the command's time, tenant, key and fingerprint. The outbox is a prefix, so all before the last match is settled, refusals included.
  That is why the writes go newest first. Our first version only searched the outbox, which keeps five minutes. On real processes it filed 1,001 records that were in force,
  and a forced replay would have rolled them back. So each span of a log now names the last write before it, and spans outlive their entries.
- **Three replicas send the same writes, again after each restart.** An item is known by its time and its content.
- **The documents are compressed with a dictionary that may have been given up too,** so the sender unpacks them. A dictionary is now proposed twice, or losing that one entry would cost every later write,
  and a shard keeps its own through a re-seed.
- **Both regions may each have lost an entry.** Our first version skipped the other region's batches, since that region sends them again. But a write in West's lost entry may be intact only in a batch beyond East's gap.
  Such writes are now filed too, once it is plain that they will not come again.

An item cannot have the token that its client was given, since the offset in that depended on the lost entry. The token is answered `lost`, and the item is found by its tenant and its key.

## The other writes of a damaged entry

A second review found that one bit still cost every write of its entry, which under load is hundreds. Our first mend gave each proposal a checksum, and followed the chain of lengths through the damaged record.
We thought that searching the bytes was unsafe, since a tenant could put forged proposals in a document. That mend left four losses: damage to the entry's index, term or a length; an entry with none after it;
more damaged records than a start holds in memory; and damage found by a running node. `salvage_test.go` has a story for each, and all four failed.

One rule replaced it: **a stretch of the log that cannot be read is kept, and the rescue searches its bytes for proposals.** On the disk each proposal has a label with its group, term, index, place and length, so the search needs nothing around it.
What remained was to make a label that cannot be forged. We weighed three ways, and built only the last.

| Way | Why not, or why |
|---|---|
| A second record that lists the entry's proposals | It lies beside the entry, so one bad sector can take the list and with it every write |
| The leader seals each proposal with a key of its term | The key must survive the same damage, and proposals from a recycled file's earlier use would still pass |
| **Each node seals the label as it writes it, with the segment's salt** | The salt already protects records from both forgery and stale bytes. The checksum leaves the messages between nodes |

A label takes about 15 bytes of the disk where the checksum took four, and an entry is copied once more as it is written. We have not timed that.
The three copies of a record now differ in their seals, so those are blanked before damaged copies are put together, and made again to judge the result.

A torn write cannot be told from damage to the last entry, so it is searched too. Its intact proposals are filed only if the group has since listed a possible loss and lacks their entry.
A crash of one node therefore files nothing. A power loss of a whole region files at most the writes that were on their way to a disk, whose clients were told no outcome.

## Smaller mends

- The log of a replica that is erased is now given up like any other, so its writes are filed if the group lacks them. Before, a replica that returned after a false vouch only offered them for repairs.
- That held only while the group was still placed on the replica's node. One that had been replaced meanwhile deleted its log at once, with the only copy of those writes. It now hands them over first.
- A replica whose manifests and first entry were damaged still had its lineage, in its log's head. Two sound replicas on older disks were erased for lacking it, and nobody could lead. A replica that has nothing else now reports no lineage.
  We found these two by tracing runs in which a region returns to old disks, the newest of which is ruined.
- A log's lineage lay in one record. It is now written twice, a sector apart, and again whenever it changes. Writing it twice at first made an idle node with 30 groups and tiny segments trim its log for ever,
  since the heads of one trim counted toward the next. They no longer count.
- A replica whose state can be read again stops Raft until it has rewound. It used to let Raft lower the commit index meanwhile, and then raise it a second time.
- A replica with a gap asked only the members that its roster or its placement named. In seed 1040005018 damage had taken the roster too, and the whole region had restarted. The placement comes from
  the directory, whose other two voters waited for this replica's report, which it withholds until the gap is settled. So the region never came back. The reports of those voters carry the roster,
  and a replica that knows of no member now takes it from them. It uses that roster only to choose whom to ask, so no rule of voting changes.

## What we saw

We ran the review's cases again on real processes, three nodes a region. These were before each proposal had its checksum.

| Damage | Acknowledged writes out of force | Of those, in the ledger |
|---|---|---|
| One entry on East's three, in a cut | 41 | 40: all but the damaged one |
| The same, and West had the damaged write | 40 | 40 |
| One entry on East's three and another on West's three | 20 | 20 |
| A shard's manifests on East's three, in a cut | 50 | 50 |

`go test ./internal/core/raft/replica -run TestRandomLostEntries -seeds 1000` damages the same entries in every log, amid crashes and moves. Values were rescued in 197 of the runs, none was both rescued and in force, and no other was lost.

Of 1,350 fresh seeds with damaged disks, run as this was built (`make simulate FROM=1030000000 SEEDS=750` and `FROM=1030001000 SEEDS=600`), one failed. In 1030000520 a replica returned after an operator's false word and filed writes that the others had lost,
and the checker did not yet know such items. A seed takes another course whenever the code changes, so seed 1021005554 could not be replayed. `TestEntriesBeyondAGapOutliveTheirSegmentsAndTheirProcess` tells a story like it, and failed before.

With the search for proposals, 150 more seeds passed (`make simulate FROM=1034000000 SEEDS=150`), both before and after an erased replica's writes were filed.
So did 200 runs of `TestRandomLostEntries`, which now allows only the loss of the value that was hit, and not of its whole entry. We did not repeat the cases on real processes.

A sweep of 12,000 seeds at `775779b` then had 45 in which an item was filed although no disks were lost, which the checker forbade. About half had no damage. A leader had proposed a write that was never committed,
and the group had then restarted without proof that its disks were current. Every node sees exactly the same if the write was acknowledged and a follower is back on an old disk, so no system that
keeps the one can leave out the other. The checker now allows such an item, but only for a call that may have been applied, and only if a possible loss names the tenant. All 45 meet that.
A review then found that a loss from an earlier part of a run excused such items for ever after. The loss window's times cannot settle that, since every simulated start has a wrong calendar.
So the history keeps each list of losses that it has seen, and a loss excuses no call that was sent after it was listed.
Seed 1062014377 at `c797469` showed a mistake in that rule. The item was a delete without an idempotency key, and many calls had the same content. The checker looked only at the first, which had reached no node.
It now looks at them all, and still demands one that may have been applied before the loss was listed.

## What is left

- A replica that loses its lineage to damage cannot tell whether the group has forgotten anything, so it has its uncommitted writes filed although no loss is listed. In seed 1062010151 at `c797469`, which the checker rightly fails,
  a leader was stopped with an entry that no follower had, and lost both manifests and parts of its log. The item is of a call that got no answer, and nothing is lost. The new leader could refuse it if it kept the term of its last lossy Restart.
  That is not built: a rival history may have used the same terms, and a mistake there would drop an acknowledged write.
- After a restart that lists a possible loss, a deposed leader's uncommitted writes are filed too. If an ordinary election came between them and that restart, the group could know that they were never acknowledged. It does not keep track of that.
- A write that is damaged in all three logs is lost, unless a checkpoint or the other region has it, or the three copies can be put together. A loss window is reported.
  Putting it together fails if the same bit is wrong in every copy, if all three checksums are hit, if the damage runs on into the next record, if no entry follows it, or if a log has more than eight damaged records or 1 MiB of them before it.
- Later writes are in the ledger and not in force. Acknowledged moves, quotas and discards come back from the other region. If both regions lose an entry, [a move does not](../bugs/2613-orders-after-an-entry-that-both-regions-lost.md).
- A write may be filed although it is in force: if the outbox has been trimmed past it and the last write that survived is not among the same run of entries, or if an operator vouched for the region while the other had the write.
- A damaged end of the log looks like a torn write. If that happens on every node that had the last entry, its intact writes are in the ledger and not in force, and the loss is listed as possible.
- What one start cannot read at the end of the log is rescued only if a later start reads it before its segment is trimmed.
- A replica that was away while an operator vouched for the others is erased when it returns. The writes that are still in its log are then filed, if the group lacks them. Since bug 13, so are those that its log had trimmed
  (`TestTheOutboxOfAReplicaThatAVouchLeftOutReachesTheLedger`). A term counts only with its history, and a replica with no room for them keeps its keys (`TestAReplicaThatCannotSetItsWritesAsideKeepsItsKeys`).
  An acknowledged write can be among them only if the operator's word was false. Every such write is on two of the three disks, so if the two that were vouched for are current, one of them has it, and the third is not erased until
  both have caught up (`judgeLeftOut`). If the word was false, the write is lost unless it had crossed the link, and [the runbook](../../docs/runbooks/disk-lost.md) says to copy the returning node's folder first.
