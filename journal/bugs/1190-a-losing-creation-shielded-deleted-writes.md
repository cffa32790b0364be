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

**What stood.** That fix asks the tenant's history, which has 32 epochs and goes with the purge. So an older write was still spared, and so was one that a returning disk handed over.

**Second fix.** From level 4, an order to delete reaches every attempt at its tenant's creation that the ledger has by then (`withLosingAttempts` in `shard/deletions.go`). No write has to be told from another, and the loser's own go too: the ledger showed them as this tenant's.

**What stands.** An attempt that reaches the ledger only after the order may be a new tenant, which a survivor made under the same key after a deletion that it never saw. It is spared, with any write from a returning disk that may be its own. `TestADeletionTakesALosingAttemptThatIsFiledAfterItsOrder` shows that, and is expected to fail.

Two more fixes were weighed, and neither was built. An order could wait for a complete ledger, but then no tenant could be deleted while a region is away. Or it could reach every attempt from an earlier term than its own.
But a deposed region that still runs may delete the tenant too, and make a new one under that key, in such a term. Its acknowledged writes would be erased on a guess.

**Tests.** `TestADeletionTakesWritesThatFollowALosingAttemptAtItsCreation`, `TestADeletionTakesALosingAttemptsWritesAndThoseOfAForgottenEpoch` and `TestALosingAttemptShieldsNoWriteThatADiskBringsBack`.

**Found by** a random run of the simulator, made by a model.
