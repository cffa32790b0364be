# 715. Damage costs more than it hit

Each of these takes the same damage on all three replicas of a region, or on all six.

## A dictionary that was sound in memory

**How it showed.** All twelve stored copies of a tenant's dictionary were damaged. Its records were lost at the next restart, though running nodes still had it.

**Cause.** Repair looked only at disks.

**Fix.** A replica also offers what its state machine has in memory (`Rememberer`), and the checksum decides as ever. The guard of [310](310-new-writes-depended-on-a-lost-dictionary.md) became needless.

**Cost.** None.

**Test.** `TestNoNewWriteDependsOnALostDictionary`.

## Merges after a lost dictionary

**How it showed.** After a dictionary was lost everywhere, its tenant's adds, merges and checks stayed refused, even of records that were put again.

**Cause.** No replica can apply a commit that reads a document which needs it. The leader cannot tell beforehand which will, so it refused them all.

**Fix.** The leader names the lost dictionaries in the command. Each replica then refuses only a commit that reads such a document, and compresses nothing with them (`shard/lost_dictionaries.go`).

**Cost.** Eight bytes in such a command.

**Tests.** `TestAMergeNeedsOnlyItsOwnRecordsDictionary`. `TestALostDictionaryCostsOnlyTheRecordsThatNeedIt` now expects the refusal to name the record.

## What no design can mend

Each row has two runs that leave the same disks, and demand different things. In both cases a possible loss is listed.

| What happens | One run | The other |
|---|---|---|
| Intact Raft entries after a destroyed one go to the ledger, and are not in force | The destroyed entry changed nothing, and the next write was acknowledged | It moved the tenant or lowered its quota, and the next write was refused |
| `vouch damage` can bring back a record whose delete had left every log, if its page of the index is destroyed | The page had the record, which the other region must supply | The record was deleted, and the page was the last trace of that |

To log each outcome before it is acknowledged would tell the first two apart. The later writes would still follow a gap in their tenant's order, which P3 forbids.

**Found by** the project's own review of its admitted limits, made by a model.
