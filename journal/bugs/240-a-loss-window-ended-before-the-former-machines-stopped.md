# 240. A loss window ended before the former machines had stopped

**How it showed.** Between two sites, East's machines were cut off and wrote on. Their nodes were started elsewhere, on copies or with two empty disks, and waited for the word.
A minute later the operator powered the former machines off, and ran `homeport recover`. That minute's acknowledged writes were not in force, not in the ledger, and in no window.

**The cause.** A shard ended its window a second after its first grant, and a directory that waits gives grants too. The stories of rescheduling asked only that some loss was listed.

**The fix.** A window ends only under a grant from a confirmed directory, which shows that the predecessor has stopped (`mayDate` in `mirror/losses.go`). Until then its end is unknown.
A loss that was cleared before it had an end is listed again.

**What it cost.** After a plain power loss the window also covers the wait for the confirmation, in which nothing was written.

**The tests** are in `test/stories/olddisks/late_losses_test.go`.

**Found by** an independent review of the five rules.
