# Loose ends of erasing a replica

## The loss of a rival history whose disk is lost

A replica that gives up a rival history has a further loss listed, whether it is still a voter or has moved away ([bug 13](../bugs/13-a-returning-replica-was-erased-with-its-unsent-writes.md)). It notes that in its log before it drops an entry, so no restart forgets it.

If its disk is lost before it returns, no loss is listed, and no design could list one. Take two runs. In one, the missing node went on with an old disk on a false word, and acknowledged writes in a cut. In the other it was simply down.
If every disk of that history is gone and nothing crossed the link, each surviving node has seen just the same in both. The loss that the survivors listed when they went on without it is all that can be said.
A disk that fails in the seconds between its return and the new loss's entry is treated alike. Its first report may have been heard by then, and we make no use of that.
That breaks no promise: a rival history takes a false word, or disks that were rolled back, and whoever goes on without a node has already listed a possible loss. To act on the report would only move the moment before which the disk must not fail.

## Calendars do not decide what is filed

The leader once looked for a rescued command in the outbox only among the entries that were dated within a minute of it. Since [bug 21](../bugs/21-the-ledger-was-given-writes-in-force.md) it searches the whole outbox.
A command's time is now only a part of its name, which is compared for equality. `TestWritesAfterALostEntryAreFoundInTheOutboxWhateverTheCalendars` dates each write a day before the last.

## Every place that deletes durable data

We listed each call that removes, renames or replaces a file, drops entries of a log, or deletes a range of keys. It is not one function, but each kind of thing has one, and the callers do not judge for themselves.

| What | Where | What it rests on |
|---|---|---|
| A replica's keys | `destroy` in `replica/erase.go`, the only caller of `Replace` | What the successor lacks is in a durable file. Otherwise the keys stay, with an alarm |
| That file | `filed` in `replica/unfiled.go` | The leader has answered for every write and decision in it |
| A replica's Raft log | `closeLog` in `replica/erase.go` | Its entries are kept, or `destroy` has just set aside what they owed |
| Entries that a checkpoint or a snapshot replaces | `truncateThrough` and `restartAt` | The checkpoint is durable. Entries beyond a gap are given up, and so kept |
| Entries that were given up | `tendKept` in `replica/kept.go` | They have been rescued, and the replica is ready and undamaged |
| A file of the Raft log | `Seal` in `wal/sync.go` | It is retired, no head keeps it, and the store has been scrubbed |
| The bank that a re-seed replaced | `releaseOldBank` in `shard/staging.go` | Its unsent entries were salvaged, and the new bank lacks nothing or the old one has been searched |
| Half a snapshot | `dropStaged` in `shard/staging.go` | The bank in use is untouched, and the sender has the original |
| Runs of a region's log | `drop` in `shard/runs.go` | The other region has them, or is to be re-seeded from the records |
| Segments that no manifest names | `removeUnnamed` in `segments/store.go` | A manifest was read, or the Raft log knows of no checkpoint |
| Idempotency records, watches, notes of what is lacking | Their own files in `shard` | They have expired, or no item or stand-in is left that needs them |

One place did judge for itself. A shard that had lost its state deleted its spare bank, and guessed which that was ([bug 85](../bugs/85-a-shard-that-lost-its-state-took-the-wrong-bank.md)). It now leaves that to `releaseOldBank`.

The directory's replicas go through `destroy` too, but have no ledger, and set nothing aside. They hold no tenant's writes or settings, and nothing of theirs is promised to outlast a region's disks.
A revocation that the other region lacks was answered `provisional`, and [the runbook](../../docs/runbooks/possible-loss.md) says to repeat it. An operation must not run again ([bug 38](../bugs/38-a-finished-move-ran-again.md)), and placements are found anew.
What does go with such a replica is the part of the audit trail that only it had.
