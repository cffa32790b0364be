# 1190. A losing attempt at a creation shields a deleted tenant's writes

It broke X1.

**How it showed.** In seed 160673000272, the ledger and the log still gave three of a tenant's documents after its deletion was `done`. It takes these steps:

1. Between rival takeovers, each region creates the tenant under the same idempotency key. The loser's attempt has the higher first epoch.
2. That attempt goes to the ledger, as superseded. The winner's tenant is raised past its epoch.
3. A later takeover strands a write to the winner's tenant.
4. The tenant is deleted. The write stays open, with its document.

**Cause.** The two attempts have one identity, and a deletion reaches only its own first epoch and those below. `firstEpochFor` in `shard/sweep.go` gives a write to whichever attempt began last before the write's epoch. After the raise that is the loser's, so the sweep spares the write.

**Fix.** An attempt in the ledger has no claim to a write of a later epoch that the row's tenant has had, unless the write follows it there (`isOfWinner`). The loser's own writes are spared as before. Entries of the released versions apply as before.

**Cost.** A read of the tenant's history for each such write.

**What stands.** By reading, a write that a returning disk hands over is still spared in this case, and waits for an operator's discard. It has no branch to say which attempt it followed, and the purge drops the tenant's history. To erase it on a guess could lose the other attempt's write.

**Test.** `TestADeletionTakesWritesThatFollowALosingAttemptAtItsCreation`.

**Found by** a random run of the simulator, made by a model.
