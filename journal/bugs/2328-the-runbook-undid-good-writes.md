# 2328. The runbook undid good writes, and a repeat confirmed an order that was gone

**How it showed.** The runbook's `get | put` reopened a cancelled order. Its copy of the tenant entered the change feed. After a restore in place, an order that was sent again got its first answer, and did not exist.

**Cause.** The runbook copied whole documents with no condition. A restore is ordinary writes, so the keys of the writes that it undid stayed.

**Fix.** The runbook undoes only what the deploy did, under conditions, and compares in a cluster on the operator's machine. From level 5, a restore first names the seqs that it undoes, and their repeats are `idempotency_mismatch`. The runs are kept with the tenant's numbers, which already replicate and retract.

**What is left.** Until the upgrade is finished, such a repeat is still confirmed, and the restore says so (`TestARepeatOfAnUndoneWriteIsRefusedBeforeTheUpgradeIsFinished` is marked). A node of 0.4.0 answers a repeat from its key before it looks at anything else, even the epoch, and nothing that it obeys removes a key but the tenant's deletion, which also ends its credentials. Refusing the restore would deny it to a cluster that has gone back. A replayed write that a restore keeps has its repeat refused too, with the advice to read first.

Later: [2522](2522-a-corrected-restore-disowned-a-write.md), [2523](2523-a-replayed-restore-disowned-the-survivors-writes.md).

**On a full disk** the write that names the seqs was refused, even if only deletes were to follow. To allow it always would let a restore delete records and then fail at its puts. So a tenant that is refused is compared with the backup, and if it needs no put, its restore begins again with writes that say so (`archive/full_disks.go`). `TestAFullDiskTakesTheWritesOfARestoreThatOnlyDeletes` and `TestARestoreThatOnlyDeletesEmptiesAFullDisk` show that.

**Cost.** One more write for a restored tenant, and one more read for each repeat.

**Test.** `TestTheRunbookIsFollowedWordForWordWhileBuyersWrite`, which runs the page's commands.

**Found by** a model, testing on real processes.

A restore drops a later index with an ordinary request. So the keyed repeat of that index's definition gets its first answer and defines nothing, as it does after any drop. Awaiting the index then fails.
