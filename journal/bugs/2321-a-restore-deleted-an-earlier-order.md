# 2321. A restore deleted an earlier order that had been replayed

**How it showed.** An order was acknowledged and stranded. A bad deploy began, and the ledger was replayed. A restore to before the deploy deleted the order, said `1 deleted`, and left its item closed.

**Cause.** The archive dates a replay when it is made, and a restore did not look at the ledger.

**Fix.** A restore in place lists the tenant's items that were written before its time and made again after it. It makes each on the saved records before it compares them (`replays.go`), so a repeat of the restore writes nothing. One that those records do not allow is named, and the command fails. [The decision](../decisions/a-tenant-is-restored-whole.md) has the options.

**What is left.** A named item stays closed, and its write is made again by hand. A rebuilt cluster or a deleted tenant has no ledger, so a restore to an earlier time there has only what was in force then. The archive cannot stand in, since it does not know when a replayed write was first made.

**Cost.** Two listings of the ledger for each tenant, two at a time, in a cluster that has had a takeover or a loss.

**Test.** `TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater`, `TestAWriteThatWasMadeAgainLaterIsKeptOnceOrNotAtAll`. `TestATimeBeforeAReplayNamesTheWriteThatItLacks` is marked.

**Found by** a model, testing on real processes.
