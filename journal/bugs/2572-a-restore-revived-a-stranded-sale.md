# 2572. A restore revived a stranded sale, which was then made twice

**How it showed.** A backup that was taken in a cut had a sale that a takeover then stranded. Its restore in place brought the sale back in silence. The item stayed open, and the client's repeat took the stock again.

**Cause.** A backup has no idempotency keys, and a restore looked only at the ledger's closed items.

**Fix.** Such a tenant is left alone until its ledger is complete, and none of the saved writes is open (`archive/stranded.go`). A replay gives the key back. The restore then names the replay as undone, so a repeat is refused as `unknown`.

The first fix went by the tenant's last 32 epochs alone, and a tester passed it with 34 moves. Where those do not reach back, the saved token now decides. A later outage does not hold the restore up if the tenant has moved in between.

**What is left.** A write that was discarded, or lost with every disk, has no key anywhere. The restore notes that its repeat is a new write.

**Cost.** Such a backup cannot be restored in place before the rejoin. A copy can.

**Test.** `TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater`. `TestARestoreSparesTheSuccessorOfAStrandedDeletion` had such a restore succeed, and now demands this refusal, which only the saved tenant can get.

**Found by** a model, testing on real processes.
