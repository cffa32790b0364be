# 715. Damage costs more than it hit

**Open in part.** Each of these takes the same damage on all three replicas of a region, or on all six.

## Fixed: a dictionary that was sound in memory

**How it showed.** All twelve stored copies of a tenant's dictionary were damaged. Its records were lost at the next restart, though running nodes still had it.

**Cause.** Repair looked only at disks.

**Fix.** A replica also offers what its state machine has in memory (`Rememberer`), and the checksum decides as ever. The guard of [310](310-new-writes-depended-on-a-lost-dictionary.md) became needless.

**Cost.** None.

**Test.** `TestNoNewWriteDependsOnALostDictionary`.

## Open

| What happens | Why it is still so |
|---|---|
| After a dictionary is lost everywhere, its tenant's adds, merges and checks stay refused, even of records that were put again. `TestAMergeNeedsOnlyItsOwnRecordsDictionary` is marked | No fix was tried. The leader would have to know, before it proposes, which dictionary each record will need |
| Intact Raft entries after a destroyed one go to the ledger, and are not in force | Their conditions and quotas may have depended on the lost entry, and the log does not record their outcomes. To apply them could put a refused write in force |
| `vouch damage` can bring back a record whose delete had left every log, if its page of the index is destroyed | That page was the last trace of the delete |

The last two list a possible loss.

**Found by** the project's own review of its admitted limits, made by a model.
