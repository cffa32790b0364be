# 126. Disks that were put back undid later writes that both regions had

Still open.

**How it showed.** On real processes. Both regions went on from old copies of their disks, and acknowledged `both` writes. East alone was then put back on its former, newer disks, while West stayed up.
98 of those writes were undone in West too, and went to the ledger. The older writes, of lower epochs, were in force again.

**Cause.** By reading: the returning shard has entries of West's log that West lacks, so West's shard surrenders (`lacks` in `ownership/reconcile.go`), though it has gone on under an epoch bump that the returning disks never saw.

**What was tried.** No fix yet. The returning shard should give way, as `yieldsTo` has one with an open takeover do.

**Test.** `TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince`, in `internal/core`, is expected to fail.
