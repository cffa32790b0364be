# 778. After `--confirm-down` a survivor keeps its whole log

**Open.**

**How it showed.** Between two sites, a survivor with disks of 12 MiB refused a tenant's writes after 9 MiB, though it held one record.

**Cause.** Only a survivor that the witness elected may abandon its log (`tick` in `mirror/upkeep.go`). After a false word both regions may have taken over, and if both abandoned theirs, the loser's writes could not reach the ledger.

**No fix was tried.** To apply the budget would turn refusals into a loss. It needs a second word, that the other region's disks are gone, or a salvage that files a loser's records without its log.
Until then, starting the dead region on empty disks ends the wait.

**Test.** `TestASurvivorOutlastsAnOutageOfAnyLengthBetweenTwoSites`, marked.

**Found by** the project, which had admitted it.
