# Repair never destroys

2027-01-05

## The problem

Until now a replica that met damage erased itself, and was sent a snapshot. That is right only while the other two are whole, and nobody checked.

- With one flipped bit in a different record on each of three replicas, each sender of a snapshot met its own bit and erased itself too. In a cut
  that lost 40,000 acknowledged records within 3 s, each of them intact on two disks.
- One bad index page at a start set aside the node's whole store and log, and a disk that was three quarters full then deleted them.
- A start cut the Raft log off at its first bad record, for all groups.
- An I/O error ended the process, at the next write that read the file and again at every start.
- The store's own accounting errors counted as damage, so one bug could have erased all six replicas.

## What a replica needs in order to mend itself

TigerBeetle's replicas are the same byte for byte, so one asks another for a block by its address and checksum. Ours checkpoint and compact when
they please, and the other region's have other Raft indexes altogether. We weighed three ways. Only the last was built.

| Way | Why not, or why |
|---|---|
| Keep the damaged replica until a whole snapshot has arrived | It destroys nothing, but mends nothing either if every sender is damaged somewhere |
| Fetch a range of keys as of an applied index | The two must agree on an index, a replica that cannot apply cannot reach it, and the other region has no such index |
| **Fetch a value by its key and its checksum** | The checksum says whether an answer is right. So any replica of any age, history or region may answer, with no leader |

The third needs the checksum to outlive the value, so it moved from behind the value into the index. The paper on protocol-aware recovery keeps
identifiers apart from data for the same reason. It also needs the index to survive, and no other replica has the same index. So the index and the
manifest are kept twice on each disk, as ZFS keeps its metadata. That also covers values of 64 bytes or less, which lie in the index.

That is not cheap. These are from `go test ./internal/core/storage/segments -run none -bench Shapes -benchtime 1x -scale 0.15`, before and after.
The machine was busy, so its timings showed nothing beyond their noise, and are left out.

| Shape | Bytes written for a write | MiB on disk once loaded |
|---|---|---|
| orders | 583 → 1,075 | 503 → 570 |
| small-tenants | 574 → 707 | 177 → 205 |
| one-tenant | 1,504 → 2,274 | 341 → 393 |
| long-keys | 876 → 1,311 | 431 → 684 |

At 3,000 writes a second a node writes 1.5 MB/s more. Parity over the index would cost less, and we did not try it.

We also thought of correcting single bits from the CRC alone. Once in some 30,000 tries that would "correct" a page of garbage, and give a wrong answer.

## When apply needs the value

Apply must be the same everywhere, so a replica that cannot read what an entry needs is *held*. It drops what it has applied since its last
checkpoint, stays in Raft, and goes on when the value has come. If the others have overwritten the value meanwhile, it takes a snapshot.

If no replica has the value, all three would be held for ever. We weighed three ways out.

- The leader could read every record before it proposes a write to it. That is simple and safe, but taxes every write with a read and a worker's wake-up,
  for a fault that may never come.
- Each replica could give up by itself, and refuse the write. But one that is applying its log again after a restart would refuse a write that it had acknowledged.
- **The leader commits a *void*,** which tells every replica to skip that one proposal. It may do so only when every member says that it has never applied it. This costs nothing until it is needed.

From then on the leader knows that the record is lost. It refuses conditions on it, and marks other writes to it so that no replica needs to read it.

## What the simulators found

Each of these lost a record, or stopped a shard, in a version that passed all our stories.

- **Erasing for other reasons destroys too.** A replica that missed a restart of its group was erased, as always. It had the only sound copy of a value, which the
  leader found out 400 ms later. We first kept the deleted files open until the snapshot had come. Another seed then killed the node in between. Now the keys stay on disk, marked as abandoned.
- **A snapshot replaced a sound copy on a disk that was failing reads for two seconds.** A replica now refuses a snapshot that lacks a value while it cannot read the place where its own would be.
- **A replica's log may be the only copy.** So one that is not empty refuses such a snapshot until the sender has written the value off.
- **One checksum covers many records** in a run of the outbox. Three bits in three records failed the same run on all three replicas. Replicas now send what is left of a value,
  and the asker tries the majority of three, and the ways of splicing two.
- **A held replica with the best log could not be elected,** because Raft refuses a candidate with a change of members unapplied, and nobody else could be either.
- **A put over a record that was only unreadable for a moment** left its tenant's size wrong. That now waits a minute, unless all three copies fail their checksum.
- **The only copy of an acknowledged write lay beyond a gap** that nobody could fill, since the others had trimmed those entries. The replica dropped it (seed 1000001732).
  It now sends its last entries along as it asks, and a replica whose log they carry on takes them.
- **Whole entries were dropped after a gap that had hit none of theirs** (seed 1000003140). They began a new term, so no replica could tell what they followed. Each record now has the term before it.
- A start that had to rewrite a manifest's mirror failed on a full disk.

Two mistakes were the tests' own. Bits that we flipped in the simulated disk's memory were gone after a power loss, so the first stories with restarts proved
nothing. And the first version of the simulator's fault went on flipping bits in values that nobody had read, and in values that only one store had yet, until no
copy of some was left. It now hits only records that three stores have, and waits until the last flips are gone.

Of 2,200 seeds with damaged disks, run as these were mended (`make simulate FROM=1000001001 SEEDS=1500` and `FROM=1000003001 SEEDS=700`), three failed: the two above, and 1000003054.
So did seed 1420 of 1,500 of `TestRandomDamage`. The next section takes those last two up.

## The logs are sources too

We supposed that seed 1420 lost its value because an erased replica keeps its store and drops its log. That hole was real, and a story showed it. But it was not the cause.
Printing where the value lay every 20 ms showed that the erased replica had been behind, and had never had it. The other two had it in their stores, where both
were damaged, and in their logs, which were trimmed within a second and before anything read the value. Five of 2,000 seeds failed, and the one other that we traced was the same.
With the simulator's fault made dense again, one seed in 100 lost records, also in a shard with a replica that was behind and then erased.

So repair never looked in a Raft log, nor took a record from its entry of the outbox, or the entry from the record. We weighed three ways to make it.

| Way | Why not, or why |
|---|---|
| An erased replica applies its log to its abandoned keys first | It helps only that replica, and an uncommitted entry could overwrite the last sound copy of something else |
| Read every checkpoint back before its log is trimmed | It reads all that is written once more, mostly from the page cache, and damage that comes a moment later is as fatal |
| **Search the logs for the documents of a damaged value** | A document is packed once, so its bytes are the same wherever it lies. The remains say where it goes, and the checksum whether that is the value |

The search reads a group's whole log, so it comes only when no store has the value, and then at most once a minute once that has lasted. A log is spared while its replica has damage that has yet to be
searched for, and so is an erased one until its successor is ready. Both come out of the budget for followers that are behind.

`TestRandomDamage` was wrong too. It spared one node for each value, but that node might never have had it, and no system can save a value from damage that nobody
notices until the last sound copy has been trimmed. In that case it now damages the second store only while that node's log has the value, and has the node read it. All of seeds 1 to 2,000 pass
(`go test ./internal/core/raft/replica -run TestRandomDamage -seeds 2000`). The simulator's fault now flips up to 40 records a node, whether or not three stores have them, and does not wait for the last flips to be found.
700 seeds passed with that (`make simulate FROM=1000010001 SEEDS=300` and `FROM=1000020001 SEEDS=400`).

## Shards that never came to rest

- **A rejoin whose undo was lost** proposed a step, made it void, and proposed it again. It now becomes a re-seed, and its writes go to the ledger without what they overwrote. Its records are
  half undone by then, so it may not take over until it has the snapshot, even on an operator's word.
- **A snapshot for the other region began again at every damaged value,** five seconds later (seed 1020002701 of `d07503a`). It now waits for the value.
- **Two sound replicas were erased in turn, for missing restarts that the third had helped to commit with a ruined store** (seed 1020006671). An erased replica that nobody can send a snapshot now
  applies the log from its first entry. That helps only while the log has never been trimmed.
- Seed 1020004985 seemed to give a false lag. The replica did have the write during the call, and was then held and went back to its checkpoint. The checker looked only at the call's two ends.

## What a review on real processes found

- Entries that filled a gap came without the term before them, so three logs that were damaged on either side of a change of term dropped 40 acknowledged writes.
- Of two whole manifests the first was used, even if it was old, and the segments that only the other named were deleted.
- A replica whose manifests had been deleted passed for an empty one, and dropped its log.
- Worst, a log whose oldest file had been deleted had no gap, so the watermark proved the disk current. With one other node behind, 50 acknowledged writes were lost with no alarm.
  The log now records which segments it has retired.
- A log of one segment had its secret only in the first record, so one bit there made every entry unreadable. The secret is now also in a file of its own.
  A second record in the segment would have shared the first one's sector, and a second segment would have been retired in time.
- A segment that could not be opened or synced stopped the node at every start. One that was read and cannot be synced is now a gap. We first made one that cannot be opened a gap too (`90e0e03`).
  That was wrong: within six seconds the node deleted a file that it had never read, which held an entry's only sound copy, and 21 writes were lost. Such a file stops the start again, which costs only time.
- Sectors that could not be read at one start passed for the log's end, and the next segment made that end final. A read error there is now a gap, and a later start reads past the end.
  It does not put those entries back in its log, where they could override what the node has acknowledged since. It offers them to replicas that have a gap.

## An entry that is lost in all three logs

The same review flipped a bit in one entry on all three disks. The 40 acknowledged writes after it were intact everywhere, and were dropped and then written over.
They cannot simply be applied: a condition, a sequence number or a quota in any of them may have depended on the lost entry, so they could get other answers than their clients were given.

Independent damage hits different bytes of the three copies, so the replicas first try to put the entry together, as they do a stored value. A start keeps the bytes of up to eight damaged records,
and a replica that cannot fill a gap sends those instead. Each disk salts its checksums, so only the asker's own can judge the result. That also means that the result is a record which this disk once held.
Our first version kept only what lay between two intact records, and so missed an entry at the end of a segment.

If that failed, a replica at first copied the later entries to a file in `given-up/`, which saved the bytes and did not bring the writes back.
[They now go to the ledger.](entries-that-leave-a-log.md)

## What larger sweeps found

12,000 fresh seeds with damage at `29e1bb8` had 12 failures, and following them up found a thirteenth.

| Seeds, less 1,021,000,000 | Cause | |
|---|---|---|
| 8396 | A start moved a log's base without saving its members and lineage. After a passing read error two whole replicas looked like rivals and were erased, and acknowledged writes were lost | Mended |
| 4397, 10250, 10865 | A log with a gap before its checkpoint dropped the intact entries between the two, which followers needed | Mended |
| 1767, 2830 | The search of the logs ignored dictionaries, and took another version of a short document for a repair | Mended |
| 9054 | A compaction deleted a segment's mirror while a snapshot was reading it | Mended |
| 4442, 9422 | A node that was given one new replica lost the proof that its others were current, and then waited for an operator | Mended |
| 20036 | A rewind started Raft with a commit index behind the checkpoint, and the node panicked | Mended |
| 5554 | A rewind met an unreadable entry. The intact entries beyond it were then only in memory, apparently because their segments were being retired, and a kill lost them | [Mended](entries-that-leave-a-log.md) |
| 7609 | Two replicas were erased, the third had a lost record, and a re-seed cannot pass one | [Mended](a-shard-that-cannot-be-repaired.md) |
| 8016 | Only a node with a ruined store had the newest checkpoint, and its followers refuse its snapshot for ever | [Mended](a-shard-that-cannot-be-repaired.md) |

A seed takes another course whenever the code changes, so replay the open ones at `29e1bb8`.

The race detector found a mistake of ours in the mirrors. Under it the in-memory file system overwrites a buffer that it has written, as its interface allows, and we wrote each buffer twice.

## What is left

- What damage to the Raft log can still cost is listed [in its own entry](entries-that-leave-a-log.md#what-is-left).
- What a shard can still lose or wait for, when no replica can be repaired, is listed [in another](a-shard-that-cannot-be-repaired.md#what-is-left).
- A replica that has lost part of its index finds a value there only by another replica's remains of it, and by reading all its segments. On a large shard its answer may come too late.
- Except for a record, the search of the logs needs a value's remains, with sound bytes around its documents. It cannot help if no disk returns any.
- A checkpoint is [read back once](../bugs/2610-a-log-was-trimmed-over-a-damaged-checkpoint.md) before its log is trimmed. Later damage that nobody reads is found at a start, or within a day by compaction.
- Two replicas that are held, with the third down, stay held until it returns if it has the only copy of what they need.
