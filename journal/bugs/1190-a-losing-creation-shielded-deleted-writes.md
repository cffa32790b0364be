# 1190. A losing attempt at a creation shields a deleted tenant's writes

**Open.** It breaks X1.

**How it showed.** In seed 160673000272, the ledger and the log still gave three of a tenant's documents after its deletion was `done`. It takes these steps:

1. Between rival takeovers, each region creates the tenant under the same idempotency key. The loser's attempt has the higher first epoch.
2. That attempt goes to the ledger, as superseded. The winner's tenant is raised past its epoch.
3. A later takeover strands a write to the winner's tenant.
4. The tenant is deleted. The write stays open, with its document.

**Cause.** The two attempts have one identity, and a deletion reaches only its own first epoch and those below. `firstEpochFor` in `shard/sweep.go` gives a write to whichever attempt began last before the write's epoch. After the raise that is the loser's, so the sweep spares the write.

**The fix to try.** Give a write to the tenant in the row if that tenant has had the write's epoch (`hasHadEpoch`). The loser's own writes are then spared as before. A trial of that passes the story, and has had no other test. It needs the gate `beforeThirdRelease`. It does not cover a write that is filed after the purge has dropped the row and its history. For that, an undone creation should claim only the epochs that it may have had (`mayHaveHad`).

**Test.** `TestADeletionTakesWritesThatFollowALosingAttemptAtItsCreation`, marked.

**Found by** a random run of the simulator, made by a model.
